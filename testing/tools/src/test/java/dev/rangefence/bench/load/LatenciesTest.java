package dev.rangefence.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class LatenciesTest {
  private static Measurement answered(int queries, long millis) {
    var tally = new Tally();
    for (int i = 0; i < queries; i++) {
      tally.queries.record(millis * 1_000_000);
    }
    tally.add(Count.READS, queries);
    return new Measurement(queries, 1, true, tally);
  }

  @Test
  void aFailureIsInfinitelySlow() {
    Measurement step = answered(995, 1);
    step.tally().queries.fail(5);

    assertThat(step.tally().queries.millisAt(99)).isCloseTo(1, withinPercentage(1));
    assertThat(step.tally().queries.millisAt(99.9)).isInfinite();
    assertThat(step.sustained()).isFalse();
  }

  @Test
  void savedResultsMergeByHistogramRatherThanByAveragingPercentiles() throws IOException {
    var json = new ObjectMapper();
    Measurement slow = answered(4, 500);
    slow.tally().queries.fail(1);

    Measurement sum =
        answered(995, 1).plus(json.readValue(json.writeValueAsString(slow), Measurement.class));

    assertThat(sum.tally().queries.millisAt(99)).isCloseTo(1, withinPercentage(1));
    assertThat(sum.tally().queries.millisAt(99.8)).isCloseTo(500, withinPercentage(1));
    assertThat(sum.tally().errors()).isEqualTo(1);
    assertThat(sum.tally().get(Count.READS)).isEqualTo(999);
  }
}
