package dev.rangefence.controller.leader;

import dev.rangefence.controller.state.Range;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Ranges that an operator has lately moved or split, which the sharder leaves as they are. */
final class PinnedRanges {
  private static final Duration PERIOD = Duration.ofMinutes(2);

  private final LeaderTerm leaderTerm;

  /** When each was pinned, by its first position, oldest first. */
  private final SequencedMap<Long, Long> pinnedNanos = new LinkedHashMap<>();

  PinnedRanges(LeaderTerm leaderTerm) {
    this.leaderTerm = leaderTerm;
  }

  void pin(Range range) {
    pinnedNanos.putLast(range.first(), leaderTerm.nanos());
    while (leaderTerm.passed(PERIOD, pinnedNanos.firstEntry().getValue())) {
      pinnedNanos.pollFirstEntry();
    }
  }

  boolean holds(Range range) {
    Long since = pinnedNanos.get(range.first());
    return since != null && !leaderTerm.passed(PERIOD, since);
  }
}
