package dev.rangefence.cache.owner;

import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.core.time.Clock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A lease by its holder's clocks (L2, L10).
 *
 * <p>The holder counts from when it sent a renewal and the controller from when it got it, so no
 * delay can put the holder's deadline after the controller's. The holder also stops a tenth of a
 * term early, which is enough if each machine's monotonic clock runs within 5% of the true rate. A
 * suspended machine stops that clock, so the wall clock must agree too.
 *
 * <p>Nobody else serves a range of an ended lease until {@link LeaseMessage#FENCE_GRACE} after its
 * fence went in. So the lease is good for that long after any moment at which no fence can have
 * been in: the end of the controllers' term, or the sending of a question to which storage answered
 * that the guards still stand. The same tenth is taken off.
 */
final class HeldLease implements Lease {
  private static final int DRIFT_MARGIN_DIVISOR = 10;

  /** One moment by both clocks. */
  record Moment(long nanos, long wallMillis) {
    static Moment now(Clock clock) {
      return new Moment(clock.nanos(), clock.wallMillis());
    }

    private Moment plusMostOf(Duration period) {
      Duration usable = period.minus(period.dividedBy(DRIFT_MARGIN_DIVISOR));
      return new Moment(nanos + usable.toNanos(), wallMillis + usable.toMillis());
    }
  }

  private final Clock clock;
  private volatile @Nullable Moment deadline;
  private volatile @Nullable Moment termEnd;
  private volatile RevocableLease view = new RevocableLease(this);

  HeldLease(Clock clock) {
    this.clock = clock;
  }

  @Override
  public long nanosLeft() {
    return nanosUntil(deadline);
  }

  /** For a reader that will ask it after lookups in any tenures. For any thread. */
  Lease view() {
    return view;
  }

  /**
   * Voids the lookups that are under way. Call it once a fallback's tenure has ended, or any is
   * suspended.
   */
  void replaceView() {
    RevocableLease old = view;
    view = new RevocableLease(this);
    old.revoke();
  }

  /** What is left of the term that the controllers last granted. For any thread. */
  long termNanosLeft() {
    return nanosUntil(termEnd);
  }

  /** Whether a term was granted and has ended, which no step of the wall clock can undo. */
  boolean isTermOver() {
    return termEnd != null && termEnd.nanos() - clock.nanos() <= 0;
  }

  private long nanosUntil(@Nullable Moment end) {
    if (end == null) {
      return 0;
    }
    long byWallClock = TimeUnit.MILLISECONDS.toNanos(end.wallMillis() - clock.wallMillis());
    return Math.min(end.nanos() - clock.nanos(), byWallClock);
  }

  /** The controllers have granted {@code term}, for a request that was sent at {@code sent}. */
  void extend(Moment sent, Duration term) {
    termEnd = sent.plusMostOf(term);
    unfencedAt(termEnd);
  }

  /** Whether storage's answers to questions that were sent at {@code sent} would prolong it. */
  boolean gainsFrom(Moment sent) {
    return !isEnded() && nanosUntil(sent.plusMostOf(LeaseMessage.FENCE_GRACE)) > nanosLeft();
  }

  /** Storage has found the guards standing wherever no tenure is suspended, as of {@code sent}. */
  void guardsStood(Moment sent) {
    if (!isEnded()) {
      unfencedAt(sent);
    }
  }

  private void unfencedAt(Moment moment) {
    Moment end = moment.plusMostOf(LeaseMessage.FENCE_GRACE);
    if (nanosUntil(end) > nanosLeft()) {
      deadline = end;
    }
  }

  /** Whether only the controllers can make it valid. */
  boolean isEnded() {
    return termEnd == null;
  }

  void end() {
    termEnd = null;
    deadline = null;
  }
}
