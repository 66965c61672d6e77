package dev.rangefence.controller.leader;

import dev.rangefence.controller.state.Range;
import dev.rangefence.core.internal.IntervalMap;
import java.time.Duration;

/** Ranges that an operator has lately moved or split, which the sharder leaves as they are. */
final class PinnedRanges {
  private static final Duration PERIOD = Duration.ofMinutes(2);

  private final LeaderTerm leaderTerm;

  /** When each position was last pinned. A pin outlasts its range's splits and merges. */
  private final IntervalMap<Long> pinnedNanos = new IntervalMap<>();

  PinnedRanges(LeaderTerm leaderTerm) {
    this.leaderTerm = leaderTerm;
    leaderTerm.every(PERIOD, this::forgetOld);
  }

  private void forgetOld() {
    pinnedNanos.spans().stream()
        .filter(pin -> leaderTerm.passed(PERIOD, pin.value()))
        .forEach(pin -> pinnedNanos.remove(pin.interval()));
  }

  void pin(Range range) {
    pinnedNanos.put(range.interval(), leaderTerm.nanos());
  }

  boolean holds(Range range) {
    return pinnedNanos.spans(range.interval()).stream()
        .anyMatch(pin -> !leaderTerm.passed(PERIOD, pin.value()));
  }
}
