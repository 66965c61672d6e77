package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Runs the shipped classes on the seeds that {@link PlantedBugsTest} may search and {@link
 * SimulationTest} leaves out. So a bug that the first can catch fails the build too.
 */
class SearchedSeedsTest {
  @BeforeAll
  static void quiet() {
    Simulate.silenceLogs();
  }

  @Test
  void theOtherSeedsKeepThePromises() {
    assertSound(SimulationTest.SEEDS + 1, PlantedBugsTest.MAX_SEEDS - SimulationTest.SEEDS);
  }

  @Test
  void theOtherSeedsThatInterruptMovesKeepThePromises() {
    assertSound(-PlantedBugsTest.MAX_SEEDS, PlantedBugsTest.MAX_SEEDS - SimulationTest.MOVE_SEEDS);
  }

  private static void assertSound(long first, long count) {
    assertThat(SimulationTest.failuresIn(Simulate.run(first, count))).isEmpty();
  }
}
