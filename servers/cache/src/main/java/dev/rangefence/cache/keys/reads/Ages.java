package dev.rangefence.cache.keys.reads;

/** Turns a time on this server's clock into an age that holds on any other machine's (S1). */
public final class Ages {
  /** Enough if each machine's monotonic clock runs within 5% of the true rate. */
  private static final int DRIFT_MARGIN_DIVISOR = 10;

  private Ages() {}

  /** The age of what has been true since {@code sinceNanos}, less the drift margin. */
  public static long of(long nowNanos, long sinceNanos) {
    return lessDrift(nowNanos - sinceNanos);
  }

  /** How long so many of this clock's nanoseconds last at least, on any other. */
  public static long lessDrift(long nanos) {
    return Math.max(0, nanos - nanos / DRIFT_MARGIN_DIVISOR);
  }
}
