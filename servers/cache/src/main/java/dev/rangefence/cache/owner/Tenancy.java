package dev.rangefence.cache.owner;

import org.jspecify.annotations.Nullable;

/** The server's tenures, as one loop's keys see them. On that loop only. */
public final class Tenancy {
  private final Ownership ownership;
  private boolean closed;

  public Tenancy(Ownership ownership) {
    this.ownership = ownership;
  }

  public @Nullable Tenure unbrokenTenureAt(long position) {
    Tenure tenure = ownership.tenureAt(position);
    return tenure != null && isUnbroken(tenure, position) ? tenure : null;
  }

  public boolean isUnbroken(Tenure tenure, long position) {
    return !closed && tenure.isUnbroken(position);
  }

  /** The check of C1. Ask after the answer is in hand. */
  public boolean mayAnswer(Tenure tenure, long position) {
    return isUnbroken(tenure, position) && tenure.isLeasedAt(position);
  }

  /** Whether the cluster is known to have been opened to applications (I9). */
  public boolean isPastLoading() {
    return ownership.openness() == Openness.OPEN;
  }

  /** After this, no tenure counts as unbroken here, so the loop's entries are left alone. */
  public void close() {
    closed = true;
  }

  public boolean isClosed() {
    return closed;
  }
}
