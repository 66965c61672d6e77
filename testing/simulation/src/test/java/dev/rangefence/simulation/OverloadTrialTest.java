package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.simulation.OverloadTrial.Figure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A few cells of {@code bin/simulate overloads}. {@link ColdKeysTest} has the cold keys. */
class OverloadTrialTest {
  @ParameterizedTest(name = "{0} on {1} servers")
  @CsvSource({"THIRD_KILLED, 9", "HIT_FLOOD, 3", "STALL, 3", "WRITE_FLOOD, 3"})
  void meetsItsTargets(OverloadTrial trial, int servers) {
    assertThat(run(trial, servers)).isNotEmpty().allMatch(Figure::met);
  }

  @Test
  @ExpectedToFail("15 s after a third of the servers died, some queries of large values still fail")
  void allQueriesAreAnsweredAgainAfterAThirdWasKilled() {
    Simulate.silenceLogs();
    List<Figure> figures =
        OverloadTrial.THIRD_KILLED.run(new LoadedCluster.Shape(9, 1, 20_000, false), 1);

    assertThat(figures).allMatch(Figure::met);
  }

  private static List<Figure> run(OverloadTrial trial, int servers) {
    Simulate.silenceLogs();
    return trial.run(new LoadedCluster.Shape(servers, 1, 500, false), 1);
  }
}
