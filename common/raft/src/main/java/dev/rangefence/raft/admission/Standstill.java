package dev.rangefence.raft.admission;

import dev.rangefence.core.time.Clock;
import java.time.Duration;

/**
 * Notices that this process may have been put back to a snapshot of its memory. One of its two
 * clocks is assumed to have gone on meanwhile.
 *
 * <p>A pause moves both clocks alike, and so counts only if it was long. A machine that is put back
 * usually goes on with the monotonic time of its snapshot, so that only its wall clock jumps.
 */
final class Standstill {
  private static final Duration LONG = Duration.ofSeconds(30);

  /** Far more than the clocks drift between two looks. Time services slew smaller errors. */
  private static final Duration JUMP = Duration.ofSeconds(1);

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
    Duration monotonic = Duration.ofNanos(nanos - lookedNanos);
    Duration wall = Duration.ofMillis(millis - lookedMillis);
    boolean ended = monotonic.compareTo(LONG) > 0 || wall.minus(monotonic).compareTo(JUMP) > 0;
    lookedNanos = nanos;
    lookedMillis = millis;
    return ended;
  }
}
