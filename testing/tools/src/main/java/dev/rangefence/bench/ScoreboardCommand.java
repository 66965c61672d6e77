package dev.rangefence.bench;

import static dev.rangefence.bench.BenchCommand.require;
import static dev.rangefence.bench.deploy.Contender.MEMCACHED_ALIKE;
import static dev.rangefence.bench.deploy.Contender.RANGEFENCE;
import static dev.rangefence.bench.deploy.Contender.VALKEY_ALIKE;

import dev.rangefence.bench.SystemOptions.Interface;
import dev.rangefence.bench.deploy.Contender;
import dev.rangefence.bench.deploy.Cores;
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
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Every workload and way in, in short turns with the peers. */
@Command(
    name = "scoreboard",
    description =
        "Times every workload and interface beside the best peer, and prints the worst ratio"
            + " first.",
    sortOptions = false)
final class ScoreboardCommand implements Callable<Integer> {
  private static final List<Contender> PEERS = List.of(VALKEY_ALIKE, MEMCACHED_ALIKE);
  private static final int TURNS = 2;

  /** A tenth of each workload's objects, so that loading takes seconds. */
  private static final int SHRINK = 10;

  /** Of the common load. A burst then comes close to the most that Valkey sustains. */
  private static final double LOAD_BETWEEN_BURSTS = 0.5;

  @Parameters(
      paramLabel = "WORKLOAD",
      arity = "0..*",
      description = "Default: " + Workload.NAMES + ".")
  List<String> workloads = List.of(Workload.NAMES.split(", ", -1));

  @Option(
      names = "--rate",
      paramLabel = "QUERIES_PER_S",
      description = "The load. Default: 70%% of what Valkey sustains on each workload.")
  @Nullable Double rate;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "How long each system is timed in each case. Default: 10s.")
  Duration duration = Duration.ofSeconds(10);

  @Option(names = "--warm-up", paramLabel = "TIME", description = "Default: 5s.")
  Duration warmUp = Duration.ofSeconds(5);

  @Option(names = "--seed", paramLabel = "N", description = "Default: a new one.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--json", description = "Print one JSON object instead of the table.")
  boolean json;

  @Mixin TrafficOptions trafficOptions;
  @Mixin SystemOptions systemOptions;
  @Spec CommandSpec command;

  private final RunOptions runOptions = new RunOptions();
  private final Scoreboard board = new Scoreboard();

  @Override
  public Integer call() throws IOException {
    runOptions.duration = duration;
    runOptions.warmUp = warmUp;
    runOptions.rate = rate;
    runOptions.validate(false);
    systemOptions.validate();
    require(
        systemOptions.reachedBy == Interface.CLIENT && trafficOptions.copies == Copies.BOTH,
        "the scoreboard chooses --interface and --copies itself");
    PEERS.forEach(BenchCommand::requireInstalled);
    List<TrafficSpec> specs =
        workloads.stream()
            .map(name -> trafficOptions.resolve(name, Share.ALL, SHRINK).withSeed(seed))
            .toList();
    for (int i = 0; i < specs.size(); i++) {
      score(workloads.get(i), specs.get(i));
    }
    String title = "seed %d; %d s a case, in %d turns".formatted(seed, duration.toSeconds(), TURNS);
    command.commandLine().getOut().println(json ? board.json(title) : board.text(title));
    return board.hasWrongAnswers() ? 1 : 0;
  }

  private void score(String workload, TrafficSpec traffic) throws IOException {
    Dataset data = Dataset.of(traffic, trafficOptions);
    Cores cores = systemOptions.cores(data);
    cores.keepThisProcessAside();
    boolean hasGateway = !systemOptions.tls;
    Stage.Deployer deployer =
        contender -> systemOptions.start(contender, data, Copies.BOTH, hasGateway);
    try (Stage stage = new Stage(traffic, data, cores, systemOptions, deployer, progress())) {
      progress().printf("%s%n", workload);
      List<Run> runs = enterWithPeers(stage, Interface.CLIENT);
      for (Run run : runs) {
        run.loadData();
      }
      double load = rate != null ? rate : runs.get(1).quickCommonLoad();
      List<Run> steady = new ArrayList<>(runs);
      steady.add(stage.enter(RANGEFENCE, Interface.CLIENT, Copies.NONE, runOptions));
      if (hasGateway) {
        steady.add(stage.enter(RANGEFENCE, Interface.GATEWAY, Copies.BOTH, runOptions));
      }
      List<RunResult> results = warmAndTime(steady, load);
      List<RunResult> peers = results.subList(1, runs.size());
      board.add(workload, "getAllAsync", results.getFirst(), peers);
      board.add(
          workload, "beside no copies", results.getFirst(), List.of(results.get(runs.size())));
      if (hasGateway) {
        board.add(workload, "gateway", results.getLast(), peers);
      }
      add(workload, "bursts", Run.inTurns(runs, LOAD_BETWEEN_BURSTS * load, TURNS, true));
      stage.dismissClients();
      add(workload, "getAll", warmAndTime(enterWithPeers(stage, Interface.BLOCKING), load));
    }
  }

  /** Rangefence comes first, and Valkey second. */
  private List<Run> enterWithPeers(Stage stage, Interface reachedBy) throws IOException {
    List<Run> runs = new ArrayList<>();
    runs.add(stage.enter(RANGEFENCE, reachedBy, Copies.BOTH, runOptions));
    for (Contender peer : PEERS) {
      runs.add(stage.enter(peer, reachedBy, Copies.BOTH, runOptions));
    }
    return runs;
  }

  private static List<RunResult> warmAndTime(List<Run> runs, double load) throws IOException {
    for (Run run : runs) {
      run.warmUpAndRest(load);
    }
    return Run.inTurns(runs, load, TURNS, false);
  }

  private void add(String workload, String way, List<RunResult> results) {
    board.add(workload, way, results.getFirst(), results.subList(1, results.size()));
  }

  private PrintWriter progress() {
    return command.commandLine().getErr();
  }
}
