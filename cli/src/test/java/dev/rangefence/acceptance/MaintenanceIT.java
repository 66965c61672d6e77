package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.control.admin.ClusterStatus;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Planned work, done with the commands that operators use, while a load runs. */
class MaintenanceIT {
  @AutoClose private final LocalCluster cluster = LocalCluster.temporary(ClusterSpec.defaults());

  private final Cli cli = Cli.on(cluster);

  @Test
  void aRollingRestartOfEveryRoleFailsNoRead() {
    try (CheckedLoad load = new CheckedLoad(cluster)) {
      long oldPid = cluster.node("storage-2").pid().orElseThrow();

      cli.ok("cluster", "restart");

      load.timeUntilEveryKeyIsWritten();
      load.stop();
      load.assertNoWrongAnswer();
      load.assertNoFailedRead();
      assertThat(cluster.node("storage-2").pid().orElseThrow()).isNotEqualTo(oldPid);
      // SIGTERM handed each server's ranges over, so nobody had to wait for a lease to run out.
      assertThat(cluster.admin().status().join().expiredLeases()).isZero();
    }
  }

  @Test
  void aNodeOfEachRoleIsReplacedWithoutAFailedRead() {
    try (CheckedLoad load = new CheckedLoad(cluster)) {
      for (String role : new String[] {"controller", "storage", "cache"}) {
        assertThat(cli.ok("cluster", "add", role).out()).isEqualToIgnoringNewLines(role + "-4");
        cli.ok("cluster", "remove", role + "-1");
      }
      load.timeUntilEveryKeyIsWritten();
      load.stop();
      load.assertNoFailedRead();

      // The newcomers carry their weight: the cluster restarts, and survives another loss.
      cli.ok("cluster", "down");
      cli.ok("cluster", "up");
      cli.ok("fault", "kill", "controller-2");
      cli.ok("fault", "kill", "storage-2");
      cli.ok("put", "after", "replacement");
      try (LocalCluster changed = LocalCluster.open(cluster.folder());
          RangefenceClient client = changed.newClient()) {
        load.readEveryKey(client);
        ClusterStatus status = changed.admin().status().join();
        assertThat(status.controllers())
            .hasSize(3)
            .contains(changed.node("controller-4").address());
      }
      load.assertNoWrongAnswer();
    }
  }
}
