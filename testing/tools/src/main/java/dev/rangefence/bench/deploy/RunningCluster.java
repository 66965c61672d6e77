package dev.rangefence.bench.deploy;

import dev.rangefence.bench.driver.Endpoint;
import dev.rangefence.bench.driver.Library;
import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Latencies;
import dev.rangefence.cluster.Churner;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Caller;
import dev.rangefence.node.security.TlsFolder;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A Rangefence cluster as it can be seen from anywhere: its moves, and its cache servers' counts.
 */
public final class RunningCluster implements Deployment {
  private static final Duration STATS_TIMEOUT = Duration.ofSeconds(2);
  private static final Map<Count, CacheStats.Count> COUNTED =
      Map.of(
          Count.CACHE_READS, CacheStats.Count.READS,
          Count.CACHE_HITS, CacheStats.Count.HITS,
          Count.STORAGE_READS, CacheStats.Count.STORAGE_READS);

  private final ClusterAccess access;
  private final @Nullable TlsFolder credentials;
  private final boolean leading;
  private final int movesPerMinute;
  private final List<Address> caches;
  private final Caller<CacheMessage> caller;
  private final Map<Address, CacheStats> latestStats = new ConcurrentHashMap<>();
  private final Queue<Long> moveNanos = new ConcurrentLinkedQueue<>();
  private @Nullable Churner churner;

  /**
   * @param leading whether this generator is the one that moves ranges and counts for the cluster
   */
  public RunningCluster(
      ClusterAccess access, @Nullable TlsFolder credentials, boolean leading, int movesPerMinute) {
    this.credentials = credentials;
    this.access = access;
    this.leading = leading;
    this.movesPerMinute = movesPerMinute;
    caches =
        access.admin().status().join().servers().stream()
            .map(ClusterStatus.Server::address)
            .toList();
    caller = new Caller<>(access.network(), CacheMessage.PROTOCOL, access.loop());
  }

  @Override
  public Endpoint endpoint() {
    return new Endpoint(
        Library.RANGEFENCE, caches, credentials == null ? null : credentials.path());
  }

  /** A server that does not answer, because it was killed, counts as it last did. */
  @Override
  public Map<Count, Long> totals() {
    Map<Count, Long> totals = new HashMap<>();
    if (leading) {
      caches.stream().map(this::refreshStats).toList().forEach(CompletableFuture::join);
      for (CacheStats stats : latestStats.values()) {
        COUNTED.forEach((ours, theirs) -> totals.merge(ours, stats.count(theirs), Long::sum));
      }
    }
    return totals;
  }

  private CompletableFuture<?> refreshStats(Address server) {
    return caller
        .call(server, new Request.Stats(), STATS_TIMEOUT)
        .handle((reply, _) ->
            reply instanceof CacheStats stats ? latestStats.put(server, stats) : null);
  }

  @Override
  public long peakResidentBytes() {
    return 0;
  }

  @Override
  public void startMoves() {
    if (leading && movesPerMinute > 0 && churner == null) {
      churner =
          Churner.start(
              access, movesPerMinute, ThreadLocalRandom.current().nextLong(), moveNanos::add);
    }
  }

  void spare(String server) {
    if (churner != null) {
      churner.spare(server);
    }
  }

  @Override
  public void stopMoves() {
    if (churner != null) {
      churner.close();
      churner = null;
    }
  }

  @Override
  public void takeMoves(Latencies moves) {
    for (Long nanos = moveNanos.poll(); nanos != null; nanos = moveNanos.poll()) {
      moves.record(nanos);
    }
  }

  @Override
  public void close() {
    stopMoves();
    caller.close();
    access.close();
  }
}
