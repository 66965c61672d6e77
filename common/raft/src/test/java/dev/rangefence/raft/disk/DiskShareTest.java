package dev.rangefence.raft.disk;

import static dev.rangefence.raft.disk.DiskShare.LONGEST_REST_NANOS;
import static dev.rangefence.raft.disk.DiskShare.TURN_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskShareTest {
  private final DiskShare share = new DiskShare();

  @ParameterizedTest
  @ValueSource(longs = {100_000, 3_000_000, 200_000_000})
  void workGetsHalfTheTimeOfAQuickDiskAndOfASlowOne(long stepNanos) {
    long now = -1_000_000_000;
    long worked = 0;
    for (int step = 0; step < 10_000; step++) {
      for (long wait = share.tryBegin(now); wait > 0; wait = share.tryBegin(now)) {
        now += wait;
      }
      now += stepNanos;
      worked += stepNanos;
      share.end(now);
    }

    assertThat(worked / (now + 1e9)).isBetween(0.49, 0.51);
  }

  @Test
  void stepsThatOverlapCountOnceAndCannotPutOffTheRest() {
    assertThat(share.tryBegin(0)).isZero();
    assertThat(share.tryBegin(1)).isZero();
    share.end(TURN_NANOS);

    assertThat(share.tryBegin(TURN_NANOS)).isPositive();
    share.end(2 * TURN_NANOS);

    assertThat(share.tryBegin(2 * TURN_NANOS)).isEqualTo(2 * TURN_NANOS);
  }

  @Test
  void aStallIsNotFollowedByAsLongARest() {
    share.tryBegin(0);
    share.end(100 * LONGEST_REST_NANOS);

    assertThat(share.tryBegin(100 * LONGEST_REST_NANOS)).isEqualTo(LONGEST_REST_NANOS);
  }
}
