package dev.rangefence.client.copies;

import org.jspecify.annotations.Nullable;

/**
 * Until when the read leases of one connection run. Each leased copy names its term, so one store
 * extends all of them and one store drops all of them (R1).
 *
 * <p>A term that has lapsed runs again once it is extended, since every recall comes before the
 * reply that does so (R4). It ends for good with its connection. The loop writes, and callers'
 * threads read.
 */
public final class LeaseTerm {
  /**
   * The count stops here, since more would earn no longer keepalive. Readers of a busy term then
   * write nothing to it.
   */
  private static final int MAX_USES = 24;

  /** Given by {@link LeaseTerms} with its first lease. */
  long number = LeaseTerms.NONE;

  /** Set once a copy under this term has been sublet, under the board's lock (U1). */
  volatile @Nullable Board board;

  long boardSerial;

  /** The deadline that the board has last shown. The loop's own. */
  long shownUntilMillis = Long.MIN_VALUE;

  private volatile long deadlineNanos;
  private volatile long deadlineMillis;
  private volatile boolean ended;

  /** Only decides on keepalives, so a lost update costs no more than a revalidation. */
  private int uses;

  public LeaseTerm(long deadlineNanos, long deadlineMillis) {
    this.deadlineNanos = deadlineNanos;
    this.deadlineMillis = deadlineMillis;
  }

  /**
   * Both clocks must agree, since a suspended machine stops the monotonic one. This assumes that
   * the clocks drift no more than the margin that the server took off the lease.
   */
  public boolean covers(long nowNanos, long nowMillis) {
    return nowNanos - deadlineNanos < 0 && nowMillis < deadlineMillis && !ended;
  }

  public void extend(long toNanos, long toMillis) {
    if (toNanos - deadlineNanos > 0) {
      deadlineMillis = toMillis;
      deadlineNanos = toNanos;
      Board shownOn = board;
      if (shownOn != null) {
        shownOn.extended(this);
      }
    }
  }

  public void end() {
    ended = true;
    Board shownOn = board;
    if (shownOn != null) {
      shownOn.endAll();
      board = null;
    }
  }

  long deadlineNanos() {
    return deadlineNanos;
  }

  long deadlineMillis() {
    return deadlineMillis;
  }

  boolean hasEnded() {
    return ended;
  }

  public long remainingNanos(long nowNanos) {
    return deadlineNanos - nowNanos;
  }

  void markUsed() {
    if (uses < MAX_USES) {
      uses++;
    }
  }

  void markUsed(int times) {
    uses = Math.min(MAX_USES, uses + times);
  }

  /** How often a copy was leased or read under this term since the last time of asking. */
  public int takeUses() {
    int were = uses;
    uses = 0;
    return were;
  }
}
