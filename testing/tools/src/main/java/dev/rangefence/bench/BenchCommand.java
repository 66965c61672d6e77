package dev.rangefence.bench;

import static dev.rangefence.bench.report.TextReport.number;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.rangefence.bench.Stage.Entrant;
import dev.rangefence.bench.deploy.Contender;
import dev.rangefence.bench.deploy.Cores;
import dev.rangefence.bench.deploy.Deployment;
import dev.rangefence.bench.deploy.Fault;
import dev.rangefence.bench.deploy.RemotePeer;
import dev.rangefence.bench.deploy.RunningCluster;
import dev.rangefence.bench.driver.Endpoint;
import dev.rangefence.bench.groups.GroupsCommand;
import dev.rangefence.bench.linked.LinkedCommand;
import dev.rangefence.bench.report.RunResult;
import dev.rangefence.bench.storage.StorageBenchCommand;
import dev.rangefence.bench.workload.TrafficSpec;
import dev.rangefence.bench.workload.Workload;
import dev.rangefence.client.Copies;
import dev.rangefence.cluster.ConnectOptions;
import dev.rangefence.node.security.TlsFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs each system in turn, round after round, and reports them side by side. */
@Command(
    name = "bench",
    description =
        "Measures a workload, with every answer checked, beside other systems if you like.",
    sortOptions = false,
    subcommands = {
      ScoreboardCommand.class,
      AppServerCommand.class,
      MergeCommand.class,
      StorageBenchCommand.class,
      LinkedCommand.class,
      GroupsCommand.class,
      FrontBenchCommand.class
    })
public final class BenchCommand implements Callable<Integer> {
  private static final int RUNS_WITH_PEERS = 3;

  /** More queries a second than one server answers. */
  private static final double FLOOD_RATE = 10_000_000;

  @Parameters(
      arity = "0..1",
      paramLabel = "WORKLOAD",
      description = Workload.NAMES + ", or a trace file.")
  String workload = "";

  @Option(
      names = "--against",
      split = ",",
      paramLabel = "SYSTEM",
      converter = Contender.Converter.class,
      description =
          "valkey, memcached, postgres, valkey-lettuce or valkey-lettuce-tracking, each in its best"
              + " form; or valkey-alike or memcached-alike, with Rangefence's callers, collector"
              + " and number of processes. valkey brings valkey-tracking, its client-side cache,"
              + " along, and --interface plain or blocking brings the forms that are alike.")
  List<Contender> against = new ArrayList<>();

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "SYSTEM",
      converter = Contender.Converter.class,
      description = "Leave out valkey-tracking, or rangefence itself.")
  List<Contender> without = new ArrayList<>();

  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "Runs of each system. Default: 3 with peers and no --turns, else 1.")
  @Nullable Integer runs;

  @Option(
      names = "--connect-to",
      paramLabel = "SYSTEM",
      converter = Contender.Converter.class,
      description =
          "What runs at --connect: rangefence (the default), or a form of valkey or memcached.")
  Contender connectTo = Contender.RANGEFENCE;

  @Option(
      names = "--interface",
      paramLabel = "KIND",
      description =
          "How the application reaches Rangefence: client (getAllAsync on a loop that clients"
              + " share), plain (getAllAsync from a thread of the application, on a client with"
              + " threads of its own), blocking (getAll on a pool of threads), serial (on one"
              + " thread for each client), batched (one getAll for all queries that are due, as the"
              + " peers are read), virtual (getAll on a virtual thread for each query), gateway or"
              + " linked. Default: client, or plain for flash, revoke and uneven.")
  @Nullable Interface givenInterface;

  @Mixin Output output;
  @Mixin RunOptions runOptions;
  @Mixin TrafficOptions trafficOptions;
  @Mixin SystemOptions systemOptions;
  @Mixin ConnectOptions remote;
  @Spec CommandSpec command;

  private @Nullable Double commonLoad;

  @Override
  public Integer call() throws IOException {
    TrafficSpec traffic = validate();
    Dataset data = Dataset.of(traffic, trafficOptions);
    cores(data).keepThisProcessAside();
    int rounds =
        requireNonNullElse(
            runs, against.isEmpty() || runOptions.turns != null ? 1 : RUNS_WITH_PEERS);
    commonLoad = runOptions.commonLoad;
    Map<String, List<RunResult>> results = new LinkedHashMap<>();
    if (contenders().contains(Contender.RANGEFENCE)) {
      results.put(Contender.RANGEFENCE.toString(), new ArrayList<>());
    }
    for (int round = 1; round <= rounds; round++) {
      long seed = requireNonNullElse(runOptions.seed, ThreadLocalRandom.current().nextLong());
      progress().printf("run %d of %d, seed %d%n", round, rounds, seed);
      if (runOptions.turns != null) {
        for (RunResult run : runInTurns(traffic.withSeed(seed), data, runOptions.turns)) {
          results.computeIfAbsent(run.contender().toString(), _ -> new ArrayList<>()).add(run);
        }
        continue;
      }
      for (Contender contender : contenders()) {
        List<RunResult> steps = run(contender, traffic.withSeed(seed), data);
        for (int i = 0; i < steps.size(); i++) {
          String column = contender + (i == 0 ? "" : " step " + (i + 1));
          results.computeIfAbsent(column, _ -> new ArrayList<>()).add(steps.get(i));
        }
      }
    }
    if (runOptions.loadOnly) {
      return 0;
    }
    String title = title(data, rounds);
    if (runOptions.out != null) {
      new SavedResults(title, results).write(runOptions.out);
    }
    return output.print(command, title, results);
  }

  private List<RunResult> run(Contender contender, TrafficSpec traffic, Dataset data)
      throws IOException {
    try (Stage stage = stage(data)) {
      Run run = enter(stage, contender, traffic, data);
      if (!runOptions.noLoad) {
        run.loadData();
      }
      if (runOptions.loadOnly) {
        return List.of();
      }
      List<RunResult> steps = new ArrayList<>(List.of(run.measure(this::commonLoad)));
      for (double rate : runOptions.furtherRates) {
        steps.add(run.measureFurther(rate));
      }
      return steps;
    }
  }

  private List<RunResult> runInTurns(TrafficSpec traffic, Dataset data, int turns)
      throws IOException {
    double rate = requireNonNull(runOptions.rate);
    try (Stage stage = stage(data)) {
      List<Run> all = new ArrayList<>();
      for (Contender contender : contenders()) {
        Run run = enter(stage, contender, traffic, data);
        run.loadData();
        run.warmUpAndRest(rate);
        all.add(run);
      }
      return Run.inTurns(all, rate, turns, runOptions.burst);
    }
  }

  private Stage stage(Dataset data) {
    return new Stage(cores(data), systemOptions, runOptions, progress());
  }

  private Run enter(Stage stage, Contender contender, TrafficSpec traffic, Dataset data)
      throws IOException {
    Deployment system = stage.keep(deploy(contender, data));
    return stage.enter(
        new Entrant(contender, system, reachedBy(), trafficOptions.copies), traffic, data);
  }

  private Deployment deploy(Contender contender, Dataset data) throws IOException {
    if (!remote.isGiven()) {
      return systemOptions.start(contender, data, cores(data), trafficOptions.copies, reachedBy());
    } else if (contender != Contender.RANGEFENCE) {
      TlsFolder login = remote.credentials();
      return new RemotePeer(
          new Endpoint(contender.library, remote.addresses(), login == null ? null : login.path()));
    }
    return new RunningCluster(
        remote.open(),
        remote.credentials(),
        runOptions.share().index() == 0,
        systemOptions.movesPerMinute);
  }

  private Interface reachedBy() {
    boolean fleet = Workload.named(workload).filter(Workload::hasFleetsRanges).isPresent();
    return requireNonNullElse(givenInterface, fleet ? Interface.PLAIN : Interface.CLIENT);
  }

  private Cores cores(Dataset data) {
    return remote.isGiven() ? Cores.unpinned(0) : systemOptions.cores(data, reachedBy());
  }

  private double commonLoad(double highestSustained) {
    if (commonLoad == null) {
      commonLoad = Math.rint(Run.COMMON_SHARE * highestSustained);
    }
    return commonLoad;
  }

  private Set<Contender> contenders() {
    if (remote.isGiven()) {
      return Set.of(connectTo);
    }
    Set<Contender> all = EnumSet.of(Contender.RANGEFENCE, against.toArray(Contender[]::new));
    if (all.contains(Contender.VALKEY)) {
      all.add(Contender.VALKEY_TRACKING);
    }
    if (reachedBy() == Interface.BLOCKING
        || (reachedBy() == Interface.PLAIN && systemOptions.cacheShare == null)) {
      Map.of(
              Contender.VALKEY, Contender.VALKEY_ALIKE,
              Contender.MEMCACHED, Contender.MEMCACHED_ALIKE)
          .forEach((best, alike) -> {
            if (all.contains(best)) {
              all.add(alike);
            }
          });
    }
    without.forEach(all::remove);
    return all;
  }

  /** Refuses all that is wrong with the options now, rather than minutes into the benchmark. */
  private TrafficSpec validate() {
    require(!workload.isEmpty(), "Missing required parameter: 'WORKLOAD'");
    if (Workload.ONE_SERVER.equals(workload)) {
      floodOneServer();
    }
    require(runs == null || runs >= 1, "--runs must be at least 1");
    require(!contenders().isEmpty(), "--without leaves no system to measure");
    require(
        !remote.isGiven() || against.isEmpty(),
        "--against starts peers on this machine: name one that runs elsewhere with --connect-to");
    require(!remote.isGiven() || !systemOptions.small, "--small-servers excludes --connect");
    require(
        !systemOptions.small
            || (reachedBy() != Interface.LINKED && !contenders().contains(Contender.POSTGRES)),
        "--small-servers excludes --interface linked and postgres");
    require(remote.isGiven() || connectTo == Contender.RANGEFENCE, "--connect-to needs --connect");
    require(
        systemOptions.cacheShare == null
            || Collections.disjoint(
                contenders(), Set.of(Contender.VALKEY_LETTUCE, Contender.VALKEY_LETTUCE_TRACKING)),
        "--cache-share is measured through Jedis, not Lettuce");
    require(
        systemOptions.cacheShare == null
            || reachedBy() != Interface.PLAIN
            || contenders().stream().noneMatch(Contender::isAlike),
        "with --cache-share and --interface plain, only the peers' best forms are measured");
    require(
        !systemOptions.tls || !contenders().contains(Contender.POSTGRES),
        "--tls is for every system or none, and postgres is run without");
    if (!remote.isGiven()) {
      contenders().forEach(BenchCommand::requireInstalled);
    }
    runOptions.validate(remote.isGiven());
    systemOptions.validate(reachedBy());
    require(
        reachedBy() != Interface.LINKED
            || (!remote.isGiven()
                && (runOptions.fault == null || runOptions.fault == Fault.KILL_CACHE)),
        "--interface linked excludes --connect, and every --fault but kill-cache");
    return trafficOptions.resolve(workload, runOptions.share());
  }

  /** Every read reaches the server, unless {@code --copies} is given. */
  private void floodOneServer() {
    systemOptions.serverThreads = systemOptions.serverCores;
    systemOptions.movesPerMinute = 0;
    runOptions.flood = true;
    runOptions.rate = requireNonNullElse(runOptions.rate, FLOOD_RATE);
    if (!command.commandLine().getParseResult().hasMatchedOption("--copies")) {
      trafficOptions.copies = Copies.NONE;
    }
  }

  static void requireInstalled(Contender peer) {
    require(
        peer.installed.getAsBoolean(),
        peer + " is not installed, or not on the PATH; docs/internals/benchmarks.md says more");
  }

  static void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException(problem);
    }
  }

  private String title(Dataset data, int rounds) {
    return "%s: %sB of data, %d clients; %s; %d s a step, %s%s"
        .formatted(
            workload,
            number((double) data.bytes()),
            data.clients(),
            cores(data) + (systemOptions.small ? "; small servers" : ""),
            runOptions.duration.toSeconds(),
            rounds == 1 ? "one run" : "median (lowest to highest) of " + rounds + " runs",
            against.isEmpty() ? "" : systemOptions.describeTls());
  }

  private PrintWriter progress() {
    return command.commandLine().getErr();
  }
}
