package dev.rangefence.raft.admission;

import dev.rangefence.core.time.Clock;
import dev.rangefence.raft.LogPosition;
import java.time.Duration;

/**
 * What a starting replica heard of its peers' logs. It stands in for acknowledgements that its own
 * disk may have lost too lately for any mark to show.
 *
 * <p>A candidate that lacks a committed entry is refused for good. That costs nothing: it could
 * only win by way of a disk that has forgotten. A peer that has restarted too no longer knows what
 * is committed, so for a short while the longest log is preferred as well. That must end, since the
 * log's tail may be uncommitted and its owner gone.
 */
final class Hearsay {
  private static final long PREFERENCE_NANOS = Duration.ofSeconds(2).toNanos();

  private final Clock clock;
  private long committedIndex;
  private LogPosition longest = LogPosition.START;
  private long heardNanos;

  Hearsay(Clock clock) {
    this.clock = clock;
  }

  void note(View peer) {
    committedIndex = Math.max(committedIndex, peer.settledIndex());
    longest = longest.max(peer.last());
    heardNanos = clock.nanos();
  }

  boolean allows(LogPosition candidate) {
    return candidate.index() >= committedIndex
        && (candidate.reaches(longest) || clock.nanos() - heardNanos > PREFERENCE_NANOS);
  }
}
