package dev.rangefence.verify.front;

import dev.rangefence.cluster.ApplicationDatabase;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.Role;
import dev.rangefence.front.FrontAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/** The faults and changes of a run. Each leaves everything running. */
final class Episodes {
  interface Episode {
    void play(Episodes stage) throws IOException;
  }

  static final SequencedMap<String, Episode> ALL = new LinkedHashMap<>();

  static {
    ALL.put("stall", Episodes::stallAfterAcknowledgement);
    ALL.put("bulk", stage -> stage.database.psql(Pairs.update("true")));
    ALL.put("paused-client", Episodes::pauseClient);
    ALL.put("killed-client", stage -> stage.client.restart());
    ALL.put("paused-owner", stage -> pause(stage.server(false)));
    ALL.put("paused-relay", stage -> pause(stage.server(true)));
    ALL.put("killed-owner", stage -> kill(stage.server(false)));
    ALL.put("killed-relay", stage -> kill(stage.server(true)));
    ALL.put(
        "rewrite",
        stage -> stage.database.psql("alter table pairs alter n type bigint using n + 1"));
    ALL.put("truncate", Episodes::truncateAndFill);
    ALL.put("detach", Episodes::detachAndAttach);
    ALL.put("disabled-triggers", Episodes::disableTriggers);
    ALL.put("pause", Episodes::pauseFronting);
    ALL.put("remove", Episodes::removeAndAdd);
    ALL.put("crash", stage -> stage.afterLoss(stage.database::crash));
    ALL.put("promotion", stage -> stage.afterLoss(stage.database::failOver));
    ALL.put("new-cluster", Episodes::recreateCluster);
  }

  /** In these the table is locked or not fronted, or the database or the whole cluster is down. */
  static final Set<String> READS_MAY_FAIL =
      Set.of("rewrite", "truncate", "detach", "remove", "crash", "promotion", "new-cluster");

  private final LocalCluster cluster;
  private final ApplicationDatabase database;
  private final FrontAdmin admin;
  private final Writers writers;
  private final ReaderProcess client;
  private final int stallSeconds;

  Episodes(
      LocalCluster cluster,
      ApplicationDatabase database,
      FrontAdmin admin,
      Writers writers,
      ReaderProcess client,
      int stallSeconds) {
    this.cluster = cluster;
    this.database = database;
    this.admin = admin;
    this.writers = writers;
    this.client = client;
    this.stallSeconds = stallSeconds;
  }

  private void stallAfterAcknowledgement() {
    database.psql(
        Pairs.update(Pairs.QUIET)
            + "set constraints all immediate; select pg_sleep("
            + stallSeconds
            + ")");
  }

  private void updateQuietPairs() {
    database.psql(Pairs.update(Pairs.QUIET));
  }

  private void pauseClient() {
    client.process().pause();
    updateQuietPairs();
    client.process().resume();
  }

  private LocalNode server(boolean isRelay) {
    String relay = admin.status().relay();
    return cluster.nodes(Role.CACHE).stream()
        .filter(node -> node.name().equals(relay) == isRelay)
        .findFirst()
        .orElseThrow();
  }

  /** First for less than any lease, then for more. */
  private static void pause(LocalNode node) {
    for (int millis : new int[] {300, 300, 4000}) {
      node.pause();
      Waiting.sleep(Duration.ofMillis(millis));
      node.resume();
      Waiting.sleep(Duration.ofMillis(500));
    }
  }

  private static void kill(LocalNode node) {
    node.kill();
    node.start();
    node.awaitReady();
  }

  private void truncateAndFill() {
    database.psql(
        "lock pairs; create temp table old on commit drop as table pairs; truncate pairs;"
            + " insert into pairs select id, side, n + 1 from old");
  }

  private void detachAndAttach() {
    database.psql(
        "alter table pairs detach partition pairs_spare concurrently",
        "update pairs_spare set n = n + 1",
        "select pg_sleep(2)",
        "alter table pairs attach partition pairs_spare for values from (1000) to (5000)");
  }

  private void disableTriggers() {
    database.psql("alter table pairs_main disable trigger user", "select pg_sleep(1)");
    updateQuietPairs();
    admin.resume(Pairs.NAME);
  }

  private void pauseFronting() {
    admin.pause(Pairs.NAME);
    Waiting.sleep(Duration.ofSeconds(4));
    updateQuietPairs();
    admin.resume(Pairs.NAME);
  }

  private void removeAndAdd() {
    admin.remove(Pairs.NAME);
    updateQuietPairs();
    Pairs.front(admin);
  }

  private void afterLoss(Runnable outage) throws IOException {
    writers.across(outage);
    updateQuietPairs();
  }

  /** The commit here waits for as long as any can: no server is left to answer it. */
  private void recreateCluster() {
    cluster.killAll();
    updateQuietPairs();
    cluster.nodes().forEach(LocalNode::wipe);
    cluster.found();
    cluster.admin().reserveFronted().join();
  }
}
