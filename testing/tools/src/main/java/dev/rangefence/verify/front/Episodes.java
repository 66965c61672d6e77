package dev.rangefence.verify.front;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ApplicationDatabase;
import dev.rangefence.cluster.ApplicationDatabase.FormerPrimary;
import dev.rangefence.cluster.ClientRegister;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Role;
import dev.rangefence.front.FrontAdmin;
import dev.rangefence.net.internal.SystemClock;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The faults and changes of a run. Each leaves everything running. */
final class Episodes {
  interface Episode {
    void play(Episodes stage) throws IOException, SQLException;
  }

  static final SequencedMap<String, Episode> ALL = new LinkedHashMap<>();

  static {
    ALL.put("stall", Episodes::stallAfterAcknowledgement);
    ALL.put("bulk", stage -> stage.database.psql(Pairs.update("true")));
    ALL.put("no-relay", Episodes::commitWithNoRelay);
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
    ALL.put("thawed-primary", Episodes::thawAFormerPrimary);
    ALL.put("new-cluster", Episodes::recreateCluster);
  }

  /**
   * In these the table is locked or not fronted, the whole cluster is down, or there is not one
   * primary.
   */
  static final Set<String> READS_MAY_FAIL =
      Set.of(
          "rewrite",
          "truncate",
          "detach",
          "remove",
          "crash",
          "promotion",
          "thawed-primary",
          "new-cluster");

  private static final String TAKE_THE_SEAT =
      """
      do $$ begin
        while not rangefence_front.sit('nobody') loop
          perform pg_terminate_backend(rangefence_front.relay_pid());
          perform pg_sleep(0.005);
        end loop;
      end $$
      """;
  private static final String WRITER_WAITS_SINCE =
      """
      select waitstart from pg_locks join pg_stat_activity using (pid)
      where application_name = 'psql' and locktype = 'advisory' and waitstart is not null
      """;

  private final LocalCluster cluster;
  private final ApplicationDatabase database;
  private final FrontAdmin admin;
  private final Writers writers;
  private final CheckedReaders readers;
  private final ReaderProcess client;
  private final int stallSeconds;

  Episodes(
      LocalCluster cluster,
      ApplicationDatabase database,
      FrontAdmin admin,
      Writers writers,
      CheckedReaders readers,
      ReaderProcess client,
      int stallSeconds) {
    this.cluster = cluster;
    this.database = database;
    this.admin = admin;
    this.writers = writers;
    this.readers = readers;
    this.client = client;
    this.stallSeconds = stallSeconds;
  }

  private void stallAfterAcknowledgement() throws SQLException {
    try (Connection connection = readers.connect();
        Statement writer = connection.createStatement()) {
      writer.execute("begin;" + Pairs.update(Pairs.QUIET) + "set constraints all immediate");
      Waiting.sleep(Duration.ofSeconds(stallSeconds));
      readers.checkQuietPairs();
      writer.execute("commit");
    }
    readers.checkQuietPairs();
  }

  /** Ends the relay's session, and keeps its seat until a writer has tried three rounds. */
  private void commitWithNoRelay() throws SQLException {
    readers.checkQuietPairs();
    CompletableFuture<Void> commit;
    try (Connection connection = readers.connect();
        Statement usurper = connection.createStatement()) {
      usurper.execute(TAKE_THE_SEAT);
      commit = CompletableFuture.runAsync(this::updateQuietPairs, Thread::startVirtualThread);
      Set<String> waits = new HashSet<>();
      while (!commit.isDone() && waits.size() <= 3) {
        firstValue(usurper, WRITER_WAITS_SINCE).ifPresent(waits::add);
        Waiting.sleep(Duration.ofMillis(10));
      }
    }
    commit.join();
    readers.checkQuietPairs();
  }

  private static Optional<String> firstValue(Statement statement, String query)
      throws SQLException {
    try (ResultSet rows = statement.executeQuery(query)) {
      return rows.next() ? Optional.of(rows.getString(1)) : Optional.empty();
    }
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
    readers.checkWideReads(30);
    updateQuietPairs();
    admin.resume(Pairs.NAME);
  }

  private void removeAndAdd() {
    admin.remove(Pairs.NAME);
    updateQuietPairs();
    Pairs.front(admin);
  }

  private void afterLoss(Runnable outage) throws IOException {
    writers.beginOutage();
    outage.run();
    writers.endOutage();
    updateQuietPairs();
  }

  /** It thaws before any session there has timed out, and so answers all that it was asked. */
  private void thawAFormerPrimary() throws IOException, SQLException {
    readers.checkQuietPairs();
    writers.beginOutage();
    try (FormerPrimary former = database.failOverFromAFreeze()) {
      writers.endOutage();
      updateQuietPairs();
      former.thaw();
      boolean noticed = Waiting.until(Duration.ofSeconds(20), this::allNameTwoPrimaries);
      readers.checkQuietPairs();
      if (!noticed) {
        throw new ClusterException("some cache server's /health does not name both primaries");
      }
    }
  }

  private boolean allNameTwoPrimaries() {
    return cluster.nodes(Role.CACHE).stream()
        .allMatch(node -> node.problems().toString().contains("each answer as the primary"));
  }

  /** The commit here waits for as long as any can: no server is left to answer it. */
  private void recreateCluster() {
    cluster.killAll();
    updateQuietPairs();
    cluster.nodes().forEach(LocalNode::wipe);
    cluster.found();
    readers.restartClients();
    client.restart();
    cluster.admin().reserveFronted().join();
    try (RangefenceClient newcomer = cluster.newClient()) {
      ClusterId id = ClusterId.parse(cluster.access().clusterId().orElseThrow());
      admin.introduce(new ClientRegister(newcomer, id), SystemClock.INSTANCE); // As 'front resume'.
    }
  }
}
