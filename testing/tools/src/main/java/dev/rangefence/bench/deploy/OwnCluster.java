package dev.rangefence.bench.deploy;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import dev.rangefence.bench.driver.Endpoint;
import dev.rangefence.bench.driver.Library;
import dev.rangefence.bench.driver.LinkedServers;
import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Latencies;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.Keyring;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.core.Interval;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.security.TlsFolder;
import dev.rangefence.postgres.PostgresAdmin;
import dev.rangefence.store.directory.StorageOverview;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A Rangefence cluster on this machine, started for one run, whose processes can be measured. */
public final class OwnCluster implements Deployment {
  private static final Map<Role, Count> CPU_COUNTS =
      Map.of(
          Role.GATEWAY, Count.CLIENT_CPU_NANOS,
          Role.CACHE, Count.CACHE_CPU_NANOS,
          Role.STORAGE, Count.STORAGE_CPU_NANOS,
          Role.CONTROLLER, Count.CONTROLLER_CPU_NANOS);

  private final LocalCluster cluster;
  private final RunningCluster running;
  private final @Nullable Path logFolder;
  private @Nullable LocalNode struck;

  /** If {@code spec} has no cache server, the clients embed some. */
  public OwnCluster(ClusterSpec spec, Cores cores, int movesPerMinute, @Nullable Path logFolder) {
    this.logFolder = logFolder;
    cluster =
        LocalCluster.temporary(
            spec.withCommandPrefix(Role.GATEWAY, Cores.pinTo(cores.clientsAndServers()))
                .withCommandPrefix(
                    Role.CACHE,
                    Stream.concat(
                            Cores.pinTo(cores.servers()).stream(),
                            spec.of(Role.CACHE).commandPrefix().stream())
                        .toList())
                .withCommandPrefix(Role.STORAGE, Cores.pinTo(cores.others()))
                .withCommandPrefix(Role.CONTROLLER, Cores.pinTo(cores.others())));
    TlsFolder credentials = spec.tls() ? cluster.keyring().ofUser(Keyring.ADMIN) : null;
    running = new RunningCluster(cluster.access(), credentials, true, movesPerMinute);
  }

  /** Whether its cache servers run inside the generator. */
  public boolean isLinked() {
    return cluster.nodes(Role.CACHE).isEmpty();
  }

  @Override
  public Endpoint endpoint() {
    if (isLinked()) {
      return new Endpoint(Library.LINKED, cluster.addresses(Role.CONTROLLER), null);
    }
    return running.endpoint();
  }

  public Endpoint gateways() {
    return new Endpoint(Library.GATEWAY, cluster.addresses(Role.GATEWAY), null);
  }

  @Override
  public Map<Count, Long> totals() {
    Map<Count, Long> totals = new HashMap<>(running.totals());
    totals.putAll(cpuOf(cluster));
    return totals;
  }

  static Map<Count, Long> cpuOf(LocalCluster cluster) {
    Map<Count, Long> totals = new HashMap<>();
    CPU_COUNTS.forEach((role, count) -> totals.put(count, Usage.cpuNanos(pids(cluster, role))));
    return totals;
  }

  @Override
  public long peakResidentBytes() {
    return Usage.peakResidentBytes(pids(cluster, Role.CACHE));
  }

  private static List<Long> pids(LocalCluster cluster, Role role) {
    return cluster.nodes(role).stream().flatMap(node -> node.pid().stream().boxed()).toList();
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

  /** Returns the ranges of the server that faults strike. Moves leave it alone from now on. */
  public List<Interval> chooseVictim() {
    String name = isLinked() ? LinkedServers.VICTIM : victim().name();
    running.spare(name);
    return cluster.admin().ranges().join().stream()
        .filter(range -> name.equals(range.owner()))
        .map(RangeInfo::interval)
        .toList();
  }

  /** Blocks for up to {@code time}. */
  public void strike(Fault fault, Duration time) {
    struck = fault.role() == Role.STORAGE ? busiestStorageLeader() : victim();
    fault.strike(cluster, struck, time);
  }

  public void repair(Fault fault) {
    fault.repair(cluster, requireNonNull(struck));
  }

  private LocalNode busiestStorageLeader() {
    List<StorageOverview.Node> nodes = cluster.access().storage().overview().join().nodes();
    return cluster.node(Collections.max(nodes, comparingInt(StorageOverview.Node::leads)).name());
  }

  private LocalNode victim() {
    return cluster.nodes(Role.CACHE).getLast();
  }

  @Override
  public void close() {
    try (cluster) {
      running.stopMoves();
      if (logFolder != null) {
        cluster.saveLogs(logFolder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      String database = cluster.spec().storeUrl();
      if (database != null) {
        new PostgresAdmin(database, null).dropSchemaOf(cluster.name());
      }
    }
  }
}
