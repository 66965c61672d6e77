package dev.rangefence.simulation;

import dev.rangefence.testkit.SimWorld;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code bin/simulate}. */
@Command(
    name = "simulate",
    subcommands = Overloads.class,
    mixinStandardHelpOptions = true,
    description = "Runs the seeded simulation on all cores, or replays one seed.")
public final class Simulate implements Callable<Integer> {
  private static final int SEEDS_PER_REPORT = 2000;

  @Option(names = "--seeds", description = "How many seeds to run (default: ${DEFAULT-VALUE}).")
  private long seeds = 1000;

  @Option(names = "--from", description = "The first seed (default: ${DEFAULT-VALUE}).")
  private long from = 1;

  @Option(names = "--seed", description = "Replays this seed, with every node's log.")
  private @Nullable Long seed;

  public static void main(String[] args) {
    System.exit(new CommandLine(new Simulate()).execute(args));
  }

  @Override
  public Integer call() {
    silenceLogs();
    return seed == null ? sweep() : replay(seed);
  }

  static void silenceLogs() {
    LogManager.getLogManager().reset();
    Logger.getLogger("").setLevel(Level.OFF);
  }

  static List<Simulation.Result> run(long first, long count) {
    return LongStream.range(first, first + count)
        .parallel()
        .mapToObj(each -> Simulation.run(each, _ -> {}))
        .toList();
  }

  private int sweep() {
    Tally total = new Tally();
    long failed = 0;
    for (long done = 0; done < seeds; ) {
      for (Simulation.Result result : run(from + done, Math.min(SEEDS_PER_REPORT, seeds - done))) {
        done++;
        total.addAll(result.tally());
        if (result.failure() != null) {
          failed++;
          IO.println("bin/simulate --seed " + result.seed() + "  # " + result.failure());
        }
      }
      System.err.printf("%,d of %,d seeds%n", done, seeds);
    }
    IO.print(total);
    IO.println((seeds - failed) + " passed, " + failed + " failed");
    return failed == 0 ? 0 : 1;
  }

  private static int replay(long seed) {
    Simulation.Result result = Simulation.run(seed, Simulate::printLogs);
    IO.print(result.tally());
    if (result.failure() == null) {
      IO.println("seed " + seed + " passed");
      return 0;
    }
    System.getLogger("simulate").log(System.Logger.Level.ERROR, "FAILED", result.failure());
    return 1;
  }

  private static void printLogs(SimWorld world) {
    Logger root = Logger.getLogger("");
    root.setLevel(Level.FINE);
    root.addHandler(
        new Handler() {
          @Override
          public void publish(LogRecord line) {
            double seconds = world.nowNanos() / 1e9;
            IO.println(
                "%10.6f %-13s %s".formatted(seconds, world.runningName(), line.getMessage()));
            for (Throwable cause = line.getThrown(); cause != null; cause = cause.getCause()) {
              IO.println(cause);
              List.of(cause.getStackTrace()).forEach(frame -> IO.println("    at " + frame));
            }
          }

          @Override
          public void flush() {}

          @Override
          public void close() {}
        });
  }
}
