package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Loops;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Talks to a cluster's store as a cache server would, past every cache. */
final class DirectStore implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(20);

  private final Loops loops = new Loops("direct-store", 1);
  private final Loop loop = loops.next();
  private final Store.Opener opener;
  private final Store store;
  private volatile boolean closed;

  DirectStore(LocalCluster cluster, String name) {
    Identity identity = new Identity(cluster.name(), name, Role.CACHE);
    opener = BackingStore.opener(cluster, new NettyNetwork(identity, Security.none()));
    store = opener.open(loop);
  }

  <T> T call(Function<Store, CompletableFuture<T>> call) {
    return CompletableFuture.completedFuture(store).thenComposeAsync(call, loop).join();
  }

  /** Makes {@code call} again and again, one at a time, until this is closed. */
  void repeat(Function<Store, CompletableFuture<?>> call) {
    if (!closed) {
      loop.schedule(PAUSE, () -> call.apply(store).whenComplete((_, _) -> repeat(call)));
    }
  }

  @Override
  public void close() {
    closed = true;
    CompletableFuture.runAsync(store::close, loop).join();
    opener.close();
    loops.close();
  }
}
