package dev.rangefence.cache;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.rangefence.cache.owner.OwnerAgent;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.core.time.Loop;
import dev.rangefence.node.Host;
import dev.rangefence.node.RunningNode;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.store.Store;
import dev.rangefence.store.history.RestorableStore;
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
    Store leaseStore = stores.open(leaseLoop);
    Ownership ownership =
        new OwnerAgent(
            host.name(),
            host.address(),
            host.controllers(),
            host.network(),
            host.server(),
            leaseLoop,
            leaseStore);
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
    if (leaseStore instanceof RestorableStore database) {
      host.addHealthCheck("database", () -> database.gate().problem());
    }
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
