package dev.rangefence.cache.owner;

import dev.rangefence.core.Interval;

/**
 * One server's unbroken ownership of some positions. Any thread may ask.
 *
 * <p>A tenure begins with a grant, and from then on only loses positions. Splits, merges and fresh
 * tokens leave it as it is, and a position that comes back belongs to a new tenure. So an entry
 * that remembers its tenure can never be revived.
 */
public interface Tenure {
  /** A position only ever moves down this list. */
  enum Phase {
    /** Granted, but the former owner may still write. */
    FENCING,
    /** The guard is in. */
    SERVING,
    /** About to move. Hits go on, but there are no new read leases and no new writes. */
    RELEASING,
    /** Given up, or never part of this tenure. */
    ENDED
  }

  /** Some positions, and the id of their tenure. */
  record Run(Interval interval, long id) {}

  /** Positive, and unique within one {@link Ownership}. */
  long id();

  /** A write that was routed by a map with a lower epoch must be refused (C8). */
  long firstEpoch();

  /** The one lease that this tenure lives under. */
  Lease lease();

  Phase phaseAt(long position);

  /** Whether the lease counts as lapsed at {@code position}, though it may be valid (L12). */
  default boolean isSuspended(long position) {
    return false;
  }

  /** The lease is asked first, since a suspension comes before the extension that it limits. */
  default boolean isLeasedAt(long position) {
    return lease().isValid() && !isSuspended(position);
  }

  /**
   * A time by which the guard was in, at every position that was seen to be {@linkplain #isUnbroken
   * unbroken} before this call. Nobody else has written there since.
   */
  long guardedSinceNanos();

  /**
   * Whether the guard went in and the position has not been given up since. Together with {@link
   * #isLeasedAt}, asked in either order, this is the check of C1.
   */
  default boolean isUnbroken(long position) {
    Phase phase = phaseAt(position);
    return phase == Phase.SERVING || phase == Phase.RELEASING;
  }
}
