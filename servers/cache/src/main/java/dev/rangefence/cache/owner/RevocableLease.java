package dev.rangefence.cache.owner;

/**
 * A view of a lease that can end before it does. A renewal proves nothing about a range that was
 * served as a fallback (M6), so a reader that found such a tenure unbroken, and was paused before
 * it asked the lease, must not see that renewal (C1).
 */
final class RevocableLease implements Lease {
  private final Lease lease;
  private volatile boolean revoked;

  RevocableLease(Lease lease) {
    this.lease = lease;
  }

  /** The lease is asked first, since a revocation comes before the renewal that it hides. */
  @Override
  public long nanosLeft() {
    long nanos = lease.nanosLeft();
    return revoked ? 0 : nanos;
  }

  void revoke() {
    revoked = true;
  }
}
