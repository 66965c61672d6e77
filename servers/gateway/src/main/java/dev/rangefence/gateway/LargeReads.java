package dev.rangefence.gateway;

import dev.rangefence.core.Key;
import dev.rangefence.core.time.Clock;
import dev.rangefence.protocol.Request;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The sizes of the large values that one thread has lately seen, so that a read of them can get its
 * memory first, and fetches nothing only to drop it.
 */
final class LargeReads {
  static final int LARGE_BYTES = Request.Read.LARGE_BYTES;

  private static final int MAX_KEYS = 1024;

  /** A read that is refused for its sizes does not see them again, so they must lapse. */
  private static final long REMEMBER_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Seen(int bytes, long atNanos) {}

  private final Clock clock;
  private final SequencedMap<Key, Seen> sizes = new LinkedHashMap<>();

  LargeReads(Clock clock) {
    this.clock = clock;
  }

  void note(Key key, int valueBytes) {
    if (valueBytes >= LARGE_BYTES) {
      sizes.putLast(key, new Seen(valueBytes, clock.nanos()));
      if (sizes.size() > MAX_KEYS) {
        sizes.pollFirstEntry();
      }
    } else if (!sizes.isEmpty()) {
      sizes.remove(key);
    }
  }

  /** The sum of those values that are known to be large. */
  long knownBytes(List<Key> keys) {
    while (!sizes.isEmpty()
        && clock.nanos() - sizes.firstEntry().getValue().atNanos > REMEMBER_NANOS) {
      sizes.pollFirstEntry();
    }
    long bytes = 0;
    for (int i = 0; i < keys.size() && !sizes.isEmpty(); i++) {
      Seen seen = sizes.get(keys.get(i));
      bytes += seen == null ? 0 : seen.bytes;
    }
    return bytes;
  }
}
