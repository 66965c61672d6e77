package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.fasterxml.jackson.databind.JsonNode;
import dev.rangefence.node.PortClaim;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
import dev.rangefence.verify.scenario.Scenarios;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** The short form of every scenario, as many side by side as the machine has room for. */
@Tag("scenarios")
class ScenariosIT {
  private static final int CORES_PER_SCENARIO = 8;

  /**
   * A new cluster needs three times its usual CPU while its code is compiled, so they take turns.
   */
  private static final Duration BETWEEN_STARTS = Duration.ofSeconds(12);

  private static final List<String> LONGEST = List.of("traps", "chaos", "rebalance", "operators");
  private static final List<String> ON_POSTGRES =
      List.of("stalled-write", "churn", "guard-loss", "controller-outage");
  private static final ExecutorService RUNS =
      Executors.newFixedThreadPool(
          Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_SCENARIO));

  private static final Semaphore TURN_TO_START = new Semaphore(1, true);

  @TempDir private static Path databases;

  @AfterAll
  static void stop() {
    RUNS.close();
  }

  @TestFactory
  List<DynamicTest> everyScenarioKeepsThePromises() {
    List<DynamicTest> tests = new ArrayList<>();
    Set<String> longestFirst = new LinkedHashSet<>(LONGEST);
    new Scenarios().forEach(longestFirst::add);
    for (String name : longestFirst) {
      boolean needsPostgres = Scenarios.named(name).orElseThrow().hasOwnDatabase();
      tests.add(
          needsPostgres
              ? ifPostgresIsInstalled(name, () -> verify(name, name))
              : started(name, () -> verify(name, name)));
    }
    for (String name : ON_POSTGRES) {
      String title = name + "-on-postgres";
      tests.add(ifPostgresIsInstalled(title, () -> verifyOnPostgres(title, name)));
    }
    return tests;
  }

  private static DynamicTest ifPostgresIsInstalled(String title, Runnable scenario) {
    return LocalPostgres.available()
        ? started(title, scenario)
        : dynamicTest(title, () -> Installed.require(false, "PostgreSQL"));
  }

  private static DynamicTest started(String title, Runnable scenario) {
    return dynamicTest(title, CompletableFuture.runAsync(scenario, RUNS)::join);
  }

  private static void verifyOnPostgres(String title, String name) {
    try (PortClaim claim = PortClaim.any(1);
        LocalPostgres postgres =
            LocalPostgres.start(databases.resolve(title), claim.port(0), List.of())) {
      verify(title, name, "--store", postgres.url());
    }
  }

  private static void verify(String title, String name, String... flags) {
    Path out = Cli.CHECKOUT.resolve("cli/target/scenarios").resolve(title);
    List<Object> words =
        new ArrayList<>(List.of("verify", name, "--short", "--seed", 1, "--json", "--out", out));
    words.addAll(List.of(flags));

    TURN_TO_START.acquireUninterruptibly();
    CompletableFuture.delayedExecutor(BETWEEN_STARTS.toMillis(), TimeUnit.MILLISECONDS)
        .execute(TURN_TO_START::release);
    JsonNode report = Cli.rangefence().ok(words.toArray()).json();

    assertThat(report.get("ok").asBoolean()).isTrue();
    assertThat(report.get("promises")).hasSize(5);
    assertThat(report.get("operations").asLong()).isGreaterThan(10_000);
    assertThat(out.resolve("timeline.html")).isNotEmptyFile();
  }
}
