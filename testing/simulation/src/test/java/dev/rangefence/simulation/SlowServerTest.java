package dev.rangefence.simulation;

import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.protocol.Request;
import dev.rangefence.simulation.Calls.Span;
import dev.rangefence.testkit.SimCore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One server of five gets less CPU than its ranges need, while the others have room (L14). */
class SlowServerTest {
  private static final int KEYS = 2000;
  private static final long KEY_NANOS = 400_000;

  @ParameterizedTest
  @ValueSource(ints = {4, 6, 10})
  void noQueryFailsAfterFifteenSeconds(int timesSlower) {
    Simulate.silenceLogs();
    try (LoadedCluster cluster = new LoadedCluster(new LoadedCluster.Shape(5, 1, 100, false), 1)) {
      cluster.load("k", KEYS);
      Calls queries =
          new Calls(cluster.world, cluster.reads(cluster.clients("app", 20), "k", KEYS, 10));
      cluster.chargeServers(KEY_NANOS);
      queries.offer(350, 62);
      cluster.world.runFor(ofSeconds(2));

      Span late = new Span(cluster.world.nowNanos(), 15, 60);
      SimCore core = cluster.nodes.process("cache-1").core();
      long keyNanos = timesSlower * KEY_NANOS;
      core.charge(ofNanos(keyNanos / 2), ofNanos(keyNanos / 10_000));
      core.chargeForContent(
          message -> message instanceof Request.Read read ? keyNanos * read.asks().size() : 0);
      cluster.world.runFor(ofSeconds(66));

      assertThat(queries.percentDone(late)).isEqualTo(100);
    }
  }
}
