package dev.rangefence.client;

import org.jspecify.annotations.Nullable;

/** The copies of a {@link CopyTable} that compete for the same room, and what it takes to join. */
final class Tier {
  private static final float MIN_READS_STEP = 0.05f;
  static final float MAX_MIN_READS = 4;

  /**
   * The reads that a key needs to get in keep falling by this factor. A few keys are then always
   * admitted, and show whether copies have begun to pay again.
   */
  private static final float MIN_READS_DECAY = 0.99f;

  int size;
  long usedBytes;

  /** Where the least worth keeping of the copies sampled since the last eviction was. */
  @Nullable CopyShard weakestShard;

  int weakestSlot;

  /** What the weakest was last worth, in reads. Readers on any thread look at it. */
  volatile float bar;

  /** The earlier reads that a key needs. It rises while copies leave that have not paid. */
  float minReads;

  void decayMinReads() {
    minReads *= MIN_READS_DECAY;
  }

  /**
   * Takes how far a copy that leaves fell short of repaying its cost, or with a minus, passed it.
   */
  void countEviction(float loss) {
    minReads = Math.max(0, Math.min(MAX_MIN_READS, minReads + MIN_READS_STEP * loss));
  }

  void onSlotsShifted(CopyShard shard) {
    if (shard.equals(weakestShard)) {
      weakestShard = null;
    }
  }

  void clear() {
    size = 0;
    usedBytes = 0;
    weakestShard = null;
  }
}
