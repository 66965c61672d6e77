package dev.rangefence.bench;

import static dev.rangefence.bench.BenchCommand.require;
import static dev.rangefence.bench.report.TextReport.number;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.rangefence.bench.deploy.Contender;
import dev.rangefence.bench.deploy.Cores;
import dev.rangefence.bench.deploy.Deployment;
import dev.rangefence.bench.deploy.Floor;
import dev.rangefence.bench.deploy.Generators;
import dev.rangefence.bench.deploy.ManyServers;
import dev.rangefence.bench.driver.Application;
import dev.rangefence.bench.driver.Application.Caller;
import dev.rangefence.bench.driver.Endpoint;
import dev.rangefence.bench.driver.GeneratorMain.Setup;
import dev.rangefence.bench.load.Clients;
import dev.rangefence.bench.load.Measurement;
import dev.rangefence.bench.report.RunResult;
import dev.rangefence.bench.report.RunResult.Phase;
import dev.rangefence.bench.workload.Share;
import dev.rangefence.bench.workload.TrafficSpec;
import dev.rangefence.bench.workload.Workload;
import dev.rangefence.bench.workload.Workload.Shape;
import dev.rangefence.client.Copies;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.core.link.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** One busy client of a large fleet, on each system in short turns. */
@Command(
    name = "app-server",
    description =
        "Times one busy client of 100 servers: steady, in a spell of writes, in a burst, and in its"
            + " first seconds.",
    sortOptions = false)
final class AppServerCommand implements Callable<Integer> {
  private static final Set<Contender> PEERS =
      Set.of(Contender.MEMCACHED, Contender.VALKEY, Contender.VALKEY_TRACKING);
  private static final int MAX_SERVERS = 1000;
  private static final int LEAST_OBJECTS = 100;

  /** Enough that one client's burst does not fill them, as it would not fill a fleet. */
  private static final int SERVING_THREADS = 6;

  private static final int CLIENT_CORES = 8;

  private static final int ASYNC_CALLERS = 4;
  private static final int BLOCKING_CALLERS = 48;
  private static final long FLEET_HEAP_BYTES = 512 << 20;
  private static final long SERVER_SPARE_BYTES = 16 << 20;

  @Option(
      names = "--against",
      split = ",",
      paramLabel = "SYSTEM",
      converter = Contender.Converter.class,
      description =
          "memcached or valkey, which brings valkey-tracking, its client-side cache, along.")
  List<Contender> against = new ArrayList<>();

  @Option(
      names = "--quick",
      description = "For comparing two commits: four turns, one cold start and no floor.")
  boolean quick;

  @Option(
      names = "--blocking",
      description = "Call getAll from 48 threads, not getAllAsync from 4.")
  boolean blocking;

  @Option(
      names = "--rate",
      paramLabel = "QUERIES_PER_S",
      description = "Default: ${DEFAULT-VALUE}.")
  double rate = 4100;

  @Option(names = "--servers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int servers = 100;

  /** With three, a burst filled them, and memcached's p99 was 380 ms and not 12. */
  @Option(
      names = "--peer-loops",
      paramLabel = "N",
      description = "I/O threads in a peer's client. Default: ${DEFAULT-VALUE}.")
  int peerLoops = 5;

  /** With half as many, the client's room holds so many that too few keys travel. */
  @Option(
      names = "--objects",
      paramLabel = "N",
      description = "The real objects that stand for 300 million. Default: ${DEFAULT-VALUE}.")
  int objects = 600_000;

  @Option(
      names = "--values",
      paramLabel = "DIR",
      description =
          "Use the files in this folder as the values. Default: random bytes, 20 KB on average.")
  @Nullable Path values;

  @Option(
      names = "--copies",
      paramLabel = "KIND",
      description =
          "How Rangefence's client uses copies: none, revalidate, lease or both (the default).")
  Copies copies = Copies.BOTH;

  @Option(
      names = "--copy-mib",
      paramLabel = "N",
      description = "Room for copies. Default: the client's.")
  @Nullable Long copyMebibytes;

  @Option(
      names = "--heap-mib",
      paramLabel = "N",
      description = "The application's heap. Default: ${DEFAULT-VALUE}.")
  long heapMebibytes = 4096;

  @Option(names = "--turns", paramLabel = "N", description = "Default: 6.")
  @Nullable Integer givenTurns;

  @Option(
      names = "--turn",
      paramLabel = "TIME",
      description = "How long the steady phase of a turn lasts. Default: 3s.")
  Duration turn = Duration.ofSeconds(3);

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description =
          "Of Rangefence. The peers' servers compile nothing, so they get half. Default: 60s.")
  Duration warmUp = Duration.ofSeconds(60);

  @Option(names = "--cold-starts", paramLabel = "N", description = "Default: 2.")
  @Nullable Integer givenColdStarts;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Sets the keys and their sizes. Default: a new one.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Mixin Output output;
  @Mixin SystemOptions systemOptions = SystemOptions.withCores(SERVING_THREADS, CLIENT_CORES);
  @Spec CommandSpec command;

  private final RunOptions runOptions = new RunOptions();

  @Override
  public Integer call() throws IOException {
    int turns = requireNonNullElse(givenTurns, quick ? 4 : 6);
    int coldStarts = requireNonNullElse(givenColdStarts, quick ? 1 : 2);
    validate(turns, coldStarts);
    Dataset data = Dataset.of(traffic(Shape.APP_SERVER), new TrafficOptions());
    Cores cores = systemOptions.coresWithASpareForServers();
    cores.keepThisProcessAside();
    Map<String, List<RunResult>> results = new LinkedHashMap<>();
    try (Floor floor = floor();
        Stage stage = new Stage(cores, systemOptions, runOptions, progress())) {
      Map<Contender, AppServerRun> runs = prepare(stage, data, cores);
      for (int round = 0; round < turns; round++) {
        takeTurns(runs, floor, cores);
      }
      for (int round = 0; round < coldStarts; round++) {
        for (AppServerRun run : runs.values()) {
          run.startCold();
        }
      }
      for (Map.Entry<Contender, AppServerRun> run : runs.entrySet()) {
        results.put(run.getKey().toString(), List.of(run.getValue().run.sumOfTurns()));
      }
    }
    String title =
        "app-server: one client of %d servers, %sB of data, seed %d; %s; %d turns%s"
            .formatted(
                servers,
                number((double) data.bytes()),
                seed,
                cores,
                turns,
                systemOptions.describeTls());
    return output.print(command, title, results);
  }

  private void validate(int turns, int coldStarts) {
    require(servers >= 2 && servers <= MAX_SERVERS, "--servers must be 2 to " + MAX_SERVERS);
    require(
        objects >= LEAST_OBJECTS && objects <= 100_000_000,
        "--objects must be " + LEAST_OBJECTS + " to 100000000");
    require(peerLoops >= 1, "--peer-loops must be at least 1");
    require(rate >= 1, "a load must be at least 1 query a second");
    require(
        turns >= 1 && coldStarts >= 0, "--turns must be at least 1, and --cold-starts at least 0");
    require(turn.toMillis() >= 100 && !warmUp.isNegative(), "--turn must be at least 100ms");
    require(
        heapMebibytes >= 256
            && (copyMebibytes == null || (copyMebibytes >= 0 && copyMebibytes < heapMebibytes)),
        "--heap-mib must be at least 256, and more than --copy-mib");
    require(
        PEERS.containsAll(against), "--against takes memcached, valkey or valkey-tracking here");
    require(
        systemOptions.cacheShare == null
            && systemOptions.clientProcesses == null
            && systemOptions.storeUrl == null,
        "app-server does not take --cache-share, --client-processes or --store");
    require(
        systemOptions.settings.keySet().stream().noneMatch(name -> name.startsWith("cache.")),
        "app-server's cache servers share a process, and take no --set");
    require(
        !systemOptions.small && systemOptions.serverThreads == 1,
        "app-server does not take --small-servers or --server-threads");
    systemOptions.validate(Interface.PLAIN);
    contenders().forEach(BenchCommand::requireInstalled);
  }

  private Set<Contender> contenders() {
    Set<Contender> all = new LinkedHashSet<>(List.of(Contender.RANGEFENCE));
    all.addAll(against);
    if (all.contains(Contender.VALKEY)) {
      all.add(Contender.VALKEY_TRACKING);
    }
    return all;
  }

  private TrafficSpec traffic(Shape part) {
    return new TrafficSpec(Workload.ofFleet(part, objects), null, values, 1, Share.ALL, seed);
  }

  /** The floor always encrypts. The systems can be compared without it, so it may be missing. */
  private @Nullable Floor floor() throws IOException {
    try {
      return systemOptions.tls && !quick ? new Floor(systemOptions.openSsl.get()) : null;
    } catch (ClusterException e) {
      progress().println("the floor is left out: " + e.getMessage());
      return null;
    }
  }

  /**
   * Rangefence takes minutes to start and to load, in which the peers are made ready one by one.
   */
  private Map<Contender, AppServerRun> prepare(Stage stage, Dataset data, Cores cores)
      throws IOException {
    Map<Contender, AppServerRun> ready = new ConcurrentHashMap<>();
    List<Contender> all = List.copyOf(contenders());
    Together.forEach(
        List.of(all.subList(0, 1), all.subList(1, all.size())),
        some -> {
          for (Contender contender : some) {
            AppServerRun run = enter(stage, contender, data, cores);
            ready.put(contender, run);
            if (contender != Contender.RANGEFENCE) {
              run.warmUp(warmUp.dividedBy(2));
            }
          }
        });
    requireNonNull(ready.get(Contender.RANGEFENCE)).warmUp(warmUp);
    Map<Contender, AppServerRun> inOrder = new LinkedHashMap<>();
    all.forEach(contender -> inOrder.put(contender, requireNonNull(ready.get(contender))));
    return inOrder;
  }

  private AppServerRun enter(Stage stage, Contender contender, Dataset data, Cores cores)
      throws IOException {
    Deployment system = stage.keep(deploy(contender, data, cores));
    boolean ours = contender == Contender.RANGEFENCE;
    Endpoint endpoint = system.endpoint().asIfServers(servers);
    Path ledger = stage.ledger(system, traffic(Shape.APP_SERVER));
    Application busy =
        new Application(
            blocking ? Caller.BLOCKING : Caller.PLAIN,
            blocking ? BLOCKING_CALLERS : ASYNC_CALLERS,
            ours ? 0 : peerLoops,
            copies,
            copyMebibytes == null ? null : copyMebibytes << 20,
            heapMebibytes << 20,
            systemOptions.compression);
    Application writer =
        new Application(
            Caller.PLAIN,
            1,
            ours ? 0 : 1,
            Copies.NONE,
            0L,
            FLEET_HEAP_BYTES,
            systemOptions.compression);
    Setup own = new Setup(endpoint, traffic(Shape.APP_SERVER), Clients.all(1), ledger, busy, 0, 0);
    Setup others =
        new Setup(endpoint, traffic(Shape.REST_OF_FLEET), Clients.all(1), ledger, writer, 0, 0);
    Generators fleet =
        stage.keep(new Generators(List.of(others), cores.withClientsAside(), List.of()));
    AppServerRun.Starter starter =
        () -> new Generators(List.of(own), cores, systemOptions.jvmOptions(Role.CLIENT));
    Generators application = stage.keep(starter.start());
    Run run =
        new Run(
            contender,
            system,
            step -> application.runBeside(fleet, step),
            runOptions,
            seed,
            progress());
    AppServerRun entered = new AppServerRun(run, system, fleet, starter, rate);
    entered.load();
    cores.pinServingThreads(system.serverPids());
    return entered;
  }

  private Deployment deploy(Contender contender, Dataset data, Cores cores) throws IOException {
    if (contender != Contender.RANGEFENCE) {
      return systemOptions.start(contender, data, cores, copies, Interface.PLAIN);
    }
    ClusterSpec spec = systemOptions.clusterSpec(data, copies, Interface.PLAIN);
    return new ManyServers(
        spec,
        cores,
        servers,
        SERVER_SPARE_BYTES + 2 * data.bytes() / servers,
        systemOptions.movesPerMinute,
        systemOptions.logFolder);
  }

  /** The floor follows Rangefence, with the messages that Rangefence has just needed. */
  private void takeTurns(Map<Contender, AppServerRun> runs, @Nullable Floor floor, Cores cores)
      throws IOException {
    double seconds = turn.toMillis() / 1000.0;
    for (Map.Entry<Contender, AppServerRun> entry : runs.entrySet()) {
      Measurement steady = entry.getValue().takeTurn(seconds);
      if (floor != null && entry.getKey() == Contender.RANGEFENCE) {
        try {
          entry
              .getValue()
              .run
              .add(Phase.FLOOR, floor.imitate(steady.tally(), servers, rate, seconds / 2, cores));
        } catch (ClusterException e) {
          progress().println("the floor misses a turn: " + e.getMessage());
        }
      }
    }
  }

  private PrintWriter progress() {
    return command.commandLine().getErr();
  }
}
