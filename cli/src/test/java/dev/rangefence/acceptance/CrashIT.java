package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.Churner;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.store.directory.StorageOverview;
import java.time.Duration;
import java.util.Comparator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Processes die under load, while ranges move 500 times a minute. */
class CrashIT {
  private static final Duration WRITES_RESUME = Duration.ofSeconds(10);

  @AutoClose private final LocalCluster cluster = LocalCluster.temporary(ClusterSpec.defaults());

  @Test
  void everyAcknowledgedWriteSurvivesTheDeathOfEveryProcess() {
    try (CheckedLoad load = new CheckedLoad(cluster);
        Churner churner = Churner.start(cluster.access(), 500, 1, _ -> {})) {
      Waiting.sleep(Duration.ofSeconds(4));
      Eventually.passes(() -> assertThat(churner.completed()).isPositive());

      cluster.killAll();
      // No later write may cover up a lost one.
      load.stop();
      Cli.on(cluster).ok("cluster", "up");

      try (RangefenceClient client = cluster.newClient()) {
        load.readEveryKey(client);
      }
      load.assertNoWrongAnswer();
    }
  }

  @Test
  void theDeathOfAnyOneProcessCostsTimeButNoRightAnswer() {
    try (CheckedLoad load = new CheckedLoad(cluster);
        Churner _ = Churner.start(cluster.access(), 500, 2, _ -> {})) {
      killAndRevive(leadingController(), load);
      killAndRevive(busiestStorageLeader(), load);
      killAndRevive(cluster.node("cache-2"), load);
      killAndRevive(followingController(), load);
      killAndRevive(cluster.node("gateway-1"), load);
      load.stop();
      load.assertNoWrongAnswer();
    }
  }

  private void killAndRevive(LocalNode victim, CheckedLoad load) {
    victim.kill();
    Duration outage = load.timeUntilEveryKeyIsWritten();
    System.out.println("writes resumed " + outage.toMillis() + " ms after " + victim + " died");
    assertThat(outage).as("writes resume after %s dies", victim).isLessThan(WRITES_RESUME);
    cluster.up();
  }

  private LocalNode leadingController() {
    Address leader = cluster.admin().status().join().leader();
    return cluster.nodes().stream().filter(n -> n.address().equals(leader)).findAny().orElseThrow();
  }

  private LocalNode followingController() {
    LocalNode leader = leadingController();
    return cluster.nodes(Role.CONTROLLER).stream()
        .filter(n -> !n.equals(leader))
        .findAny()
        .orElseThrow();
  }

  private LocalNode busiestStorageLeader() {
    return cluster.node(
        cluster.access().storage().overview().join().nodes().stream()
            .max(Comparator.comparingInt(StorageOverview.Node::leads))
            .orElseThrow()
            .name());
  }
}
