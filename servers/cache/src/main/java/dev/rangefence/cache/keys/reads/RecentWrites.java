package dev.rangefence.cache.keys.reads;

import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.time.Clock;
import java.util.Arrays;

/**
 * When one shard's last write to each key ended, or a later time: keys share places in a fixed
 * table. It gives an age to what is read from storage. Counted from the read instead, every miss
 * would be too young for its snapshot, and cost a second round (S2). On the shard's loop.
 */
public final class RecentWrites {
  /** At 1,000 writes a second, one key in 3,000 seems to have been written in the last 5 ms. */
  private static final int PLACES = 1 << 14;

  private final Clock clock;
  private final long[] endedNanos = new long[PLACES];

  public RecentWrites(Clock clock) {
    this.clock = clock;
    Arrays.fill(endedNanos, clock.nanos());
  }

  /** No attempt at a write to the key with this hash can land any longer, whatever its outcome. */
  public void ended(int hash) {
    endedNanos[hash & (PLACES - 1)] = clock.nanos();
  }

  /** Since when a key that is not marked has been as it is, given its unbroken tenure. */
  public long unchangedSinceNanos(int hash, Tenure tenure) {
    long writtenNanos = endedNanos[hash & (PLACES - 1)];
    long guardedNanos = tenure.guardedSinceNanos();
    return writtenNanos - guardedNanos > 0 ? writtenNanos : guardedNanos;
  }
}
