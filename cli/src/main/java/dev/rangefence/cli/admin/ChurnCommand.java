package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cluster.Churner;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Reports every ten seconds, and at the end. */
@Command(name = "churn", description = "Move ranges at random, at a steady rate.")
public final class ChurnCommand extends TargetedCommand {
  private static final Duration REPORT_PAUSE = Duration.ofSeconds(10);

  @Option(
      names = "--moves-per-minute",
      paramLabel = "N",
      defaultValue = "500",
      description = "Completed moves a minute (default: ${DEFAULT-VALUE}).")
  private int rate;

  @Option(
      names = "--for",
      paramLabel = "TIME",
      defaultValue = "60s",
      description = "How long (default: ${DEFAULT-VALUE}).")
  private Duration time;

  private final Histogram nanos = new ConcurrentHistogram(2);

  @Override
  protected void run() {
    long seed = ThreadLocalRandom.current().nextLong();
    Churner churner = Churner.start(target.access(), rate, seed, nanos::recordValue);
    try (churner) {
      Duration left = time;
      for (; left.compareTo(REPORT_PAUSE) > 0; left = left.minus(REPORT_PAUSE)) {
        Waiting.sleep(REPORT_PAUSE);
        System.err.println(summary(churner));
      }
      Waiting.sleep(left);
    }
    System.out.println(summary(churner));
    if (churner.completed() == 0 && churner.failed() > 0) {
      throw new CommandFailure(
          Exit.NO, "no move completed; the last said: " + churner.lastFailure());
    }
  }

  private String summary(Churner churner) {
    Histogram sofar = nanos.copy();
    return String.format(
        Locale.ROOT,
        "%d moves, %d failed; p50 %.1f ms, p99 %.1f ms",
        churner.completed(),
        churner.failed(),
        sofar.getValueAtPercentile(50) / 1e6,
        sofar.getValueAtPercentile(99) / 1e6);
  }
}
