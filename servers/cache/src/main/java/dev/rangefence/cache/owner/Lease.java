package dev.rangefence.cache.owner;

/**
 * A server's right to serve all its ranges (L1). Any thread may ask.
 *
 * <p>A lease that has lapsed becomes valid again if the controller renews it, or storage finds its
 * guards standing. Either proves that nobody else has served its ranges meanwhile (L4, L10). One
 * that the controller has ended never does. Where neither has spoken, the tenures are {@linkplain
 * Tenure#isSuspended suspended} first (L12).
 */
public interface Lease {
  /** The time until the lease lapses, by the less favourable clock. Not positive once it has. */
  long nanosLeft();

  /** Ask after the lookup, not before: the process may pause between the two (C1). */
  default boolean isValid() {
    return nanosLeft() > 0;
  }
}
