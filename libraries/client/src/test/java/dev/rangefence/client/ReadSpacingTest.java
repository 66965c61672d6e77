package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Trace;
import dev.rangefence.testkit.SimWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadSpacingTest {
  private static final Key KEY = Key.of("key");
  private static final long LONGEST_ROUND_TRIP_NANOS = 450_000;

  private final FakeCluster cluster = new FakeCluster();
  private final SimWorld world = cluster.world;
  private final RangefenceClient client = cluster.client(builder -> builder.copies(Copies.NONE));
  private final List<Long> waitsNanos = new ArrayList<>();

  @Test
  void frequentReadsShareRequestsOnlyWhileTheServerAsks() {
    assertThat(requestsFor(2000, 100_000)).isGreaterThan(1900);

    cluster.spacingNanos = Trace.MAX_SPACING_NANOS;
    assertThat(requestsFor(2000, 100_000)).isLessThan(250);
    assertThat(waitsNanos)
        .allMatch(nanos -> nanos < Trace.MAX_SPACING_NANOS + LONGEST_ROUND_TRIP_NANOS);

    cluster.spacingNanos = Trace.MIN_SPACING_NANOS;
    assertThat(requestsFor(2000, 200_000)).as("too few would share one").isGreaterThan(1900);
  }

  @Test
  void rareReadsDoNotWait() {
    cluster.spacingNanos = Trace.MAX_SPACING_NANOS;
    requestsFor(1000, 1_000_000);

    assertThat(waitsNanos).allMatch(nanos -> nanos < LONGEST_ROUND_TRIP_NANOS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 32})
  void callersWhoWaitForEachAnswerKeepTheirRate(int callers) {
    for (int i = 0; i < callers; i++) {
      readAgainAndAgain();
    }
    world.runFor(ofMillis(500));
    int unspaced = waitsNanos.size();

    waitsNanos.clear();
    cluster.spacingNanos = Trace.MAX_SPACING_NANOS;
    world.runFor(ofMillis(500));

    assertThat(waitsNanos).hasSizeGreaterThan(unspaced * 9 / 10);
  }

  /** Reads at random times, and has all the answers when it returns. */
  private long requestsFor(int queries, long meanGapNanos) {
    cluster.heard.clear();
    waitsNanos.clear();
    long atNanos = 0;
    for (int i = 0; i < queries; i++) {
      atNanos += (long) (world.random().nextExponential() * meanGapNanos);
      world.after(atNanos, () -> read(() -> {}));
    }
    world.runUntil(() -> waitsNanos.size() == queries, ofSeconds(2));
    return cluster.heard(Request.Read.class).count();
  }

  private void readAgainAndAgain() {
    read(this::readAgainAndAgain);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A read that fails is missing from the waits.
  private void read(Runnable then) {
    long startNanos = world.nowNanos();
    client
        .getAsync(KEY)
        .thenRun(() -> {
          waitsNanos.add(world.nowNanos() - startNanos);
          then.run();
        });
  }
}
