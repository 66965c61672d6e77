package dev.rangefence.cache.leases;

import java.time.Duration;

/**
 * Says where a lease would cost more messages than it saves (R6). A recall and its acknowledgement
 * cost what one read does. So a client gets a key that keeps changing on lease only once it has
 * asked several times for the present version. If the key then changes before it is read again, the
 * recall has added a fifth to that client's messages, which is the worst case.
 *
 * <p>Any thread, with no synchronisation. Keys and counts share places in fixed tables, and a lost
 * update only grants a lease a little sooner or later.
 */
final class RewrittenKeys {
  /**
   * A key keeps changing for this long after the second of two writes that were no further apart.
   */
  private static final long LATELY_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int ASKS_BEFORE_LEASE = 4;
  private static final int KEY_SLOTS = 1 << 14;
  private static final int COUNT_SLOT_BITS = 16;
  private static final int COUNT_MASK = 7;
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private final int[] hashes = new int[KEY_SLOTS];
  private final long[] writtenNanos = new long[KEY_SLOTS];
  private final boolean[] rewritten = new boolean[KEY_SLOTS];

  /**
   * Some bits that stand for a holder, a key and a version, above the count of its asks. A table of
   * 256 KiB would have ZGC keep a page of 32 MiB: see journal/cache-memory.md.
   */
  private final char[] counts = new char[1 << COUNT_SLOT_BITS];

  void noteWrite(int hash, long nowNanos) {
    int at = hash & (KEY_SLOTS - 1);
    rewritten[at] = wasWrittenLately(hash, nowNanos);
    hashes[at] = hash;
    writtenNanos[at] = nowNanos;
  }

  /** Counts one holder's wish for a lease, and says whether it should be met. */
  boolean isWorthLeasing(int holderSalt, int hash, long version, long nowNanos) {
    if (!rewritten[hash & (KEY_SLOTS - 1)] || !wasWrittenLately(hash, nowNanos)) {
      return true;
    }
    long mixed = ((version * GOLDEN_RATIO + hash) * GOLDEN_RATIO + holderSalt) * GOLDEN_RATIO;
    int at = (int) (mixed >>> (Long.SIZE - COUNT_SLOT_BITS));
    int name = (char) (mixed >>> Integer.SIZE) & ~COUNT_MASK;
    int slot = counts[at];
    int asks = (slot & ~COUNT_MASK) == name ? slot & COUNT_MASK : 0;
    counts[at] = (char) (name | Math.min(ASKS_BEFORE_LEASE, asks + 1));
    return asks == ASKS_BEFORE_LEASE;
  }

  private boolean wasWrittenLately(int hash, long nowNanos) {
    int at = hash & (KEY_SLOTS - 1);
    return hashes[at] == hash && nowNanos - writtenNanos[at] < LATELY_NANOS;
  }
}
