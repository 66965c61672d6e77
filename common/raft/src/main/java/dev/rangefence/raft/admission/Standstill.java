package dev.rangefence.raft.admission;

import dev.rangefence.core.time.Clock;
import java.time.Duration;

/**
 * Notices that this process has stood still for so long that it may have been put back to a
 * snapshot of its memory. One of its two clocks is assumed to have gone on meanwhile.
 */
final class Standstill {
  private static final Duration LONG = Duration.ofSeconds(30);

  private final Clock clock;
  private long lookedNanos;
  private long lookedMillis;

  Standstill(Clock clock) {
    this.clock = clock;
    lookedNanos = clock.nanos();
    lookedMillis = clock.wallMillis();
  }

  /** Whether there has been one since the last call. */
  boolean hasEnded() {
    long nanos = clock.nanos();
    long millis = clock.wallMillis();
    boolean ended = nanos - lookedNanos > LONG.toNanos() || millis - lookedMillis > LONG.toMillis();
    lookedNanos = nanos;
    lookedMillis = millis;
    return ended;
  }
}
