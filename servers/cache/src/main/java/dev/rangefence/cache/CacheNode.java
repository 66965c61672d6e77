package dev.rangefence.cache;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.rangefence.cache.owner.OwnerAgent;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.core.time.Loop;
import dev.rangefence.node.Host;
import dev.rangefence.node.RunningNode;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.store.Store;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A {@link Cache} on real threads and sockets. */
public final class CacheNode implements RunningNode {
  private static final int CLOSE_SECONDS = 5;

  private final Cache cache;
  private final Store.Opener stores;

  private CacheNode(Cache cache, Store.Opener stores) {
    this.cache = cache;
    this.stores = stores;
  }

  /** Starts a cache server, which closes {@code stores} when it is closed itself. */
  public static CacheNode start(Host host, CacheSettings settings, Store.Opener stores) {
    // The lease has a thread of its own, so that no amount of traffic can make it lapse.
    Loop leaseLoop = host.newLoop("lease");
    Ownership ownership =
        new OwnerAgent(
            host.name(),
            host.address(),
            host.controllers(),
            host.network(),
            host.server(),
            leaseLoop,
            stores.open(leaseLoop));
    List<Loop> loops = host.newLoops("cache", settings.loops());
    Cache cache =
        Cache.start(
            settings, ownership, stores, loops, host.network(), host.server(), host.meters());
    host.addHealthCheck(
        "lease",
        () ->
            ownership.lease().isValid()
                ? Optional.empty()
                : Optional.of("no lease from the controllers"));
    host.advertiseCacheServers(
        () -> ownership.map().servers().stream().map(CacheServer::address).toList());
    return new CacheNode(cache, stores);
  }

  public Cache cache() {
    return cache;
  }

  @Override
  public CompletableFuture<?> drain() {
    return cache.leave();
  }

  @Override
  public void close() {
    cache.close().completeOnTimeout(null, CLOSE_SECONDS, SECONDS).join();
    stores.close();
  }
}
