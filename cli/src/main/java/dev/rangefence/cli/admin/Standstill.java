package dev.rangefence.cli.admin;

import dev.rangefence.core.Interval;
import dev.rangefence.store.directory.Reconciliation;
import java.time.Duration;
import java.util.List;

/** Tells a loss from a group that is between leaders: nothing more has been missed for a while. */
final class Standstill {
  /** Longer than groups take to elect their leaders after every node has been started. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(25).toNanos();

  private List<Interval> unowned = List.of();
  private List<String> doubts = List.of();
  private long sinceNanos;

  /** Call it with each look. */
  boolean hasLasted(Reconciliation state, long nowNanos) {
    if (doubts.isEmpty()
        || !doubts.containsAll(state.doubts())
        || !state.unowned().stream().allMatch(this::wasUnowned)) {
      sinceNanos = nowNanos;
    }
    unowned = state.unowned();
    doubts = state.doubts();
    return nowNanos - sinceNanos > PATIENCE_NANOS;
  }

  private boolean wasUnowned(Interval gap) {
    return unowned.stream().anyMatch(before -> before.contains(gap));
  }
}
