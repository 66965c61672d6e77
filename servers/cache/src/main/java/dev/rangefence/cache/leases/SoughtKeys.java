package dev.rangefence.cache.leases;

/**
 * Finds the keys that this server is asked for about 1,000 times a second (R5). When hundreds of
 * clients turn to one key, their owner knows within milliseconds. Each client would need four reads
 * to find out, and send them all here.
 *
 * <p>A slot has a key's hash, the period of its latest read, and a count that halves each period.
 * Any thread, with no synchronisation: a lost update only offers a lease a little later.
 */
public final class SoughtKeys {
  private static final int SLOTS = 1024;

  /** A period is about 17 ms. */
  private static final int PERIOD_SHIFT = 24;

  private static final int COUNT_BITS = 8;
  private static final int MAX_COUNT = (1 << COUNT_BITS) - 1;
  private static final int ENOUGH = 24;

  /** A lease on a key that keeps changing would only be recalled. */
  private static final long SETTLED_NANOS = 100_000_000;

  /** After a version that lasted less than this, the next must last so long to count as settled. */
  private static final long LASTING_NANOS = 500_000_000;

  private final long[] slots = new long[SLOTS];

  // Of each slot's sought key: the age at its latest read, and whether it is being rewritten.
  private final long[] lastAgesNanos = new long[SLOTS];
  private final boolean[] rewritten = new boolean[SLOTS];

  /** Takes the age of a sought key's answer, and says whether a lease is likely to pay. */
  public boolean hasSettled(int hash, long ageNanos) {
    int at = hash & (SLOTS - 1);
    // Threads differ a little in their ages of one version.
    if (ageNanos < lastAgesNanos[at] / 2) {
      rewritten[at] = lastAgesNanos[at] < LASTING_NANOS;
    }
    lastAgesNanos[at] = ageNanos;
    return ageNanos >= (rewritten[at] ? LASTING_NANOS : SETTLED_NANOS);
  }

  /** Counts a read, and says whether its key is sought. */
  public boolean count(int hash, long nowNanos) {
    int at = hash & (SLOTS - 1);
    long slot = slots[at];
    int period = (int) (nowNanos >> PERIOD_SHIFT) << COUNT_BITS;
    // Another thread may have read the clock later than this one.
    int periodsSince = Math.abs((period - ((int) slot & ~MAX_COUNT)) >> COUNT_BITS);
    int count = ((int) slot & MAX_COUNT) >> Math.min(COUNT_BITS, periodsSince);
    int occupant = count == 0 ? hash : (int) (slot >> Integer.SIZE);
    count = occupant == hash ? Math.min(MAX_COUNT, count + 1) : count - 1;
    slots[at] = (long) occupant << Integer.SIZE | Integer.toUnsignedLong(period | count);
    return occupant == hash && count >= ENOUGH;
  }
}
