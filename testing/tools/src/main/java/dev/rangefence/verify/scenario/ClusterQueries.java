package dev.rangefence.verify.scenario;

import static java.util.Comparator.comparingInt;

import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Request;
import dev.rangefence.store.directory.StorageOverview;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** Questions about who does what in a run's cluster just now. */
public final class ClusterQueries {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private ClusterQueries() {}

  public static LocalNode controllerLeader(Run run) {
    Address leader = run.admin().status().join().leader();
    return run.cluster().nodes(Role.CONTROLLER).stream()
        .filter(node -> node.address().equals(leader))
        .findFirst()
        .orElseThrow();
  }

  /** The storage node that leads the most groups. */
  public static LocalNode storageLeader(Run run) {
    List<StorageOverview.Node> nodes = run.storage().overview().join().nodes();
    return run.cluster()
        .node(nodes.stream().max(comparingInt(StorageOverview.Node::leads)).orElseThrow().name());
  }

  /** The cache node that owns the most ranges. */
  public static LocalNode largestOwner(Run run) {
    ClusterStatus status = run.admin().status().join();
    return run.cluster().nodes(Role.CACHE).stream()
        .max(comparingInt(node -> rangesOf(node, status)))
        .orElseThrow();
  }

  public static int rangesOf(LocalNode node, ClusterStatus status) {
    return status.servers().stream()
        .filter(server -> server.name().equals(node.name()))
        .mapToInt(ClusterStatus.Server::ranges)
        .sum();
  }

  static void awaitServer(Run run, String name) {
    run.await(
        name + " has joined",
        () ->
            run.admin().status().join().servers().stream()
                .anyMatch(server -> server.name().equals(name)));
  }

  /** Tests keys against the map as it is now. */
  public static Predicate<Key> ownedBy(Run run, String server) {
    List<RangeInfo> own =
        run.admin().ranges().join().stream().filter(range -> server.equals(range.owner())).toList();
    if (own.isEmpty()) {
      throw new ClusterException(server + " owns no range");
    }
    return key -> own.stream().anyMatch(range -> range.interval().contains(key.position()));
  }

  /** Whether every replica of every storage group is a healthy voter. */
  public static boolean storageIsWhole(Run run) {
    if (!run.hasStorageNodes()) {
      return true;
    }
    StorageOverview overview = run.storage().overview().join();
    return overview.ready() && overview.groups().stream().allMatch(StorageOverview.Group::whole);
  }

  /** The sum of a count over the cache nodes that are running. */
  public static long total(Run run, Count count) {
    return sum(cacheStats(run), count);
  }

  /** A count of each cache node that is running. */
  static List<Long> each(Run run, Count count) {
    return cacheStats(run).stream().map(node -> node.count(count)).toList();
  }

  /** How many entries the cache nodes that are running hold. */
  static long entries(Run run) {
    return cacheStats(run).stream().mapToLong(CacheStats::entries).sum();
  }

  private static long sum(List<CacheStats> stats, Count count) {
    return stats.stream().mapToLong(node -> node.count(count)).sum();
  }

  private static List<CacheStats> cacheStats(Run run) {
    ClusterAccess access = run.cluster().access();
    try (Caller<CacheMessage> caller =
        new Caller<>(access.network(), CacheMessage.PROTOCOL, access.loop())) {
      return run.cluster().nodes(Role.CACHE).stream()
          .filter(LocalNode::isRunning)
          .map(node -> caller.call(node.listenAddress(), new Request.Stats(), TIMEOUT).join())
          .map(CacheStats.class::cast)
          .toList();
    }
  }

  /** The share of the reads at cache nodes that were hits while {@code period} ran. */
  public static double hitShare(Run run, Runnable period) {
    // Both counts come from the same replies, or a slow reply would pass for a run of misses.
    List<CacheStats> before = cacheStats(run);
    period.run();
    List<CacheStats> after = cacheStats(run);
    long reads = sum(after, Count.READS) - sum(before, Count.READS);
    long hits = sum(after, Count.HITS) - sum(before, Count.HITS);
    return (double) hits / Math.max(1, reads);
  }
}
