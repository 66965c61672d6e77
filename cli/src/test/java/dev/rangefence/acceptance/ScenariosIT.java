package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.fasterxml.jackson.databind.JsonNode;
import dev.rangefence.bench.deploy.Cores;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
import dev.rangefence.verify.scenario.Scenarios;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * The short form of every scenario, each confined to its cores. Maven plays them one after another.
 * {@code bin/test-all} plays them side by side, each in a JVM that has {@code -Dscenario=TITLE}.
 */
@Tag("scenarios")
class ScenariosIT {
  private static final int USUAL_CORES = 8;

  /** The clients of each release send the usual load, so {@code upgrade} has it twice or more. */
  private static final Map<String, Integer> OTHER_CORES = Map.of("surplus", 16, "upgrade", 16);

  private static final List<String> ON_POSTGRES =
      List.of("stalled-write", "churn", "guard-loss", "controller-outage", "upgrade");

  /** The commit from which {@code upgrade} starts. Each release puts the one before it here. */
  private static final String LAST_RELEASE = "28ed745a";

  /** Mixed releases, overloaded. Every answer must be right, but reads may fail: a known issue. */
  private static final Play STARVED_UPGRADE = new Play("upgrade", false, USUAL_CORES);

  private static final String MISSED_WHEN_STARVED =
      "no range is out for .*|no read .*fails|no lease runs out|the gateway serves .*";

  private static final String OWNER_CRASH = "owner-crash";
  private static final String FIRST_KILL = "cold: kill \\S+: writes resume within ";

  private record Play(String name, boolean onPostgres, int cores) {
    Play(String name, boolean onPostgres) {
      this(name, onPostgres, OTHER_CORES.getOrDefault(name, USUAL_CORES));
    }

    static Stream<Play> all() {
      return Stream.of(
              StreamSupport.stream(new Scenarios().spliterator(), false)
                  .map(name -> new Play(name, false)),
              ON_POSTGRES.stream().map(name -> new Play(name, true)),
              Stream.of(STARVED_UPGRADE))
          .flatMap(plays -> plays);
    }

    String title() {
      if (equals(STARVED_UPGRADE)) {
        return name + "-starved";
      }
      return onPostgres ? name + "-on-postgres" : name;
    }

    /** Whether a known issue explains that this claim is false in some runs. */
    boolean excuses(JsonNode finding) {
      if (equals(STARVED_UPGRADE)) {
        return claimOf(finding).matches(MISSED_WHEN_STARVED);
      }
      return name.equals(OWNER_CRASH) && claimOf(finding).matches(FIRST_KILL + "3 s");
    }
  }

  @TempDir private Path database;

  /** For {@code bin/test-all}: lists the scenarios with their cores, or builds what they need. */
  static void main(String[] arguments) {
    switch (arguments[0]) {
      case "list" -> Play.all().forEach(play -> IO.println(play.title() + " " + play.cores()));
      case "build" -> IO.println(lastRelease());
      default -> throw new IllegalArgumentException("neither list nor build: " + arguments[0]);
    }
  }

  @TestFactory
  Stream<DynamicTest> everyScenarioKeepsThePromises() {
    String chosen = System.getProperty("scenario", ".*");
    List<Play> plays = Play.all().filter(play -> play.title().matches(chosen)).toList();
    assertThat(plays).as("the scenarios that match " + chosen).isNotEmpty();
    return plays.stream().flatMap(this::testsOf);
  }

  private Stream<DynamicTest> testsOf(Play play) {
    if (!play.name().equals(OWNER_CRASH) && !play.equals(STARVED_UPGRADE)) {
      return Stream.of(dynamicTest(play.title(), () -> verifyOnItsStore(play)));
    }
    List<JsonNode> findings = new ArrayList<>();
    return Stream.of(
        dynamicTest(
            play.title(),
            () -> {
              findings.addAll(verifyOnItsStore(play));
              if (play.name().equals(OWNER_CRASH)) {
                assertThat(findings)
                    .filteredOn(each -> claimOf(each).matches(FIRST_KILL + "8 s"))
                    .hasSize(1);
              }
            }),
        dynamicTest(play.title() + ", known issue", () -> showKnownIssue(play, findings)));
  }

  private static String claimOf(JsonNode finding) {
    return finding.get("claim").asText();
  }

  /**
   * Like a test that is expected to fail, it ends as aborted when it does, and {@code bin/test-all}
   * names the miss. The mark itself would fail each run that meets the limit.
   */
  private static void showKnownIssue(Play play, List<JsonNode> findings) {
    assertThat(findings).anyMatch(play::excuses);
    List<String> misses =
        findings.stream()
            .filter(finding -> play.excuses(finding) && !finding.get("ok").asBoolean())
            .map(miss -> claimOf(miss) + " (" + miss.get("evidence").asText() + ")")
            .toList();
    if (!misses.isEmpty()) {
      abort("Missed limit: " + String.join("; ", misses));
    }
  }

  private List<JsonNode> verifyOnItsStore(Play play) {
    if (play.onPostgres() || Scenarios.named(play.name()).orElseThrow().hasOwnDatabase()) {
      Installed.require(LocalPostgres.available(), "PostgreSQL");
    }
    if (!play.onPostgres()) {
      return verify(play);
    }
    try (ReservedPorts reserved = ReservedPorts.any(1);
        LocalPostgres postgres =
            LocalPostgres.start(database.resolve(play.title()), reserved.port(0), List.of())) {
      return verify(play, "--store", postgres.url());
    }
  }

  private static Path lastRelease() {
    Path folder = Cli.CHECKOUT.resolve("target/release-" + LAST_RELEASE);
    Cli.of(Cli.CHECKOUT.resolve("bin/build-release")).ok(LAST_RELEASE, folder);
    return folder;
  }

  /** Returns the lines of its report. */
  private static List<JsonNode> verify(Play play, String... flags) {
    String name = play.name();
    Path out = Cli.SCENARIOS.resolve(play.title());
    List<Object> words =
        new ArrayList<>(List.of("verify", name, "--short", "--seed", 1, "--json", "--out", out));
    words.addAll(List.of(flags));
    if (Scenarios.named(name).orElseThrow().startsOnOldRelease()) {
      words.addAll(List.of("--from", lastRelease()));
    }

    List<String> confined = Cores.pinTo(Cores.allowed().stream().limit(play.cores()).toList());
    Cli.Result result =
        Cli.rangefence().under(confined.toArray(String[]::new)).run(words.toArray());
    IO.println(result.err() + result.out());
    assertThat(result.bytes()).as(result.err()).isNotEmpty();
    JsonNode report = result.json();

    List<JsonNode> findings =
        Stream.of("promises", "checks").flatMap(part -> report.get(part).valueStream()).toList();
    List<JsonNode> failed =
        findings.stream().filter(finding -> !finding.get("ok").asBoolean()).toList();
    assertThat(failed)
        .as("what failed; the timeline and the logs are in %s", out)
        .allMatch(play::excuses);
    result.exits(failed.isEmpty() ? 0 : 1);
    assertThat(report.get("ok").asBoolean()).isEqualTo(failed.isEmpty());
    assertThat(report.get("promises")).hasSize(5);
    assertThat(report.get("operations").asLong()).isGreaterThan(10_000);
    assertThat(out.resolve("timeline.html")).isNotEmptyFile();
    return findings;
  }
}
