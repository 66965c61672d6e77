package dev.rangefence.cache.session;

import dev.rangefence.core.time.Clock;
import dev.rangefence.protocol.Trace;

/**
 * How far apart one loop asks each client to send its reads. Many small requests can fill a core at
 * half of its capacity. The compiler and the collector then have no spare time to run in, and hits
 * wait behind them for milliseconds. So the spacing doubles while the loop is over half busy.
 */
final class WantedSpacing {
  private static final long PERIOD_NANOS = 100_000_000;
  private static final double BUSY = 0.55;
  private static final double EASY = 0.35;

  private long reviewedNanos;
  static final boolean NO = System.getenv("TRIAL_NO_SPACING") != null;
  private long cpuNanos;
  private long spacingNanos;

  /** On the loop. */
  long nanos(Clock clock, long nowNanos) {
    long elapsedNanos = nowNanos - reviewedNanos;
    if (Math.abs(elapsedNanos) >= PERIOD_NANOS) {
      long usedNanos = clock.threadCpuNanos() - cpuNanos;
      cpuNanos += usedNanos;
      reviewedNanos = nowNanos;
      review((double) usedNanos / elapsedNanos);
    }
    return NO ? 0 : spacingNanos;
  }

  private void review(double busy) {
    if (busy > BUSY) {
      spacingNanos = Math.clamp(2 * spacingNanos, Trace.MIN_SPACING_NANOS, Trace.MAX_SPACING_NANOS);
    } else if (busy < EASY) {
      spacingNanos = spacingNanos > Trace.MIN_SPACING_NANOS ? spacingNanos / 2 : 0;
    }
  }
}
