package dev.rangefence.client.routing;

import dev.rangefence.core.Address;
import dev.rangefence.core.time.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The longest that each server has lately kept this client waiting before it did answer. */
final class RecentDelays {
  private record Delay(long nanos, long endedNanos) {}

  private final Clock clock;
  private final long memoryNanos;
  private final Map<Address, Delay> longest = new HashMap<>();

  RecentDelays(Clock clock, Duration memory) {
    this.clock = clock;
    this.memoryNanos = memory.toNanos();
  }

  void add(Address server, long nanos) {
    Delay known = longest.get(server);
    if (known == null || nanos >= known.nanos || isOld(known)) {
      longest.put(server, new Delay(nanos, clock.nanos()));
    }
  }

  void forgetOld() {
    longest.values().removeIf(this::isOld);
  }

  /** What two servers have taken. One alone may have been paused, which says nothing of others. */
  long secondLongestNanos() {
    forgetOld();
    long first = 0;
    long second = 0;
    for (Delay delay : longest.values()) {
      second = Math.max(second, Math.min(first, delay.nanos));
      first = Math.max(first, delay.nanos);
    }
    return second;
  }

  private boolean isOld(Delay delay) {
    return clock.nanos() - delay.endedNanos > memoryNanos;
  }
}
