package dev.rangefence.client.copies;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * The terms of the few copies that a warranty leases (R9). Nothing extends them. Only the newest
 * are kept, so that {@link LeaseTerms} can forget the others. On the loop.
 */
public final class FixedTerms {
  private static final int MAX_TERMS = 32;

  private final Queue<LeaseTerm> terms = new ArrayDeque<>(MAX_TERMS + 1);

  /** Takes both clocks as they were when the request left. */
  public LeaseTerm start(long sentNanos, long sentMillis, long warrantyNanos) {
    if (terms.size() == MAX_TERMS) {
      terms.remove().end();
    }
    LeaseTerm term =
        new LeaseTerm(
            sentNanos + warrantyNanos, sentMillis + TimeUnit.NANOSECONDS.toMillis(warrantyNanos));
    terms.add(term);
    return term;
  }
}
