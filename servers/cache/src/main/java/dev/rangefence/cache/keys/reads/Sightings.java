package dev.rangefence.cache.keys.reads;

import dev.rangefence.core.time.Clock;
import dev.rangefence.protocol.Fingerprint;
import dev.rangefence.store.Stamp;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Gives an age to answers that come from storage and have no version to go by: absences and pages
 * (S2). It remembers when each was first seen with its present stamp. Without this, a snapshot with
 * two of them could never be proven while their owner is dead. On the shard's loop.
 */
public final class Sightings {
  private static final int MAX_BYTES = 2 << 20;
  private static final int OVERHEAD_BYTES = 200;

  private record Sighting(Stamp stamp, Fingerprint contents, long sinceNanos, int bytes) {}

  private final Clock clock;

  /** Least recently seen first. */
  private final SequencedMap<Object, Sighting> bySubject = new LinkedHashMap<>();

  private int bytes;

  public Sightings(Clock clock) {
    this.clock = clock;
  }

  boolean hasSeen(Object subject) {
    return bySubject.containsKey(subject);
  }

  /**
   * Takes an answer that storage has just given, and returns since when it is known to be true.
   *
   * @param subject what was asked, of about {@code subjectBytes}
   * @param contents whatever else must be equal, besides the stamp
   */
  public long sinceNanos(Object subject, int subjectBytes, Stamp stamp, Fingerprint contents) {
    Sighting seen = bySubject.remove(subject);
    bytes -= seen == null ? 0 : seen.bytes();
    if (seen == null
        || !stamp.isKnown()
        || !seen.stamp().equals(stamp)
        || !seen.contents().equals(contents)) {
      seen = new Sighting(stamp, contents, clock.nanos(), OVERHEAD_BYTES + subjectBytes);
    }
    bySubject.put(subject, seen);
    bytes += seen.bytes();
    while (bytes > MAX_BYTES) {
      bytes -= bySubject.pollFirstEntry().getValue().bytes();
    }
    return seen.sinceNanos();
  }
}
