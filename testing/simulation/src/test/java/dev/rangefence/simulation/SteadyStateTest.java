package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.mutation.Mutant;
import java.lang.classfile.CodeBuilder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Service under lasting conditions, and two bugs of 0.4.0 that one success for each key hid. */
@Execution(ExecutionMode.CONCURRENT)
class SteadyStateTest {
  private static final int SEEDS = Integer.getInteger("seeds", 24);

  /** About one seed in fourteen finds the window that never probes. */
  private static final int MOST_SEEDS_FOR_A_BUG = 200;

  @BeforeAll
  static void quiet() {
    Simulate.silenceLogs();
  }

  @Test
  void serviceDependsOnlyOnThePresentConditions() {
    assertThat(
            LongStream.concat(LongStream.rangeClosed(1, SEEDS), LongStream.rangeClosed(45, 48))
                .parallel()
                .mapToObj(SteadyState::failureOf)
                .toList())
        .as("what each seed breaks")
        .containsOnlyNulls();
  }

  /** The wall clock never reads the time for a probe. */
  @Test
  void aWriteWindowThatNeverProbesStaysShut() {
    assertCaught(
        "writes of one tag",
        45,
        Mutant.replacingCalls(
            "cache.keys.flow.WriteWindow",
            "send",
            "getAsLong",
            code -> code.pop().loadConstant(-1L)));
  }

  @Test
  void queuedChecksThatGetNoTimeCommitNothing() {
    assertCaught(
        "checked batches",
        1,
        new Mutant("cache.keys.writes.ClaimedWrite", "awaitChecks", CodeBuilder::return_));
  }

  private static void assertCaught(String flow, long firstSeed, Mutant mutant) {
    assertThat(
            Seeds.anyCatches(
                LongStream.range(firstSeed, firstSeed + MOST_SEEDS_FOR_A_BUG),
                seed ->
                    String.valueOf(mutant.failureOf(SteadyState.class, seed)).startsWith(flow)
                        && SteadyState.failureOf(seed) == null))
        .as("some seed finds the planted bug")
        .isTrue();
  }
}
