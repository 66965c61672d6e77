package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.protocol.Request;
import dev.rangefence.simulation.Calls.Span;
import dev.rangefence.store.replicated.StorageMessage.Found;
import dev.rangefence.store.replicated.StorageMessage.FoundEach;
import dev.rangefence.store.replicated.StorageMessage.FromLeader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Limits that are missed when CPU is short. Each marked test follows a milder one that passes. */
class StarvedClusterTest {
  private static final int FEW_KEYS = 200;

  private LoadedCluster cluster;
  private SimCluster nodes;

  @BeforeEach
  void start() {
    startWith(1);
  }

  private void startWith(long seed) {
    Simulate.silenceLogs();
    cluster = new LoadedCluster(new LoadedCluster.Shape(3, 1, 100, false), seed);
    nodes = cluster.nodes;
  }

  @AfterEach
  void end() {
    cluster.close();
  }

  @Test
  void slowNodesCarryALightLoad() {
    assertThat(percentDoneAfter30Seconds(ofMillis(10), () -> {})).isEqualTo(100);
  }

  @Test
  @ExpectedToFail(
      value = "late answers bring pings and searches for leaders, which make the next ones later",
      withExceptions = AssertionError.class)
  void slowNodesCarryALightLoadAgain30SecondsAfterAStorageNodeDied() {
    for (int seed = 1; seed <= 5; seed++) { // One of these passes by chance.
      cluster.close();
      startWith(seed);
      assertThat(percentDoneAfter30Seconds(ofMillis(10), () -> nodes.kill("storage-1")))
          .isEqualTo(100);
    }
  }

  @Test
  void starvedNodesServeAgainWithin30SecondsOfHavingCpu() {
    Runnable repair = () -> charge(everyNode(), Duration.ZERO);

    assertThat(percentDoneAfter30Seconds(ofMillis(20), repair)).isEqualTo(100);
  }

  @Test
  @ExpectedToFail(
      value = "searches for leaders take the CPU that the users' few calls need, for good",
      withExceptions = AssertionError.class)
  void starvedNodesServeAgainWithoutGettingMoreCpu() {
    assertThat(percentDoneAfter30Seconds(ofMillis(20), () -> {})).isEqualTo(100);
  }

  /** Five queries and five writes a second, with {@code event} after ten seconds. */
  private double percentDoneAfter30Seconds(Duration perMessage, Runnable event) {
    cluster.load("k", FEW_KEYS);
    List<RangefenceClient> clients = cluster.clients("app", 3);
    Calls queries = new Calls(cluster.world, cluster.reads(clients, "k", FEW_KEYS, 5));
    Calls writes = new Calls(cluster.world, cluster.writes(clients, "k", FEW_KEYS));
    charge(everyNode(), perMessage);
    queries.offer(5, 50);
    writes.offer(5, 50);
    cluster.world.runFor(ofSeconds(10));
    Span late = new Span(cluster.world.nowNanos(), 30, 40);
    event.run();
    cluster.world.runFor(ofSeconds(52));
    return Math.min(queries.percentDone(late), writes.percentDone(late));
  }

  @Test
  void noReadFailsWhileStorageAndTheControllersAreSlow() {
    assertThat(percentReadAroundASlowSpell(false)).isEqualTo(100);
  }

  @Test
  @ExpectedToFail(
      value = "with no controller the leases lapse, and every read then goes to slow storage",
      withExceptions = AssertionError.class)
  void noReadFailsIfTheControllersRestartWhileTheyAndStorageAreSlow() {
    assertThat(percentReadAroundASlowSpell(true)).isEqualTo(100);
  }

  private double percentReadAroundASlowSpell(boolean restart) {
    cluster.load("k", FEW_KEYS);
    Calls queries =
        new Calls(cluster.world, cluster.reads(cluster.clients("app", 3), "k", FEW_KEYS, 5));
    Span all = new Span(cluster.world.nowNanos(), 0, 20);
    List<String> restarted = restart ? nodes.controllers : List.of();
    List<String> slow = Stream.concat(nodes.storage.stream(), nodes.controllers.stream()).toList();
    queries.offer(100, 20);

    restarted.forEach(nodes::kill);
    cluster.world.runFor(ofSeconds(5));
    restarted.forEach(nodes::start);
    charge(slow, ofMillis(13));
    cluster.world.runFor(ofSeconds(8));
    charge(slow, Duration.ZERO);
    cluster.world.runFor(ofSeconds(13));

    return queries.percentDone(all);
  }

  /** The timeout of 5 s, on a clock that may be a twentieth slow, and the manual's 0.2 s. */
  @Test
  void aReadEndsAtItsTimeout() {
    assertThat(longestReadAroundAnOutage(Duration.ZERO)).isBetween(ofSeconds(4), ofMillis(5500));
  }

  @Test
  @ExpectedToFail(
      value = "a timer waits for the work that is before it on the client's loop",
      withExceptions = AssertionError.class)
  void aReadEndsAtItsTimeoutInAClientThatIsShortOfCpu() {
    assertThat(longestReadAroundAnOutage(ofMillis(20))).isBetween(ofSeconds(4), ofMillis(5500));
  }

  private Duration longestReadAroundAnOutage(Duration perMessage) {
    cluster.load("k", FEW_KEYS);
    Supplier<CompletableFuture<?>> read =
        cluster.reads(cluster.clients("app", 1), "k", FEW_KEYS, 5);
    AtomicLong longestNanos = new AtomicLong();
    charge(List.of("app-1"), perMessage);
    Traffic.offer(
        cluster.world,
        100,
        15,
        () -> {
          long beganNanos = cluster.world.nowNanos();
          return read.get()
              .whenComplete((_, _) ->
                  longestNanos.accumulateAndGet(cluster.world.nowNanos() - beganNanos, Math::max));
        });

    cluster.world.runFor(ofSeconds(1));
    nodes.caches.forEach(nodes::kill);
    cluster.world.runFor(ofSeconds(4));
    nodes.caches.forEach(nodes::start);
    cluster.world.runFor(ofSeconds(25));

    return Duration.ofNanos(longestNanos.get());
  }

  @Test
  void mostQueriesAreAnsweredAfterAServerDied() {
    assertThat(percentDoneAfterAKill(ofMillis(1))).isGreaterThan(50);
  }

  /** In code that is not compiled yet, a fill has cost as much as forty hits. */
  @Test
  @ExpectedToFail(
      value = "the fills of a dead server's keys take the CPU that the survivors' hits need",
      withExceptions = AssertionError.class)
  void mostQueriesAreAnsweredAfterAServerDiedThoughFillsAreDear() {
    assertThat(percentDoneAfterAKill(ofMillis(16))).isGreaterThan(50);
  }

  /** The two survivors could serve a third more than this load, if all of it were hits. */
  private double percentDoneAfterAKill(Duration perFill) {
    int keys = 5000;
    long keyNanos = 400_000;
    cluster.load("k", keys);
    Calls queries =
        new Calls(cluster.world, cluster.reads(cluster.clients("app", 8), "k", keys, 10));
    cluster.chargeServers(keyNanos);
    for (String server : nodes.caches) {
      nodes
          .process(server)
          .core()
          .chargeForContent(message ->
              switch (message) {
                case Request.Read read -> keyNanos * read.asks().size();
                case FromLeader(_, FoundEach found) -> perFill.toNanos() * found.stored().size();
                case FromLeader(_, Found _) -> perFill.toNanos();
                default -> 0;
              });
    }
    queries.offer(330, 12);
    cluster.world.runFor(ofSeconds(2));
    Span after = new Span(cluster.world.nowNanos(), 0, 10);
    nodes.kill("cache-1");
    cluster.world.runFor(ofSeconds(16));
    return queries.percentDone(after);
  }

  @Test
  void noQueryFailsAtATurnToColdKeys() {
    assertThat(percentDoneOnColdKeys(200, false)).isEqualTo(100);
  }

  @Test
  @ExpectedToFail(
      value = "queries are refused, though storage could read every key within their timeout",
      withExceptions = AssertionError.class)
  void noQueryFailsAtASharpTurnToColdKeys() {
    assertThat(percentDoneOnColdKeys(1000, false)).isEqualTo(100);
  }

  @Test
  @ExpectedToFail(
      value = "the takeover and the fills together outlast the timeout",
      withExceptions = AssertionError.class)
  void noQueryFailsAtAColdStart() {
    assertThat(percentDoneOnColdKeys(200, true)).isEqualTo(100);
  }

  /** Each storage node reads over 300 keys a second, so all are read in about three. */
  private double percentDoneOnColdKeys(int queriesPerSecond, boolean atRestart) {
    int keys = 3000;
    cluster.load("k", keys);
    Calls queries =
        new Calls(cluster.world, cluster.reads(cluster.clients("app", 8), "k", keys, 10));
    nodes.caches.forEach(nodes::start);
    if (!atRestart) {
      cluster.world.runFor(ofSeconds(10));
      Traffic.spreadRanges(nodes);
    }
    cluster.chargeStorage(100_000, 3_000_000);
    Span all = new Span(cluster.world.nowNanos(), 0, 6);
    queries.offer(queriesPerSecond, 6);
    cluster.world.runFor(ofSeconds(12));
    return queries.percentDone(all);
  }

  private List<String> everyNode() {
    return Stream.of(nodes.caches, nodes.storage, nodes.controllers).flatMap(List::stream).toList();
  }

  private void charge(List<String> processes, Duration perMessage) {
    processes.forEach(name -> nodes.process(name).core().charge(perMessage, Duration.ZERO));
  }
}
