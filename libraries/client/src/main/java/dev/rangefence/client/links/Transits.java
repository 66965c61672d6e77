package dev.rangefence.client.links;

import dev.rangefence.protocol.Trace;

/**
 * Tells how long a request stood in a queue before its server took it up, though the two clocks
 * have nothing in common: by how much longer its way seems than the quickest recent one on its
 * link.
 */
public final class Transits {
  /** The quickest counts for this long and as long again, since the clocks drift apart. */
  private static final long PERIOD_NANOS = 1_000_000_000;

  private int quickest;
  private int quickestInPeriod;
  private long periodStartNanos;
  private boolean started;

  public long queuedNanos(long trace, long sentNanos) {
    if (trace == Trace.NONE) {
      return 0;
    }
    int transit = Trace.transit(trace, sentNanos);
    if (!started || sentNanos - periodStartNanos > PERIOD_NANOS) {
      quickest = started ? quickestInPeriod : transit;
      quickestInPeriod = transit;
      periodStartNanos = sentNanos;
      started = true;
    }
    quickestInPeriod = quicker(transit, quickestInPeriod);
    quickest = quicker(transit, quickest);
    return Trace.nanosBetween(transit, quickest);
  }

  private static int quicker(int one, int other) {
    return Trace.nanosBetween(one, other) < 0 ? one : other;
  }
}
