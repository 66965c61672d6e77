package dev.rangefence.bench;

import static dev.rangefence.bench.BenchCommand.require;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.rangefence.bench.Stage.Entrant;
import dev.rangefence.bench.deploy.Contender;
import dev.rangefence.bench.deploy.Cores;
import dev.rangefence.bench.deploy.Deployment;
import dev.rangefence.bench.report.RunResult;
import dev.rangefence.bench.report.Scoreboard;
import dev.rangefence.bench.workload.Share;
import dev.rangefence.bench.workload.TrafficSpec;
import dev.rangefence.bench.workload.Workload;
import dev.rangefence.client.Copies;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * Every workload and way in, in short turns with the peers. Servers and the clients' processes stay
 * up from one workload to the next, since starting and compiling would take most of the time.
 */
@Command(
    name = "scoreboard",
    description =
        "Times every workload through every interface, on small and large values, beside the best"
            + " peer, and prints the worst ratio first.",
    sortOptions = false)
final class ScoreboardCommand implements Callable<Integer> {
  private static final List<Contender> PEERS =
      List.of(Contender.VALKEY_ALIKE, Contender.MEMCACHED_ALIKE);
  private static final int TURNS = 2;

  /** A workload with surges is timed for this many times as long, so that it meets some. */
  private static final int LONGER_FOR_SURGES = 3;

  /** Processes that have played another workload need only fill their copies. */
  private static final int SHORTER_WHEN_WARM = 10;

  /** The ways in, as the rows name them. */
  enum Way {
    ASYNC(Interface.PLAIN),
    BLOCKING(Interface.BLOCKING),
    GATEWAY(Interface.GATEWAY),
    LINKED(Interface.LINKED);

    final Interface reachedBy;

    Way(Interface reachedBy) {
      this.reachedBy = reachedBy;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private record Case(String workload, int valueBytes, TrafficSpec traffic, Dataset data) {}

  @Parameters(
      paramLabel = "WORKLOAD",
      arity = "0..*",
      description = "Default: " + Workload.USUAL_NAMES + ".")
  List<String> workloads = List.of(Workload.USUAL_NAMES.split(", ", -1));

  @Option(
      names = "--interface",
      split = ",",
      paramLabel = "KIND",
      description = "Some of ${COMPLETION-CANDIDATES}. Default: all.")
  List<Way> ways = List.of(Way.values());

  @Option(
      names = "--value-bytes",
      split = ",",
      paramLabel = "N",
      description = "The mean sizes of values. Default: 200,20000.")
  List<Integer> valueBytes = List.of(200, 20_000);

  @Option(
      names = "--objects",
      paramLabel = "N",
      description = "In each workload. Default: ${DEFAULT-VALUE}.")
  int objects = 20_000;

  @Option(
      names = "--rate",
      paramLabel = "QUERIES_PER_S",
      description = "The load in every case. Default: ${DEFAULT-VALUE}.")
  double rate = 4000;

  @Option(names = "--burst", description = "Add bursts to every workload.")
  boolean burst;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description =
          "How long each system is timed in a case, or three times that if it has surges. Default:"
              + " 2s.")
  Duration duration = Duration.ofSeconds(2);

  @Option(names = "--warm-up", paramLabel = "TIME", description = "Of new processes. Default: 20s.")
  Duration warmUp = Duration.ofSeconds(20);

  @Option(names = "--seed", paramLabel = "N", description = "Default: a new one.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--json", description = "Print one JSON object instead of the table.")
  boolean json;

  @Mixin SystemOptions systemOptions = SystemOptions.withCores(2, 4);
  @Spec CommandSpec command;

  private final RunOptions runOptions = new RunOptions();
  private final Scoreboard board = new Scoreboard();

  @Override
  public Integer call() throws IOException {
    runOptions.duration = duration;
    runOptions.warmUp = warmUp;
    runOptions.rate = rate;
    runOptions.validate(false);
    // Each further process would compile the client again, for longer than a case takes.
    systemOptions.clientProcesses = requireNonNullElse(systemOptions.clientProcesses, 1);
    systemOptions.ranges = requireNonNullElse(systemOptions.ranges, Dataset.USUAL_RANGES);
    ways.forEach(way -> systemOptions.validate(way.reachedBy));
    require(
        systemOptions.cacheShare == null && systemOptions.storeUrl == null,
        "the scoreboard does not take --cache-share or --store");

    List<List<Case>> groups =
        valueBytes.stream()
            .map(bytes -> workloads.stream().map(workload -> plan(workload, bytes)).toList())
            .toList();
    PEERS.forEach(BenchCommand::requireInstalled);
    for (List<Case> group : groups) {
      score(group);
    }
    String title =
        "%.0f queries/s, %d objects, seed %d; %d s a case, in %d turns%s"
            .formatted(
                rate, objects, seed, duration.toSeconds(), TURNS, systemOptions.describeTls());
    command.commandLine().getOut().println(json ? board.json(title) : board.text(title));
    return board.hasWrongAnswers() ? 1 : 0;
  }

  /** Each workload has a seed of its own, and so keys of its own. */
  private Case plan(String workload, int bytes) {
    require(
        Workload.named(workload).isPresent(), "'" + workload + "' is not one of " + Workload.NAMES);
    TrafficOptions options = new TrafficOptions();
    options.objects = objects;
    options.meanBytes = bytes;
    TrafficSpec traffic = options.resolve(workload, Share.ALL).withSeed(seed + workload.hashCode());
    return new Case(workload, bytes, traffic, Dataset.of(traffic, options));
  }

  /** Times cases that have values of one size. */
  private void score(List<Case> cases) throws IOException {
    Dataset all = cases.stream().map(Case::data).reduce(Dataset::plus).orElseThrow();
    Cores cores = systemOptions.cores(all, Interface.PLAIN);
    cores.keepThisProcessAside();
    try (Stage stage = new Stage(cores, systemOptions, runOptions, progress())) {
      Map<Contender, Deployment> peers = new EnumMap<>(Contender.class);
      for (Contender peer : PEERS) {
        peers.put(
            peer, stage.keep(systemOptions.start(peer, all, cores, Copies.BOTH, Interface.PLAIN)));
      }
      Deployment cluster = null;
      for (List<Way> together : inRounds()) {
        List<Entrant> entrants = new ArrayList<>();
        for (Way way : together) {
          if (way == Way.LINKED) {
            Deployment linked =
                stage.keep(
                    systemOptions.start(
                        Contender.RANGEFENCE, all, cores, Copies.BOTH, Interface.LINKED));
            entrants.add(new Entrant(Contender.RANGEFENCE, linked, way.reachedBy, Copies.BOTH));
            continue;
          } else if (cluster == null) {
            Interface widest = ways.contains(Way.GATEWAY) ? Interface.GATEWAY : Interface.PLAIN;
            cluster =
                stage.keep(
                    systemOptions.start(Contender.RANGEFENCE, all, cores, Copies.BOTH, widest));
          }
          entrants.add(new Entrant(Contender.RANGEFENCE, cluster, way.reachedBy, Copies.BOTH));
        }
        Interface alike =
            isOwnClient(together.getFirst()) ? together.getFirst().reachedBy : Interface.BATCHED;
        peers.forEach(
            (peer, system) -> entrants.add(new Entrant(peer, system, alike, Copies.BOTH)));
        for (Case next : cases) {
          time(stage, next, next.equals(cases.getFirst()), all, together, entrants);
        }
        for (Entrant entrant : entrants) {
          stage.dismiss(entrant);
        }
      }
    }
  }

  /** The gateway and linked mode are both timed beside the peers' own pipelined clients. */
  private Collection<List<Way>> inRounds() {
    return ways.stream()
        .distinct()
        .sorted()
        .collect(
            groupingBy(way -> isOwnClient(way) ? way : Way.GATEWAY, LinkedHashMap::new, toList()))
        .values();
  }

  private static boolean isOwnClient(Way way) {
    return way == Way.ASYNC || way == Way.BLOCKING;
  }

  /** The entrants are Rangefence in each of the ways, and then the peers. */
  private void time(
      Stage stage,
      Case timed,
      boolean cold,
      Dataset all,
      List<Way> together,
      List<Entrant> entrants)
      throws IOException {
    progress().printf("%s, %d B, %s%n", timed.workload, timed.valueBytes, together);
    boolean surges = burst || Workload.named(timed.workload).orElseThrow().hasFleetsRanges();
    runOptions.duration = duration.multipliedBy(surges ? LONGER_FOR_SURGES : 1);
    runOptions.warmUp = cold ? warmUp : warmUp.dividedBy(SHORTER_WHEN_WARM);
    List<Run> runs = new ArrayList<>();
    for (Entrant entrant : entrants) {
      runs.add(stage.enter(entrant, timed.traffic, all));
    }
    Together.forEach(runs, Run::loadData);
    Together.forEach(runs, run -> run.warmUpAndRest(rate));
    List<RunResult> results = Run.inTurns(runs, rate, TURNS, burst);
    for (int i = 0; i < together.size(); i++) {
      board.add(
          timed.workload,
          timed.valueBytes,
          together.get(i).toString(),
          results.get(i),
          results.subList(together.size(), results.size()));
    }
  }

  private PrintWriter progress() {
    return command.commandLine().getErr();
  }
}
