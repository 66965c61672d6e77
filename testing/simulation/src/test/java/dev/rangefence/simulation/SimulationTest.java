package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class SimulationTest {
  static final int SEEDS = 500;
  static final int MOVE_SEEDS = 40;

  private static List<Simulation.Result> results;

  @BeforeAll
  static void runSeeds() {
    Simulate.silenceLogs();
    results = Simulate.run(1, SEEDS);
  }

  @Test
  void everySeedKeepsThePromises() {
    assertThat(failuresIn(results)).isEmpty();
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(Simulate.run(1, 30).stream().map(Simulation.Result::digest).toList())
        .isEqualTo(results.stream().limit(30).map(Simulation.Result::digest).toList())
        .doesNotHaveDuplicates();
  }

  @Test
  void seedsThatInterruptMovesKeepThePromisesAndReplayExactly() {
    List<Simulation.Result> first = Simulate.run(-MOVE_SEEDS, MOVE_SEEDS);

    assertThat(failuresIn(first)).isEmpty();
    assertThat(Simulate.run(-MOVE_SEEDS, 10).stream().map(Simulation.Result::digest).toList())
        .isEqualTo(first.stream().limit(10).map(Simulation.Result::digest).toList());
  }

  static List<String> failuresIn(List<Simulation.Result> seeds) {
    return seeds.stream()
        .filter(result -> result.failure() != null)
        .map(result -> "bin/simulate --seed " + result.seed() + "  # " + result.failure())
        .toList();
  }

  @Test
  void theSeedsReachTheHardCases() {
    Tally total = new Tally();
    results.forEach(result -> total.addAll(result.tally()));
    assertThat(
            List.of(
                "move",
                "install partial",
                "write Fenced",
                "write GuardsLost",
                "write repeated",
                "outcome Unknown",
                "outcome Refused",
                "outcome Conflict",
                "batch Committed",
                "batch Conflict",
                "batch Unknown",
                "read in steps",
                "read run again",
                "read in a second round",
                "cache LISTING_HITS",
                "cache STORAGE_LISTINGS",
                "read in a linked server",
                "read locally",
                "read by revalidation",
                "listed locally",
                "listed by revalidation",
                "read through a backup",
                "cache LEASES_RECALLED",
                "cache HANDOVER_CHECKS",
                "cache HANDOVER_ADOPTED",
                "cache EVICTIONS",
                "storage applied Split",
                "storage applied Activate",
                "storage applied SetFloor"))
        .allSatisfy(event -> assertThat(total.of(event)).as(event).isGreaterThan(10));
  }
}
