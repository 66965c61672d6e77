package dev.rangefence.cache.keys.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReadLimitTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;

  private final ReadLimit limit = new ReadLimit(0);
  private long nowNanos;

  /** Plays rounds with the window full, and returns the delay of the last. */
  private long fill(int rounds, IntToLongFunction delayOfReads) {
    long delayNanos = 0;
    for (int round = 0; round < rounds; round++) {
      int reads = limit.reads();
      long sentNanos = nowNanos;
      delayNanos = delayOfReads.applyAsLong(reads);
      nowNanos += delayNanos;
      for (int inFlight = reads; inFlight > 0; inFlight--) {
        limit.ended(inFlight, sentNanos, delayNanos, nowNanos);
      }
    }
    return delayNanos;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9, 72, 600, 2000})
  void aFleetOfAnySizeKeepsAGroupBusyAndItsQueueWithinAboutASecond(int servers) {
    IntToLongFunction queue = reads -> MILLISECOND + SECOND * reads * servers / 2500;
    fill(30, queue);

    for (int round = 0; round < 10; round++) {
      assertThat(fill(1, queue)).isBetween(50 * MILLISECOND, 1700 * MILLISECOND);
    }
  }

  @Test
  void aDelayThatNoReadCausesLeavesRoomForMany() {
    fill(100, _ -> 300 * MILLISECOND);

    assertThat(limit.reads()).isEqualTo(128);
  }

  @Test
  void itFallsToOneReadAndIsBackWithinTwentyRounds() {
    fill(10, _ -> 2 * SECOND);
    assertThat(limit.reads()).isOne();

    fill(20, _ -> MILLISECOND);
    assertThat(limit.reads()).isGreaterThan(ReadLimit.MAX * 9 / 10);
  }

  @Test
  void theRefusalsOfOneRoundHalveWhatWasInFlightOnce() {
    for (int inFlight = 40; inFlight > 0; inFlight--) {
      limit.refused(inFlight, 0, MILLISECOND);
    }

    assertThat(limit.reads()).isEqualTo(20);
  }

  @Test
  void largeValuesLowerItBeforeAnyAnswerIsLate() {
    for (int read = 0; read < 16; read++) {
      limit.found(20_000);
    }

    assertThat(limit.reads()).isBetween(ReadLimit.FIRST / 5, ReadLimit.FIRST / 4);
  }

  @Test
  void aLimitThatIsNotUsedFallsBack() {
    fill(20, _ -> MILLISECOND);
    for (int read = 0; read < 1000; read++) {
      limit.ended(1, nowNanos, MILLISECOND, nowNanos + MILLISECOND);
      nowNanos += MILLISECOND;
    }

    assertThat(limit.reads()).isEqualTo(ReadLimit.FIRST);
  }
}
