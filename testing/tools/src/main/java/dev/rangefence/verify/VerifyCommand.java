package dev.rangefence.verify;

import dev.rangefence.cluster.Release;
import dev.rangefence.verify.scenario.Runner;
import dev.rangefence.verify.scenario.Scenario;
import dev.rangefence.verify.scenario.Scenarios;
import dev.rangefence.verify.scenario.Settings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code rangefence verify SCENARIO}. */
@Command(
    name = "verify",
    description =
        "Runs a fault scenario under load on a cluster of its own, and checks the promises.",
    subcommands = {RecordCommand.class, CheckCommand.class, VerifyFrontCommand.class})
public final class VerifyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private Output output;

  @Parameters(
      arity = "0..1",
      paramLabel = "SCENARIO",
      completionCandidates = Scenarios.class,
      description = "One of: ${COMPLETION-CANDIDATES}.")
  private @Nullable String name;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Fixes the faults and the traffic. Default: a new one.")
  private long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--short", description = "Runs the short form, of a minute or two.")
  private boolean isShort;

  @Option(
      names = "--for",
      paramLabel = "TIME",
      description = "How long the faults go on, or a write stalls, such as 90s or 1h.")
  private @Nullable Duration duration;

  @Option(
      names = "--store",
      paramLabel = "JDBC-URL",
      description = "An empty PostgreSQL database to use in place of storage nodes.")
  private @Nullable String storeUrl;

  @Option(
      names = "--episode",
      paramLabel = "NAME",
      split = ",",
      description = "Plays only these episodes of 'operators' or 'surplus'.")
  private List<String> episodes = List.of();

  @Option(
      names = "--from",
      paramLabel = "RELEASE",
      description = "For 'upgrade': the old release's archive, or the folder that it unpacks to.")
  private @Nullable Path from;

  @Override
  public Integer call() throws IOException {
    Scenario scenario =
        Scenarios.named(String.valueOf(name))
            .orElseThrow(() ->
                new ParameterException(
                    spec.commandLine(), "name a scenario: " + String.join(", ", new Scenarios())));
    if (!scenario.episodes().containsAll(episodes)) {
      throw new ParameterException(
          spec.commandLine(), "the episodes of " + name + " are " + scenario.episodes());
    }
    if (scenario.startsOnOldRelease() != (from != null)) {
      throw new ParameterException(
          spec.commandLine(),
          from == null ? name + " needs --from RELEASE" : name + " takes no --from");
    }
    try (Release old = from == null ? null : Release.open(from)) {
      Path folder = output.folder(name + "-" + seed);
      Settings settings = new Settings(seed, isShort, duration, storeUrl, episodes, old, folder);
      PrintWriter progress = spec.commandLine().getErr();
      return output.print(Runner.run(scenario, settings, progress::println), spec);
    }
  }
}
