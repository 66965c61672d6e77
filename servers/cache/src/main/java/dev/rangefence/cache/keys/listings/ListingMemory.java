package dev.rangefence.cache.keys.listings;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that all shards together may spend on {@link KnownKeys}. One shard may take all of it
 * while the others have no use for it, so that one large tag can be listed from memory. Any thread.
 */
public final class ListingMemory {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final List<Runnable> trimmers = new CopyOnWriteArrayList<>();

  public ListingMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Adds a shard, with a way to have it evict for as long as it {@link #owes}. */
  void addShard(Runnable trimSoon) {
    trimmers.add(trimSoon);
  }

  void charge(long bytes) {
    usedBytes.addAndGet(bytes);
  }

  /**
   * Whether a shard that holds {@code bytes} must evict. If the limit is passed, some shard must.
   */
  boolean owes(long bytes) {
    return usedBytes.get() > limitBytes && bytes > limitBytes / trimmers.size();
  }

  void reclaim() {
    if (usedBytes.get() > limitBytes) {
      trimmers.forEach(Runnable::run);
    }
  }
}
