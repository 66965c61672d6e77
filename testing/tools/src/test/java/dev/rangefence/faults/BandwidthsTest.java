package dev.rangefence.faults;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BandwidthsTest {
  private static final long SECOND = 1_000_000_000;

  private final Bandwidths.Lane lane = new Bandwidths.Lane(1000, 0);

  @Test
  void chunksThatComeTogetherQueueBehindEachOther() {
    assertThat(lane.reserve(500, 0)).isEqualTo(SECOND / 2);
    assertThat(lane.reserve(500, 0)).isEqualTo(SECOND);
    assertThat(lane.reserve(1000, SECOND / 2)).isEqualTo(3 * SECOND / 2);
  }

  @Test
  void anIdleLaneSavesUpNextToNothing() {
    assertThat(lane.reserve(1000, 60 * SECOND)).isBetween(SECOND * 99 / 100, SECOND);
  }
}
