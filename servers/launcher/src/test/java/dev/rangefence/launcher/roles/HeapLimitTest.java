package dev.rangefence.launcher.roles;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapLimitTest {
  private static final long MIB = 1 << 20;

  @Test
  void theLimitHasRoomForOneMediumPageOfTheCollector() {
    assertThat(HeapLimit.softLimit(116 * MIB, 256 * MIB)).isEqualTo(124 * MIB);
    assertThat(HeapLimit.softLimit(116 * MIB, 1024 * MIB)).isEqualTo(132 * MIB);
    assertThat(HeapLimit.softLimit(116 * MIB, 32_768 * MIB)).isEqualTo(132 * MIB);
  }

  @Test
  void aQuarterOfTheHeapIsLeftToTheCollector() {
    assertThat(HeapLimit.softLimit(760 * MIB, 1024 * MIB)).isEqualTo(768 * MIB);
  }
}
