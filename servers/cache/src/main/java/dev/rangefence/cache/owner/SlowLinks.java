package dev.rangefence.cache.owner;

import java.time.Duration;

/**
 * Says when this server's links have become too slow to serve by (L8). A write may take several
 * round trips in its one second. Both the controllers and storage must be slow to answer, since
 * either alone may only be busy. One loop only.
 */
final class SlowLinks {
  private static final long SLOW_NANOS = Duration.ofMillis(300).toNanos();
  private static final int RENEWALS_IN_A_ROW = 10;
  private static final int READS_IN_A_ROW = 5;

  private int slowRenewals;
  private int slowReads;

  void onRenewal(long roundTripNanos) {
    slowRenewals = roundTripNanos < SLOW_NANOS ? 0 : Math.min(slowRenewals + 1, RENEWALS_IN_A_ROW);
  }

  void onRead(long roundTripNanos) {
    slowReads = roundTripNanos < SLOW_NANOS ? 0 : Math.min(slowReads + 1, READS_IN_A_ROW);
  }

  boolean areSlow() {
    return slowRenewals == RENEWALS_IN_A_ROW && slowReads == READS_IN_A_ROW;
  }
}
