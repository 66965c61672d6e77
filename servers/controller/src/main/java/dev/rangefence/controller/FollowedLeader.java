package dev.rangefence.controller;

import java.time.Duration;

/** From when until when this process has known a leader that storage vouched for. */
final class FollowedLeader {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private boolean seen;
  private long firstNanos;
  private long lastNanos;

  void note(long nowNanos) {
    firstNanos = seen ? firstNanos : nowNanos;
    lastNanos = nowNanos;
    seen = true;
  }

  /**
   * Whether there was one less than a second ago. A leader that was known for under a second does
   * not count, since it takes almost that long to notice that one is dead.
   */
  boolean wasWorkingUntil(long nowNanos) {
    return seen && lastNanos - firstNanos >= SECOND_NANOS && nowNanos - lastNanos < SECOND_NANOS;
  }
}
