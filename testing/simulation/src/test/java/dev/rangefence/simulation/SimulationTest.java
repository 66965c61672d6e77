package dev.rangefence.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEEDS = 500;

  private static List<Simulation.Result> results;

  @BeforeAll
  static void runSeeds() {
    Simulate.silenceLogs();
    results = Simulate.run(1, SEEDS);
  }

  @Test
  void everySeedKeepsThePromises() {
    assertThat(results.stream().filter(result -> result.failure() != null))
        .map(result -> "bin/simulate --seed " + result.seed() + "  # " + result.failure())
        .isEmpty();
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(Simulate.run(1, 30).stream().map(Simulation.Result::digest).toList())
        .isEqualTo(results.stream().limit(30).map(Simulation.Result::digest).toList())
        .doesNotHaveDuplicates();
  }

  @Test
  void everySeedThatInterruptsMovesKeepsThePromises() {
    assertThat(Simulate.run(-40, 40))
        .allSatisfy(result -> assertThat(result.failure()).as("seed " + result.seed()).isNull());
  }

  @Test
  void everySeedWithTheShortestTermKeepsThePromises() {
    long from = Simulation.SHORTEST_TERM_FROM;
    List<Simulation.Result> all = new ArrayList<>(Simulate.run(from, SEEDS / 2));
    all.addAll(Simulate.run(-from - 20, 20));
    assertThat(all)
        .allSatisfy(result -> assertThat(result.failure()).as("seed " + result.seed()).isNull());
  }

  @Test
  void everySeedWithLeasedPagesKeepsThePromises() {
    long from = Simulation.LEASED_PAGES_FROM;
    List<Simulation.Result> all = new ArrayList<>(Simulate.run(from, 50));
    all.addAll(Simulate.run(-from - 10, 10));
    assertThat(all)
        .allSatisfy(result -> assertThat(result.failure()).as("seed " + result.seed()).isNull());
  }

  @Test
  void everySeedWithCrowdedKeysKeepsThePromises() {
    long from = Simulation.CROWDS_FROM;
    List<Simulation.Result> all = new ArrayList<>(Simulate.run(from, 60));
    all.addAll(Simulate.run(-from - 10, 10));
    all.addAll(Simulate.run(Simulation.FRONTED_FROM + from, 5));
    assertThat(all)
        .allSatisfy(result -> assertThat(result.failure()).as("seed " + result.seed()).isNull());
    assertThat(all.stream().mapToLong(result -> result.tally().of("cache REPEATED_READS")).sum())
        .isGreaterThan(10_000);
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
