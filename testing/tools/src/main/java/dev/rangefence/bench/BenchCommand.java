package dev.rangefence.bench;

import static dev.rangefence.bench.report.TextReport.number;
import static java.util.Objects.requireNonNullElse;

import dev.rangefence.bench.deploy.Contender;
import dev.rangefence.bench.deploy.Cores;
import dev.rangefence.bench.deploy.Deployment;
import dev.rangefence.bench.deploy.Fault;
import dev.rangefence.bench.deploy.GeneratorProcess;
import dev.rangefence.bench.deploy.RemotePeer;
import dev.rangefence.bench.deploy.RunningCluster;
import dev.rangefence.bench.driver.Endpoint;
import dev.rangefence.bench.driver.GeneratorMain.Setup;
import dev.rangefence.bench.linked.LinkedCommand;
import dev.rangefence.bench.report.RunResult;
import dev.rangefence.bench.storage.StorageBenchCommand;
import dev.rangefence.bench.workload.TrafficSpec;
import dev.rangefence.bench.workload.Workload;
import dev.rangefence.cluster.ConnectOptions;
import dev.rangefence.core.link.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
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
    subcommands = {MergeCommand.class, StorageBenchCommand.class, LinkedCommand.class})
public final class BenchCommand implements Callable<Integer> {
  private static final double COMMON_SHARE = 0.7;
  private static final int RUNS_WITH_PEERS = 3;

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
          "valkey, memcached, postgres, valkey-lettuce. valkey brings valkey-tracking, its"
              + " client-side cache, along.")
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
      description = "Runs of each system. Default: 3 with peers, else 1.")
  @Nullable Integer runs;

  @Option(
      names = "--connect-to",
      paramLabel = "SYSTEM",
      converter = Contender.Converter.class,
      description =
          "What runs at --connect: rangefence (the default), valkey, valkey-tracking or memcached.")
  Contender connectTo = Contender.RANGEFENCE;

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
    Dataset data = Dataset.of(traffic);
    cores().keepThisProcessAside();
    int rounds = requireNonNullElse(runs, against.isEmpty() ? 1 : RUNS_WITH_PEERS);
    commonLoad = runOptions.commonLoad;
    Map<String, List<RunResult>> results = new LinkedHashMap<>();
    if (contenders().contains(Contender.RANGEFENCE)) {
      results.put(Contender.RANGEFENCE.toString(), new ArrayList<>());
    }
    for (int round = 1; round <= rounds; round++) {
      for (Contender contender : contenders()) {
        progress().printf("%s, run %d of %d%n", contender, round, rounds);
        long seed = requireNonNullElse(runOptions.seed, ThreadLocalRandom.current().nextLong());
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
    long copyBytes = (long) (trafficOptions.copyShare * data.bytes());
    try (Deployment system = deploy(contender, data, copyBytes);
        var generator =
            new GeneratorProcess(
                new Setup(
                    system
                        .endpoint()
                        .evicting(
                            contender != Contender.RANGEFENCE && systemOptions.cacheShare != null),
                    traffic,
                    trafficOptions.copies,
                    copyBytes,
                    systemOptions.caller(),
                    systemOptions.linkedServers,
                    systemOptions.memoryBytes(data, systemOptions.linkedServers)),
                cores(),
                systemOptions.jvmOptions(Role.CLIENT))) {
      var run = new Run(contender, system, generator, runOptions, progress());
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

  private Deployment deploy(Contender contender, Dataset data, long copyBytes) throws IOException {
    if (!remote.isGiven()) {
      return systemOptions.start(contender, data, trafficOptions.copies, copyBytes);
    } else if (contender != Contender.RANGEFENCE) {
      return new RemotePeer(new Endpoint(contender.library, remote.addresses(), null));
    }
    return new RunningCluster(
        remote.open(),
        remote.credentials(),
        runOptions.share().index() == 0,
        systemOptions.movesPerMinute);
  }

  private Cores cores() {
    return remote.isGiven() ? Cores.unpinned(0) : systemOptions.cores();
  }

  private double commonLoad(double highestSustained) {
    if (commonLoad == null) {
      commonLoad = Math.rint(COMMON_SHARE * highestSustained);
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
    without.forEach(all::remove);
    return all;
  }

  /** Refuses all that is wrong with the options now, rather than minutes into the benchmark. */
  private TrafficSpec validate() {
    require(!workload.isEmpty(), "Missing required parameter: 'WORKLOAD'");
    require(runs == null || runs >= 1, "--runs must be at least 1");
    require(!contenders().isEmpty(), "--without leaves no system to measure");
    require(
        !remote.isGiven() || against.isEmpty(),
        "--against starts peers on this machine: name one that runs elsewhere with --connect-to");
    require(remote.isGiven() || connectTo == Contender.RANGEFENCE, "--connect-to needs --connect");
    require(
        systemOptions.cacheShare == null || !contenders().contains(Contender.VALKEY_LETTUCE),
        "--cache-share is measured through Jedis, not Lettuce");
    for (Contender peer : contenders()) {
      require(
          remote.isGiven() || peer.installed.getAsBoolean(),
          peer + " is not installed, or not on the PATH; docs/benchmarks.md says how to get it");
    }
    runOptions.validate(remote.isGiven());
    systemOptions.validate();
    require(
        !systemOptions.linked()
            || (!remote.isGiven()
                && (runOptions.fault == null || runOptions.fault == Fault.KILL_CACHE)),
        "--interface linked excludes --connect, and every --fault but kill-cache");
    return trafficOptions.resolve(workload, runOptions.share());
  }

  static void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException(problem);
    }
  }

  private String title(Dataset data, int rounds) {
    return "%s: %sB of data, %d clients; %s; %d s a step, %s"
        .formatted(
            workload,
            number((double) data.bytes()),
            data.clients(),
            cores(),
            runOptions.duration.toSeconds(),
            rounds == 1 ? "one run" : "median (lowest to highest) of " + rounds + " runs");
  }

  private PrintWriter progress() {
    return command.commandLine().getErr();
  }
}
