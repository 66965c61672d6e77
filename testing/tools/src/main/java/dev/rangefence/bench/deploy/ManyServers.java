package dev.rangefence.bench.deploy;

import dev.rangefence.bench.driver.Endpoint;
import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Latencies;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.JavaCommand;
import dev.rangefence.cluster.Keyring;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Loops;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.store.replicated.ReplicatedStore;
import dev.rangefence.tools.BundledServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster whose cache servers share one process and its threads, so that a client can have as
 * many links as in a large fleet. Each server has tables of its own, which are colder than one
 * server's would be, so their CPU time is overstated.
 */
public final class ManyServers implements Deployment {
  private static final String LOG = "servers.log";
  private static final Duration START_LIMIT = Duration.ofMinutes(5);

  private final LocalCluster cluster;
  private final ReservedPorts ports;
  private final Process bundle;
  private final RunningCluster running;
  private final @Nullable Path logFolder;

  /** Starts {@code servers} on as many threads as there are server cores. */
  public ManyServers(
      ClusterSpec spec,
      Cores cores,
      int servers,
      long bytesEach,
      int movesPerMinute,
      @Nullable Path logFolder)
      throws IOException {
    this.logFolder = logFolder;
    cluster =
        LocalCluster.temporary(
            spec.withCount(Role.CACHE, 0)
                .withSetting(Role.CONTROLLER, "sharder", false)
                .withSetting(Role.CONTROLLER, "initial-servers", servers)
                .withCommandPrefix(Role.STORAGE, Cores.pinTo(cores.others()))
                .withCommandPrefix(Role.CONTROLLER, Cores.pinTo(cores.others())));
    ports = ReservedPorts.any(servers);
    ProcessBuilder builder =
        JavaCommand.of(
            Role.CACHE.label(),
            Stream.concat(
                    spec.of(Role.CACHE).jvmOptions().stream(),
                    Stream.of(
                        ManyServers.class.getName(),
                        cluster.folder().toString(),
                        "" + servers,
                        "" + ports.port(0),
                        "" + bytesEach,
                        "" + cores.serverCount()))
                .toList());
    builder.command().addAll(0, Cores.pinTo(cores.servers()));
    Path log = cluster.folder().resolve(LOG);
    bundle = builder.redirectErrorStream(true).redirectOutput(Redirect.to(log.toFile())).start();
    if (!Waiting.until(START_LIMIT, () -> !bundle.isAlive() || haveSettled(servers))
        || !bundle.isAlive()) {
      String said = Files.readString(log);
      stopProcesses();
      throw new ClusterException("the cache servers did not take their ranges:\n" + said);
    }
    running =
        new RunningCluster(
            cluster.access(),
            spec.tls() ? cluster.keyring().ofUser(Keyring.ADMIN) : null,
            true,
            movesPerMinute);
  }

  /**
   * The sharder is off, or it would spend minutes on evening out servers that share their cores.
   */
  private boolean haveSettled(int servers) {
    return cluster
        .admin()
        .status()
        .thenApply((ClusterStatus status) ->
            status.servers().size() == servers
                && status.ranges() > 0
                && status.unsettledRanges() <= status.movingRanges())
        .exceptionally(_ -> false)
        .join();
  }

  /** The servers' process. It ends when its input does. */
  static void main(String[] arguments) {
    LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]));
    int firstPort = Integer.parseInt(arguments[2]);
    long bytesEach = Long.parseLong(arguments[3]);
    Loops leaseLoops = new Loops("lease", 2);
    Loops cacheLoops = new Loops("cache", Integer.parseInt(arguments[4]));
    for (int i = 0; i < Integer.parseInt(arguments[1]); i++) {
      BundledServer.start(
          cluster,
          "cache-" + (i + 1),
          firstPort + i,
          bytesEach,
          network -> ReplicatedStore.opener(network, cluster.addresses(Role.CONTROLLER)),
          leaseLoops,
          cacheLoops);
    }
    IO.readln();
    System.exit(0);
  }

  @Override
  public Endpoint endpoint() {
    return running.endpoint();
  }

  /** It does not ask the servers for their counts: a hundred new links would cost them too much. */
  @Override
  public Map<Count, Long> totals() {
    Map<Count, Long> totals = OwnCluster.cpuOf(cluster);
    totals.put(Count.CACHE_CPU_NANOS, Usage.cpuNanos(serverPids()));
    return totals;
  }

  @Override
  public List<Long> serverPids() {
    return List.of(bundle.pid());
  }

  @Override
  public long peakResidentBytes() {
    return Usage.peakResidentBytes(serverPids());
  }

  @Override
  public void startMoves() {
    running.startMoves();
  }

  @Override
  public void stopMoves() {
    running.stopMoves();
  }

  @Override
  public void takeMoves(Latencies moves) {
    running.takeMoves(moves);
  }

  @Override
  public void close() {
    try {
      running.stopMoves();
      if (logFolder != null) {
        cluster.saveLogs(logFolder);
        Files.copy(
            cluster.folder().resolve(LOG),
            logFolder.resolve(LOG),
            StandardCopyOption.REPLACE_EXISTING);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      stopProcesses();
    }
  }

  private void stopProcesses() {
    bundle.destroyForcibly().onExit().join();
    ports.close();
    cluster.close();
  }
}
