package dev.rangefence.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.bench.load.Measurement;
import dev.rangefence.bench.load.Step;
import dev.rangefence.bench.load.Tally;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadSearchTest {
  /**
   * A system whose limit in a long step is lower than in a short one, as when compaction begins.
   */
  private static Measurement model(Step step, double shortLimit, double longLimit) {
    double limit = step.seconds() < 10 ? shortLimit : longLimit;
    return new Measurement(
        step.queriesPerSecond(), step.seconds(), step.queriesPerSecond() <= limit, new Tally());
  }

  @ParameterizedTest
  @CsvSource({"1000, 1000, 1000", "1000, 1500, 1500", "1000, 500, 500", "1000, 1000, 800"})
  void itEndsJustBelowWhatTheSystemSustainsForTheWholeDuration(
      double guess, double shortLimit, double longLimit) throws IOException {
    var search = new LoadSearch(step -> model(step, shortLimit, longLimit), Duration.ofSeconds(60));

    Measurement result = search.highestSustained(guess);

    assertThat(result.sustained()).isTrue();
    assertThat(result.seconds()).isEqualTo(60);
    assertThat(result.offeredPerSecond()).isBetween(0.8 * longLimit, longLimit);
  }
}
