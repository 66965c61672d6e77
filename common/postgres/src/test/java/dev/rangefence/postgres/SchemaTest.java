package dev.rangefence.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaTest {
  @ParameterizedTest
  @CsvSource({"14, 18", "15, 13", "16, 9", "17, 5"})
  void eachMajorVersionAwaitsItsStandbyFromTheReleaseThatMendedIt(int major, int mended) {
    assertThat(Schema.alwaysAwaitsStandby(major, mended - 1)).isFalse();
    assertThat(Schema.alwaysAwaitsStandby(major, mended)).isTrue();
    assertThat(Schema.alwaysAwaitsStandby(major + 4, 0)).isTrue();
  }
}
