package dev.rangefence.bench;

import static dev.rangefence.bench.BenchCommand.require;

import dev.rangefence.bench.deploy.Fault;
import dev.rangefence.bench.workload.Share;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say what one run consists of. */
final class RunOptions {
  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "How long each reported step lasts. Default: 60s.")
  Duration duration = Duration.ofSeconds(60);

  @Option(names = "--warm-up", paramLabel = "TIME", description = "Default: 20s.")
  Duration warmUp = Duration.ofSeconds(20);

  @Option(
      names = "--rate",
      paramLabel = "QUERIES_PER_S",
      description = "Measure at this one load, with no search for the highest.")
  @Nullable Double rate;

  @Option(
      names = "--turns",
      paramLabel = "N",
      description =
          "With --rate: keep all systems up, and have them take N turns each, which together last"
              + " --duration. That tells a change from the host's noise, and needs more memory.")
  @Nullable Integer turns;

  @Option(
      names = "--burst",
      description =
          "Once in every 10 s of the timed load, make it two to three times as high for 1 to 2 s.")
  boolean burst;

  @Option(
      names = "--start-at",
      paramLabel = "INSTANT",
      description =
          "With --rate: warm up until then, such as 2030-01-31T12:00:00Z, so that generators"
              + " measure together.")
  @Nullable Instant startAt;

  @Option(
      names = "--then",
      split = ",",
      paramLabel = "QUERIES_PER_S",
      description = "With --rate: go on to time these loads, each in a column of its own.")
  List<Double> furtherRates = new ArrayList<>();

  @Option(
      names = "--flood",
      description =
          "With --rate: keep only two batches open in each client, to see how much of that load is"
              + " answered. Latencies then mean nothing.")
  boolean flood;

  @Option(
      names = "--flood-depth",
      paramLabel = "N",
      description =
          "Operations that a flood keeps open in each client, in place of two batches. Many servers"
              + " need more to keep them busy.")
  int floodDepth;

  @Option(
      names = "--common-load",
      paramLabel = "QUERIES_PER_S",
      description =
          "The load for latencies. Default: 70%% of what the first system sustains, which is Valkey"
              + " if it runs.")
  @Nullable Double commonLoad;

  @Option(
      names = "--fault",
      paramLabel = "KIND",
      description =
          "At the end, time the common load before and through one of: ${COMPLETION-CANDIDATES}.")
  @Nullable Fault fault;

  @Option(names = "--kill-cache", hidden = true)
  void killCache(boolean wanted) {
    fault = wanted ? Fault.KILL_CACHE : fault;
  }

  @Option(
      names = "--seed",
      paramLabel = "N",
      description =
          "Sets the keys, their sizes, the surges and the bursts. Default: new for each round of"
              + " runs.")
  @Nullable Long seed;

  @Option(names = "--load-only", description = "With --connect: write the data, and stop.")
  boolean loadOnly;

  @Option(
      names = "--no-load",
      description = "With --connect: use the data that --load-only wrote with the same --seed.")
  boolean noLoad;

  @Option(
      names = "--generator",
      paramLabel = "I/N",
      description =
          "With --connect: this is generator I of N, counted from 1. The first one moves the"
              + " ranges.")
  String generator = "1/1";

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "With --rate: save the histograms and counts for 'bench merge'.")
  @Nullable Path out;

  void validate(boolean remote) {
    require(
        duration.toMillis() >= 100 && !warmUp.isNegative(), "--duration must be at least 100ms");
    require(
        (rate == null || rate >= 1)
            && (commonLoad == null || commonLoad >= 1)
            && furtherRates.stream().allMatch(load -> load >= 1),
        "a load must be at least 1 query a second");
    require(rate != null || !(flood || out != null), "--flood and --out need --rate");
    require(
        rate != null || (startAt == null && furtherRates.isEmpty()),
        "--start-at and --then need --rate");
    require(
        turns == null || (turns >= 1 && turns <= duration.toSeconds() && rate != null),
        "--turns needs --rate, and a --duration of at least a second for each turn");
    require(
        turns == null || !(remote || flood || fault != null || !furtherRates.isEmpty()),
        "--turns excludes --connect, --flood, --fault and --then");
    require(floodDepth >= 0, "--flood-depth cannot be negative");
    boolean several = share().generators() > 1;
    require(
        remote || !(loadOnly || noLoad || several),
        "--load-only, --no-load and --generator need --connect");
    require(seed != null || !(loadOnly || noLoad), "--load-only and --no-load need --seed");
    require(!(loadOnly && noLoad), "--load-only and --no-load exclude each other");
    require(
        !several || loadOnly || (noLoad && rate != null),
        "several generators need --load-only, or else --no-load and --rate");
    require(!remote || fault == null, "--fault needs a cluster of the benchmark's own");
  }

  /** How long to warm up, starting now. */
  Duration warmUpLeft() {
    if (startAt == null) {
      return warmUp;
    }
    Duration left = Duration.between(Instant.now(), startAt);
    require(left.isPositive(), "--start-at " + startAt + " passed before this generator was ready");
    return left;
  }

  Share share() {
    require(generator.matches("\\d{1,6}/\\d{1,6}"), "--generator takes I/N, such as 3/16");
    String[] parts = generator.split("/", -1);
    var share = new Share(Integer.parseInt(parts[0]) - 1, Integer.parseInt(parts[1]));
    require(
        share.index() >= 0 && share.index() < share.generators(), "--generator counts from 1 to N");
    return share;
  }
}
