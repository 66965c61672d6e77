package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class VisitsTest {
  @ParameterizedTest
  @CsvSource({"1, 2, 3", "5, 5, 8", "20, 5, 8", "100, 30, 40"})
  void aHostGetsAFewLoginsASecondFromAllServers(int servers, double least, double most) {
    SplittableRandom random = new SplittableRandom(1);
    int visits = 10_000;
    long millis = 0;
    for (int visit = 0; visit < visits; visit++) {
      millis += Visits.LEAST_PAUSE_MILLIS + Visits.furtherMillis(servers, random);
    }
    assertThat(1000.0 * servers * visits / millis).isBetween(least, most);
  }
}
