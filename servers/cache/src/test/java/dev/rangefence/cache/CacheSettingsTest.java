package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CacheSettingsTest {
  @Test
  void aSmallMachineServesOnEveryCoreAndALargeOneOnHalfOfThemUpToSixteen() {
    assertThat(IntStream.of(1, 4, 8, 12, 16, 24, 32, 96).map(CacheSettings::loopsFor))
        .containsExactly(1, 4, 8, 8, 8, 12, 16, 16);
  }
}
