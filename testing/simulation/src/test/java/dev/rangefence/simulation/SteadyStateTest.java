package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.mutation.Mutant;
import java.lang.classfile.CodeBuilder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Service under lasting conditions, and two bugs of 0.4.0 that one success for each key hid. */
class SteadyStateTest {
  private static final int SEEDS = Integer.getInteger("seeds", 24);

  /** About one seed in fourteen finds the window that never probes. The search ends there. */
  private static final int MOST_SEEDS_FOR_A_BUG = 200;

  @BeforeAll
  static void quiet() {
    Simulate.silenceLogs();
  }

  @Test
  void serviceDependsOnlyOnThePresentConditions() {
    assertThat(
            LongStream.rangeClosed(1, SEEDS).parallel().mapToObj(SteadyState::failureOf).toList())
        .as("what each seed breaks")
        .containsOnlyNulls();
  }

  /** The wall clock never reads the time for a probe. */
  @Test
  void aWriteWindowThatNeverProbesStaysShut() {
    assertCaught(
        "writes of one tag",
        Mutant.replacingCalls(
            "cache.keys.WriteWindow", "send", "getAsLong", code -> code.pop().loadConstant(-1L)));
  }

  @Test
  void queuedChecksThatGetNoTimeCommitNothing() {
    assertCaught(
        "checked batches",
        new Mutant("cache.keys.ClaimedWrite", "awaitChecks", CodeBuilder::return_));
  }

  private static void assertCaught(String flow, Mutant mutant) {
    assertThat(
            LongStream.rangeClosed(1, MOST_SEEDS_FOR_A_BUG)
                .parallel()
                .mapToObj(seed -> String.valueOf(mutant.failureOf(SteadyState.class, seed)))
                .filter(failure -> failure.startsWith(flow))
                .findAny())
        .isPresent();
  }
}
