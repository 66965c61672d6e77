package dev.rangefence.verify;

import dev.rangefence.verify.front.FrontRun;
import dev.rangefence.verify.front.Sabotage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code rangefence verify front}. Its judge is SQL, so it has no history as a scenario does. */
@Command(
    name = "front",
    description = "Checks fronted tables against SQL under faults, on a PostgreSQL of its own.")
final class VerifyFrontCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private Output output;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Fixes the faults and the reads. Default: a new one.")
  private long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--short", description = "Plays each episode once, and stalls for 3 s, not 90.")
  private boolean isShort;

  @Option(
      names = "--for",
      paramLabel = "TIME",
      description = "How long the episodes go on. Default: 10m.")
  private @Nullable Duration duration;

  @Option(
      names = "--episode",
      paramLabel = "NAME",
      split = ",",
      description = "Plays only these episodes.")
  private List<String> episodes = FrontRun.EPISODES;

  @Option(
      names = "--without",
      paramLabel = "RULE",
      description = "A control, which must fail: probe, wait or together. It plays one episode.")
  private @Nullable Sabotage sabotage;

  @Override
  public Integer call() throws IOException {
    if (!FrontRun.EPISODES.containsAll(episodes)) {
      throw new ParameterException(spec.commandLine(), "the episodes are " + FrontRun.EPISODES);
    }
    FrontRun run =
        new FrontRun(
            sabotage == null ? episodes : List.of(sabotage.episode()),
            Objects.requireNonNullElse(duration, Duration.ofMinutes(isShort ? 0 : 10)),
            isShort ? 3 : 90,
            sabotage,
            seed,
            output.folder("front-" + seed));
    return output.print(run.play(spec.commandLine().getErr()::println), spec);
  }
}
