package dev.rangefence.controller;

import dev.rangefence.core.time.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * Times the silence of the leases from this controller's start, while it waits for an election and
 * for storage. A live cache server greets every controller in turn meanwhile, so a leader need not
 * begin its patience with the dead ones only afterwards (L11).
 */
final class Absentees {
  private final Clock clock;
  private final long startNanos;
  private final Map<Long, Long> greetedNanos = new HashMap<>();

  Absentees(Clock clock) {
    this.clock = clock;
    this.startNanos = clock.nanos();
  }

  void onGreeting(long lease) {
    greetedNanos.put(lease, clock.nanos());
  }

  /** For how long each lease has been silent, as of this call. */
  LongFunction<Duration> silences() {
    long nowNanos = clock.nanos();
    Map<Long, Long> greeted = Map.copyOf(greetedNanos);
    return lease -> Duration.ofNanos(nowNanos - greeted.getOrDefault(lease, startNanos));
  }
}
