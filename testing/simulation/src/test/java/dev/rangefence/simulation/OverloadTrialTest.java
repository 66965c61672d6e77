package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.simulation.OverloadTrial.Figure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A few cells of {@code bin/simulate overloads}. {@link ColdKeysTest} has the cold keys. */
class OverloadTrialTest {
  @ParameterizedTest(name = "{0} on {1} servers")
  @CsvSource({"THIRD_KILLED, 9", "HIT_FLOOD, 3", "STALL, 3", "WRITE_FLOOD, 3"})
  void meetsItsTargets(OverloadTrial trial, int servers) {
    assertThat(run(trial, servers)).isNotEmpty().allMatch(Figure::met);
  }

  /** The survivors have so little to spare that a single seed may pass by chance. */
  @Test
  @ExpectedToFail(
      value = "15 s after a third of the servers died, some queries of large values still fail",
      withExceptions = AssertionError.class)
  void allQueriesAreAnsweredAgainAfterAThirdWasKilled() {
    for (int seed = 1; seed <= 6; seed++) {
      assertThat(killAThirdUnderLargeValues(seed)).allMatch(Figure::met);
    }
  }

  @Test
  @ExpectedToFail(
      value = "clients queue for most of the timeout, drop the whole queue, and start again",
      withExceptions = AssertionError.class)
  void queriesThatSucceedInALastingOverloadAreQuick() {
    Simulate.silenceLogs();
    try (var cluster = new LoadedCluster(new LoadedCluster.Shape(3, 1, 500, false), 1)) {
      Calls hits = OverloadTrial.hits(cluster);
      double capacity = hits.capacity(480);
      long startNanos = cluster.world.nowNanos();

      hits.offer(1.33 * capacity, 45);
      cluster.world.runFor(Duration.ofSeconds(51));

      assertThat(hits.p99MillisOfDone(new Calls.Span(startNanos, 10, 45))).isLessThan(400);
    }
  }

  /** The same client loses nothing if its keys are hits. */
  @Test
  @ExpectedToFail(
      value = "a miss keeps its place in the client's window for several of the server's turns",
      withExceptions = AssertionError.class)
  void aLightClientsMissesAreAnsweredBesideAFloodOfHits() {
    Simulate.silenceLogs();
    try (var cluster = new LoadedCluster(new LoadedCluster.Shape(3, 1, 500, false), 1)) {
      cluster.load("cold", 2000);
      cluster.nodes.caches.forEach(cluster.nodes::start);
      cluster.world.runFor(Duration.ofSeconds(10));
      Traffic.spreadRanges(cluster.nodes);
      Calls hits = OverloadTrial.hits(cluster);
      double capacity = hits.capacity(480);
      Calls misses =
          new Calls(cluster.world, cluster.reads(cluster.clients("light", 1), "cold", 2000, 2));
      long startNanos = cluster.world.nowNanos();

      hits.offer(4 * capacity, 12);
      misses.offer(50, 12);
      cluster.world.runFor(Duration.ofSeconds(18));

      assertThat(misses.percentDone(new Calls.Span(startNanos, 0, 12))).isEqualTo(100);
    }
  }

  /** In the order of their arrival, each would wait for a quarter of a second. */
  @Test
  void hundredsOfEqualWritersThatKeepStorageBusyAreAllServed() {
    Simulate.silenceLogs();
    try (var cluster = new LoadedCluster(new LoadedCluster.Shape(2, 1, 20_000, false), 1)) {
      Calls writes = new Calls(cluster.world, cluster.writes(cluster.clients("w", 320), "k", 2000));
      cluster.chargeStorage(400_000, 0);
      long startNanos = cluster.world.nowNanos();

      writes.keepOpen(300, 10);
      cluster.world.runFor(Duration.ofSeconds(21));

      assertThat(writes.percentDone(new Calls.Span(startNanos, 0, 10))).isEqualTo(100);
    }
  }

  private static List<Figure> killAThirdUnderLargeValues(long seed) {
    Simulate.silenceLogs();
    return OverloadTrial.THIRD_KILLED.run(new LoadedCluster.Shape(9, 1, 20_000, false), seed);
  }

  private static List<Figure> run(OverloadTrial trial, int servers) {
    Simulate.silenceLogs();
    return trial.run(new LoadedCluster.Shape(servers, 1, 500, false), 1);
  }
}
