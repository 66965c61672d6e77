package dev.rangefence.controller.leader;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The time in which the leader has been keeping up with its work. It stands still while the loop is
 * paused or behind, with renewals perhaps unread. Otherwise an overload would look like the death
 * of every server, and the takeovers would prolong it. It never runs faster than the monotonic
 * clock, so a lease that it times ends late, if anything.
 */
final class AttentiveClock {
  private static final Duration TICK = Duration.ofMillis(50);
  private static final long MAX_STEP_NANOS = Duration.ofMillis(150).toNanos();

  private static final long STALL_NANOS = Duration.ofMillis(750).toNanos();

  private final LeaderTerm leaderTerm;
  private long atTickNanos;
  private long tickedNanos;
  private @Nullable Long stalledNanos;

  AttentiveClock(LeaderTerm leaderTerm) {
    this.leaderTerm = leaderTerm;
    this.tickedNanos = leaderTerm.nanos();
    leaderTerm.every(TICK, this::tick);
  }

  /** Starts at zero. */
  long nanos() {
    return atTickNanos + Math.min(leaderTerm.nanos() - tickedNanos, MAX_STEP_NANOS);
  }

  boolean passed(Duration period, long sinceNanos) {
    return nanos() - sinceNanos >= period.toNanos();
  }

  /** Whether the leader's own loop has stood still for most of a second within {@code period}. */
  boolean stalledWithin(Duration period) {
    return stalledNanos != null && !passed(period, stalledNanos);
  }

  private void tick() {
    long now = leaderTerm.nanos();
    atTickNanos += Math.min(now - tickedNanos, MAX_STEP_NANOS);
    if (now - tickedNanos >= STALL_NANOS) {
      stalledNanos = atTickNanos;
    }
    tickedNanos = now;
  }
}
