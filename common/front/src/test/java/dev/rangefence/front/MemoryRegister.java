package dev.rangefence.front;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.FrontedStore;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.Stored;
import java.util.concurrent.CompletableFuture;

/** A cluster's key that names its fronted database. */
final class MemoryRegister implements FrontedStore.Register {
  private final ClusterId cluster;
  private Stored stored = Stored.ABSENT;
  private boolean reachable = true;

  MemoryRegister(ClusterId cluster) {
    this.cluster = cluster;
  }

  synchronized void setReachable(boolean reachable) {
    this.reachable = reachable;
  }

  @Override
  public ClusterId cluster() {
    return cluster;
  }

  @Override
  public synchronized CompletableFuture<Stored> read() {
    return reachable
        ? CompletableFuture.completedFuture(stored)
        : CompletableFuture.failedFuture(StoreUnavailable.unreachable("cut off"));
  }

  @Override
  public synchronized CompletableFuture<?> replace(Version version, Bytes value) {
    if (reachable && stored.version().equals(version)) {
      stored = new Stored(new Version(version.value() + 1), value);
    }
    return read();
  }
}
