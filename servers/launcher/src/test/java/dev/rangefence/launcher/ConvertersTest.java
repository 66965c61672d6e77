package dev.rangefence.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConvertersTest {
  @ParameterizedTest
  @CsvSource({"500ms,500", "1.5s,1500", "2 M,120000", "1h,3600000"})
  void times(String text, long millis) {
    assertThat(Converters.duration(text)).hasMillis(millis);
  }

  @ParameterizedTest
  @CsvSource({"4096,4096", "64k,65536", "512MB,536870912", "1.5 GiB,1610612736", "2Gi,2147483648"})
  void sizes(String text, long bytes) {
    assertThat(new Converters.Size().convert(text)).isEqualTo(bytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "5", "-1s", "1,5s", "5 parsecs", "999999999999d"})
  void aTimeThatIsUnclearOrTooLongIsRefused(String text) {
    assertThatThrownBy(() -> Converters.duration(text)).hasMessageContaining("'" + text + "'");
  }
}
