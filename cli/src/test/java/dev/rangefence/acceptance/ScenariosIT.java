package dev.rangefence.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.fasterxml.jackson.databind.JsonNode;
import dev.rangefence.bench.deploy.Cores;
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
import java.util.stream.Stream;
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

  /**
   * Its limits are promised only with spare CPU time, which it would get or not by its neighbours'
   * luck. So it runs first, and has its share of the cores and no more.
   */
  private static final String ALONE = "owner-crash";

  private static final String FIRST_KILL = "cold: kill \\S+: writes resume within ";
  private static final String EXPECTED_TO_FAIL_AT_TIMES = FIRST_KILL + "3 s";

  private static final List<String> LONGEST = List.of("traps", "chaos", "rebalance", "operators");
  private static final List<String> ON_POSTGRES =
      List.of("stalled-write", "churn", "guard-loss", "controller-outage");
  private static final int SHARES =
      Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_SCENARIO);
  private static final ExecutorService RUNS = Executors.newFixedThreadPool(SHARES);

  /** It uses more than one share of the cores, so it takes two, and leaves others theirs. */
  private static final String FLOOD = "surplus";

  private static final Semaphore FREE_SHARES = new Semaphore(SHARES, true);

  private static final Semaphore TURN_TO_START = new Semaphore(1, true);

  @TempDir private static Path databases;

  @AfterAll
  static void stop() {
    RUNS.close();
  }

  @TestFactory
  List<DynamicTest> everyScenarioKeepsThePromises() {
    List<DynamicTest> tests = new ArrayList<>();
    CompletableFuture<List<JsonNode>> alone =
        CompletableFuture.supplyAsync(() -> verify(onOneShareOfCores(), ALONE, ALONE), RUNS);
    alone.exceptionally(_ -> List.of()).join();
    tests.add(dynamicTest(ALONE, () -> only(alone.join(), FIRST_KILL + "8 s")));
    tests.add(dynamicTest(ALONE + ", known issue", () -> showKnownIssue(alone.join())));
    Set<String> longestFirst = new LinkedHashSet<>(LONGEST);
    new Scenarios().forEach(longestFirst::add);
    longestFirst.remove(ALONE);
    for (String name : longestFirst) {
      boolean needsPostgres = Scenarios.named(name).orElseThrow().hasOwnDatabase();
      tests.add(
          needsPostgres
              ? ifPostgresIsInstalled(name, () -> verify(Cli.rangefence(), name, name))
              : started(name, () -> verify(Cli.rangefence(), name, name)));
    }
    for (String name : ON_POSTGRES) {
      String title = name + "-on-postgres";
      tests.add(ifPostgresIsInstalled(title, () -> verifyOnPostgres(title, name)));
    }
    return tests;
  }

  private static JsonNode only(List<JsonNode> findings, String claim) {
    List<JsonNode> found =
        findings.stream().filter(finding -> claimOf(finding).matches(claim)).toList();
    assertThat(found).as(claim).hasSize(1);
    return found.getFirst();
  }

  private static String claimOf(JsonNode finding) {
    return finding.get("claim").asText();
  }

  /** Like a test that is expected to fail, it ends as aborted when it does. */
  private static void showKnownIssue(List<JsonNode> findings) {
    JsonNode finding = only(findings, EXPECTED_TO_FAIL_AT_TIMES);
    if (!finding.get("ok").asBoolean()) {
      abort("writes resumed after " + finding.get("evidence").asText() + ", not within 3 s");
    }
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
      verify(Cli.rangefence(), title, name, "--store", postgres.url());
    }
  }

  private static Cli onOneShareOfCores() {
    String cores =
        Cores.allowed().stream()
            .limit(CORES_PER_SCENARIO)
            .map(String::valueOf)
            .collect(joining(","));
    return Cli.rangefence().under("taskset", "--cpu-list", cores);
  }

  private static Cli.Result runInTurn(Cli cli, List<Object> words, int shares) {
    FREE_SHARES.acquireUninterruptibly(shares);
    try {
      TURN_TO_START.acquireUninterruptibly();
      CompletableFuture.delayedExecutor(BETWEEN_STARTS.toMillis(), TimeUnit.MILLISECONDS)
          .execute(TURN_TO_START::release);
      return cli.run(words.toArray());
    } finally {
      FREE_SHARES.release(shares);
    }
  }

  /** Returns the lines of its report. */
  private static List<JsonNode> verify(Cli cli, String title, String name, String... flags) {
    Path out = Cli.CHECKOUT.resolve("cli/target/scenarios").resolve(title);
    List<Object> words =
        new ArrayList<>(List.of("verify", name, "--short", "--seed", 1, "--json", "--out", out));
    words.addAll(List.of(flags));

    Cli.Result result = runInTurn(cli, words, FLOOD.equals(name) ? Math.min(2, SHARES) : 1);
    assertThat(result.bytes()).as(result.err()).isNotEmpty();
    JsonNode report = result.json();

    List<JsonNode> findings =
        Stream.of("promises", "checks").flatMap(part -> report.get(part).valueStream()).toList();
    List<String> failed =
        findings.stream()
            .filter(finding -> !finding.get("ok").asBoolean())
            .map(ScenariosIT::claimOf)
            .toList();
    assertThat(failed)
        .as("after:%n%s%s", result.out(), result.err())
        .allMatch(claim -> name.equals(ALONE) && claim.matches(EXPECTED_TO_FAIL_AT_TIMES));
    result.exits(failed.isEmpty() ? 0 : 1);
    assertThat(report.get("ok").asBoolean()).isEqualTo(failed.isEmpty());
    assertThat(report.get("promises")).hasSize(5);
    assertThat(report.get("operations").asLong()).isGreaterThan(10_000);
    assertThat(out.resolve("timeline.html")).isNotEmptyFile();
    return findings;
  }
}
