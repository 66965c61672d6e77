package dev.rangefence.client.routing;

import dev.rangefence.core.time.Clock;
import java.time.Duration;

/** Tells whether no server at all has answered for a second, from the looks of waiting reads. */
final class Blackout {
  private static final long LASTING_NANOS = Duration.ofSeconds(1).toNanos();

  private final Clock clock;
  private boolean begun;
  private long sinceNanos;
  private long lookedNanos;

  Blackout(Clock clock) {
    this.clock = clock;
  }

  /** A client dials only while reads wait, so after a gap between looks it knows nothing. */
  boolean hasLasted(boolean noneAnswers) {
    long nowNanos = clock.nanos();
    if (!begun || nowNanos - lookedNanos > LASTING_NANOS) {
      sinceNanos = nowNanos;
    }
    begun = noneAnswers;
    lookedNanos = nowNanos;
    return noneAnswers && nowNanos - sinceNanos >= LASTING_NANOS;
  }

  void end() {
    begun = false;
  }
}
