package dev.rangefence.cache.owner;

import dev.rangefence.core.time.Clock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A lease by its holder's clocks (L2).
 *
 * <p>The holder counts from when it sent a renewal and the controller from when it got it, so no
 * delay can put the holder's deadline after the controller's. The holder also stops a tenth of a
 * term early, which is enough if each machine's monotonic clock runs within 5% of the true rate. A
 * suspended machine stops that clock, so the wall clock must agree too.
 */
final class HeldLease implements Lease {
  private static final int DRIFT_MARGIN_DIVISOR = 10;

  /** One moment by both clocks. */
  record Moment(long nanos, long wallMillis) {
    static Moment now(Clock clock) {
      return new Moment(clock.nanos(), clock.wallMillis());
    }
  }

  private final Clock clock;
  private volatile @Nullable Moment deadline;

  HeldLease(Clock clock) {
    this.clock = clock;
  }

  @Override
  public long nanosLeft() {
    Moment end = deadline;
    if (end == null) {
      return 0;
    }
    long byWallClock = TimeUnit.MILLISECONDS.toNanos(end.wallMillis() - clock.wallMillis());
    return Math.min(end.nanos() - clock.nanos(), byWallClock);
  }

  /**
   * A leader that storage has not vouched for may have forgotten that this lease was ended. No
   * leader can have ended one that has never lapsed, so only such a lease is extended on its word
   * (I4).
   */
  void extend(Moment sent, Duration term, boolean vouched) {
    if (!vouched && !isValid()) {
      return;
    }
    Duration usable = term.minus(term.dividedBy(DRIFT_MARGIN_DIVISOR));
    deadline = new Moment(sent.nanos() + usable.toNanos(), sent.wallMillis() + usable.toMillis());
  }

  void end() {
    deadline = null;
  }
}
