package dev.rangefence.cache;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.rangefence.cache.owner.OwnerAgent;
import dev.rangefence.cache.stats.FailedWrites;
import dev.rangefence.cache.warmup.Rehearsal;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Waits;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.time.Loop;
import dev.rangefence.node.Host;
import dev.rangefence.node.RunningNode;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.store.ExternalStorage;
import dev.rangefence.store.FrontedStore;
import dev.rangefence.store.Store;
import dev.rangefence.store.backup.BackupMessage;
import dev.rangefence.store.history.RestorableStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A {@link Cache} on real threads and sockets. */
public final class CacheNode implements RunningNode {
  private static final int CLOSE_SECONDS = 5;
  private static final Duration HEAP_REVIEW = Duration.ofSeconds(1);

  private final Host host;
  private final CacheSettings settings;
  private final @Nullable FrontedStore fronted;
  private final Loop leaseLoop;
  private final List<Loop> loops;
  private final ClusterMember member;
  private final Store.Opener stores;

  private CacheNode(
      Host host, CacheSettings settings, Store.Opener stores, @Nullable FrontedStore fronted) {
    this.fronted = fronted;
    this.host = host;
    this.settings = settings;
    this.stores = stores;
    // The lease has a thread of its own, so that no amount of traffic can make it lapse.
    this.leaseLoop = host.newLoop("lease");
    this.loops = host.newLoops("cache", settings.loops());
    this.member =
        new ClusterMember(
            host.network(), leaseLoop, host.controllers(), this::startLife, this::onJoin);
  }

  /** Starts a cache server, which closes {@code stores} when it is closed itself. */
  public static CacheNode start(Host host, CacheSettings settings, Store.Opener stores) {
    return start(host, settings, stores, null);
  }

  /** The same for a server that may front a database. */
  public static CacheNode start(
      Host host, CacheSettings settings, Store.Opener stores, @Nullable FrontedStore fronted) {
    Compression.load(); // Before the node is ready, so that no request waits for it.
    CacheNode node = new CacheNode(host, settings, stores, fronted);
    host.addHealthNote("front", () -> node.cache().frontProblem());
    host.addHealthCheck("lease", node.member::trouble);
    host.addHealthNote("storage", () -> node.member.life().agent().storageTrouble());
    host.addHealthNote("witness", () -> node.stores.witnessTrouble());
    if (node.stores instanceof ExternalStorage database) {
      host.addHealthCheck("connections", database::trouble);
      Loop loop = host.newLoop("exports");
      var views = database.views(loop);
      host.server()
          .answer(
              BackupMessage.PROTOCOL,
              loop,
              (caller, request) -> BackupMessage.ifAllowed(host.name(), caller, request, views));
    }
    FailedWrites failed = new FailedWrites(count -> node.cache().count(count));
    node.leaseLoop.execute(() -> node.leaseLoop.every(FailedWrites.SAMPLE_PAUSE, failed::sample));
    host.addHealthNote("writes", failed::problem);
    host.advertiseCacheServers(() ->
        node.member.life().agent().map().servers().stream().map(CacheServer::address).toList());
    return node;
  }

  private ClusterMember.Life startLife() {
    Store store = stores.open(leaseLoop);
    if (store instanceof RestorableStore database) {
      host.addHealthCheck("database", () -> database.gate().problem());
    }
    OwnerAgent agent =
        new OwnerAgent(
            host.name(),
            host.address(),
            host.zone(),
            host.controllers(),
            host.network(),
            host.server(),
            leaseLoop,
            store);
    agent.warmUpWith(this::warmUp);
    return new ClusterMember.Life(
        agent,
        Cache.start(
            settings, agent, stores, fronted, loops, host.network(), host.server(), host.meters()));
  }

  private CompletableFuture<Void> warmUp() {
    cache().shards().openLinksToStorage();
    return Rehearsal.start(
        host.network(), host.server(), host.address(), leaseLoop, loops.getFirst());
  }

  private void onJoin(ClusterId cluster) {
    if (stores instanceof ExternalStorage database) {
      database.belongTo(cluster);
    }
  }

  /** Tells {@code listener} how large the heap should be, whenever the tables have changed that. */
  public void watchHeapNeed(LongConsumer listener) {
    long[] told = {settings.heapBytes(0)};
    leaseLoop.execute(() ->
        leaseLoop.every(
            HEAP_REVIEW,
            () -> {
              long needed =
                  settings.heapBytes(
                      cache().shared().entries().heapBytes()
                          + cache().shared().ownership().heapBytes());
              if (Math.abs(needed - told[0]) > told[0] / 16) {
                told[0] = needed;
                listener.accept(needed);
              }
            }));
  }

  public Cache cache() {
    return member.life().cache();
  }

  @Override
  public CompletableFuture<?> drain() {
    return cache().leave();
  }

  @Override
  public long drainProgress() {
    return cache().pagesHandedOver();
  }

  @Override
  public void close() {
    CompletableFuture<Void> closed = member.close();
    if (Waits.await(closed, SECONDS.toNanos(CLOSE_SECONDS), leaseLoop.clock())) {
      closed.join();
    }
    stores.close();
    if (fronted != null) {
      fronted.close();
    }
  }
}
