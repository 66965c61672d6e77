package dev.rangefence.raft.jraft;

import dev.rangefence.core.time.Clock;
import java.time.Duration;

/**
 * Tells when a replica that has started is first level with its leader. Until then it is safe, but
 * no use to a majority, so a rolling restart must wait for it. It lives on the peer loop.
 */
final class FirstCatchUp {
  private static final long LARGEST_LAG_NANOS = Duration.ofMillis(500).toNanos();

  private final Clock clock;
  private long goal;
  private long goalSetNanos;
  private boolean done;

  FirstCatchUp(Clock clock) {
    this.clock = clock;
  }

  boolean done() {
    return done;
  }

  void onLeaderCommitted(long index) {
    if (!done && (goal == 0 || goalIsStale())) {
      goal = index;
      goalSetNanos = clock.nanos();
    }
  }

  void check(boolean leading, long ownIndex) {
    done = done || leading || (goal > 0 && ownIndex >= goal && !goalIsStale());
  }

  private boolean goalIsStale() {
    return clock.nanos() - goalSetNanos > LARGEST_LAG_NANOS;
  }
}
