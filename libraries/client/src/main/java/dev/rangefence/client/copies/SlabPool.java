package dev.rangefence.client.copies;

import org.jspecify.annotations.Nullable;

/** Gives the clients of one heap the same {@link Slabs}, for as long as any is open. Any thread. */
public final class SlabPool {
  /** G1 divides a heap into at most so many regions, of a size between these bounds. */
  private static final int REGIONS = 2048;

  private static final int MIN_SLAB_BYTES = 1 << 20;
  private static final int MAX_SLAB_BYTES = 32 << 20;

  private final long heapBytes;
  private @Nullable Slabs slabs;
  private int users;

  public SlabPool(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  synchronized Slabs join() {
    if (slabs == null || slabs.areLost()) {
      // G1 never moves an array that fills a region. Others move it until it has grown old.
      long wanted = Math.max(MIN_SLAB_BYTES, Math.min(MAX_SLAB_BYTES, heapBytes / REGIONS));
      slabs = new Slabs(Integer.highestOneBit(2 * (int) wanted - 1), heapBytes);
    }
    users++;
    return slabs;
  }

  synchronized void leave() {
    if (--users == 0) {
      giveBack();
    }
  }

  /** Leaves the slabs to the collector. Each table finds that out, and drops its copies. */
  synchronized void giveBack() {
    if (slabs != null) {
      slabs.lose();
      slabs = null;
    }
  }
}
