package dev.rangefence.bench;

import static dev.rangefence.bench.BenchCommand.require;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.rangefence.bench.SystemOptions.Interface;
import dev.rangefence.bench.deploy.Contender;
import dev.rangefence.bench.deploy.Cores;
import dev.rangefence.bench.deploy.Deployment;
import dev.rangefence.bench.deploy.Floor;
import dev.rangefence.bench.deploy.ManyServers;
import dev.rangefence.bench.deploy.OwnCluster;
import dev.rangefence.bench.deploy.Peers;
import dev.rangefence.bench.load.Measurement;
import dev.rangefence.bench.report.Roofline;
import dev.rangefence.bench.report.Roofline.Turns;
import dev.rangefence.bench.workload.Share;
import dev.rangefence.bench.workload.TrafficSpec;
import dev.rangefence.bench.workload.Workload;
import dev.rangefence.client.ClientBuilder;
import dev.rangefence.client.Copies;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.core.link.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** One client of a large fleet, in turns with a bare program that sends the same messages. */
@Command(
    name = "roofline",
    description =
        "Times one busy client of many servers over TLS, in turns with Valkey and with a bare C"
            + " program, and prints the ratios to that floor.",
    sortOptions = false)
final class RooflineCommand implements Callable<Integer> {
  private static final String OURS = Contender.RANGEFENCE.toString();
  private static final String FLOOR = "floor";
  private static final int MAX_SERVERS = 1000;
  private static final double IDLE_RATE = 50;

  /** Writes in flight. The usual few for each client would take a lone one minutes to load. */
  private static final int LOADING_DEPTH = 256;

  private static final long LEAST_SERVER_BYTES = 16L << 20;

  @Option(
      names = "--one-server",
      description =
          "Time the other end: one real server, whose many clients keep no copies and read one key"
              + " a query.")
  boolean oneServer;

  @Option(
      names = "--tagged",
      description =
          "With --one-server: a query has 1 to 15 keys in one message, as under one tag. The floor"
              + " still sends each alone.")
  boolean tagged;

  @Option(
      names = "--servers",
      paramLabel = "N",
      description = "With --one-server, the clients. Default: ${DEFAULT-VALUE}.")
  int servers = 100;

  @Option(
      names = "--server-threads",
      paramLabel = "N",
      description = "Threads that serve, on three cores. Default: 3, or with --one-server 1.")
  @Nullable Integer givenThreads;

  @Option(
      names = "--ranges",
      paramLabel = "N",
      description = "In the whole fleet. Default: ${DEFAULT-VALUE}.")
  int ranges = Dataset.FLEETS_RANGES;

  @Option(
      names = "--objects",
      paramLabel = "N",
      description = "Objects of the workload catalog. Default: ${DEFAULT-VALUE}.")
  int objects = 100_000;

  @Option(
      names = "--rate",
      paramLabel = "QUERIES_PER_S",
      description =
          "Default: 4100, which is 33,000 keys a second, or with --one-server 10,000 keys a"
              + " second.")
  @Nullable Double givenRate;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "How long each system is timed at that rate. Default: 20s.")
  Duration duration = Duration.ofSeconds(20);

  @Option(names = "--turns", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int turns = 4;

  @Option(names = "--warm-up", paramLabel = "TIME", description = "Default: 40s.")
  Duration warmUp = Duration.ofSeconds(40);

  @Option(
      names = "--openssl",
      paramLabel = "DIR",
      description =
          "Where the floor finds include/ and lib/ of OpenSSL 3.5 or later. Default: the system's.")
  @Nullable Path openSsl;

  @Option(names = "--without-peers", description = "Leave Valkey out.")
  boolean withoutPeers;

  @Option(names = "--no-pin", description = "Let every process use every core.")
  boolean unpinned;

  @Option(names = "--json", description = "Print one JSON object instead of the table.")
  boolean json;

  @Spec CommandSpec command;

  private double rate;
  private int serverThreads;
  private final RunOptions runOptions = new RunOptions();
  private final SystemOptions systemOptions = new SystemOptions();

  @Override
  public Integer call() throws IOException {
    TrafficSpec traffic = configure();
    Dataset data =
        Dataset.of(traffic, new TrafficOptions())
            .withCopyBytes(oneServer ? 0 : ClientBuilder.DEFAULT_COPY_MEMORY_BYTES);
    Cores cores = systemOptions.cores(data);
    PrintWriter progress = command.commandLine().getErr();
    try (Floor floor = new Floor(openSsl, requireNonNull(traffic.workload()).maxKeysPerQuery());
        Stage stage =
            new Stage(traffic, data, cores, systemOptions, it -> deploy(it, data), progress)) {
      cores.keepThisProcessAside();
      Map<String, Run> runs = enterAll(stage);
      Map<String, Measurement> busy = takeTurns(runs, floor, cores, rate, turns);
      Map<String, Measurement> idle = takeTurns(runs, floor, cores, IDLE_RATE, 1);
      Map<String, Turns> all = new LinkedHashMap<>();
      busy.forEach((name, sum) -> all.put(name, new Turns(sum, requireNonNull(idle.get(name)))));
      Roofline report = new Roofline(requireNonNull(all.remove(FLOOR)), all);
      String title =
          "one %s of %d %s, %.0f queries/s, %,d objects; %s; %d s in %d turns"
              .formatted(
                  oneServer ? "server" : "client",
                  servers,
                  oneServer ? "clients" : "servers",
                  rate,
                  objects,
                  cores,
                  duration.toSeconds(),
                  turns);
      command.commandLine().getOut().println(json ? report.json(title) : report.text(title));
      return runs.values().stream().anyMatch(Run::brokePromises) ? 1 : 0;
    }
  }

  private TrafficSpec configure() {
    require(servers >= 2 && servers <= MAX_SERVERS, "--servers must be 2 to " + MAX_SERVERS);
    if (!withoutPeers) {
      BenchCommand.requireInstalled(Contender.VALKEY);
    }
    serverThreads = requireNonNullElse(givenThreads, oneServer ? 1 : 3);
    require(oneServer || !tagged, "--tagged goes with --one-server");
    require(serverThreads >= 1, "--server-threads must be at least 1");
    rate = requireNonNullElse(givenRate, oneServer ? 10_000.0 / (tagged ? 8 : 1) : 4100.0);
    runOptions.rate = rate;
    runOptions.duration = duration;
    runOptions.turns = turns;
    runOptions.warmUp = warmUp;
    runOptions.floodDepth = oneServer ? 1 + LOADING_DEPTH / servers : LOADING_DEPTH;
    runOptions.validate(false);
    systemOptions.unpinned = unpinned;
    systemOptions.ranges = oneServer ? Math.max(1, ranges / servers) : ranges;
    if (oneServer) {
      // One loop, as the floor has. A server pays for each client thread that it wakes.
      systemOptions.jvmOptions.add("client=-XX:ActiveProcessorCount=1");
    }
    systemOptions.serverCores = 3;
    systemOptions.clientCores = 3;
    systemOptions.validate();
    TrafficOptions traffic = new TrafficOptions();
    traffic.clients = 1;
    traffic.objects = objects;
    TrafficSpec catalog = traffic.resolve("catalog", Share.ALL, 1);
    long seed = ThreadLocalRandom.current().nextLong();
    return oneServer
        ? new TrafficSpec(
            Workload.ofOneServer(tagged, objects, servers), null, null, servers, Share.ALL, seed)
        : catalog.withSeed(seed);
  }

  private Deployment deploy(Contender contender, Dataset data) throws IOException {
    Cores cores = systemOptions.cores(data);
    if (contender != Contender.RANGEFENCE) {
      return Peers.valkey(cores.withServers(oneServer ? 1 : servers), contender.library, 0, true);
    }
    ClusterSpec spec = systemOptions.clusterSpec(data, Copies.BOTH, false);
    if (oneServer) {
      return new OwnCluster(
          spec.withTls()
              .withCount(Role.CACHE, 1)
              .withSetting(Role.CACHE, "threads", serverThreads)
              .withSetting(Role.CACHE, "memory", systemOptions.memoryBytes(data, 1)),
          cores,
          0,
          null);
    }
    return new ManyServers(
        spec,
        cores.withServers(serverThreads),
        servers,
        LEAST_SERVER_BYTES + 2 * data.bytes() / servers,
        systemOptions.movesPerMinute);
  }

  private Map<String, Run> enterAll(Stage stage) throws IOException {
    Map<String, Run> runs = new LinkedHashMap<>();
    runs.put(OURS, stage.enter(Contender.RANGEFENCE, Interface.CLIENT, Copies.BOTH, runOptions));
    if (!oneServer) {
      runs.put(
          OURS + "-plain",
          stage.enter(Contender.RANGEFENCE, Interface.PLAIN, Copies.BOTH, runOptions));
    }
    if (!withoutPeers) {
      List<Contender> peers = List.of(Contender.VALKEY, Contender.VALKEY_TRACKING);
      for (Contender peer : oneServer ? peers.subList(0, 1) : peers) {
        runs.put(peer.toString(), stage.enter(peer, Interface.CLIENT, Copies.BOTH, runOptions));
      }
    }
    for (Run run : runs.values()) {
      run.loadData();
      run.warmUpAndRest(rate);
    }
    return runs;
  }

  /** The floor follows the others in each round, with the messages that Rangefence has needed. */
  private Map<String, Measurement> takeTurns(
      Map<String, Run> runs, Floor floor, Cores cores, double load, int rounds) throws IOException {
    double seconds = duration.toMillis() / 1000.0 / turns;
    Map<String, Measurement> sums = new LinkedHashMap<>();
    for (int round = 0; round < rounds; round++) {
      for (Map.Entry<String, Run> run : runs.entrySet()) {
        sums.merge(run.getKey(), run.getValue().takeTurn(load, turns, false), Measurement::then);
      }
      Measurement ours = requireNonNull(sums.get(OURS));
      sums.merge(
          FLOOR, floor.imitate(ours.tally(), servers, load, seconds, cores), Measurement::then);
    }
    return sums;
  }
}
