package dev.rangefence.gateway;

import dev.rangefence.core.Key;
import dev.rangefence.core.time.Clock;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * Lets one thread fetch only a few large values at a time, and has its connections take turns. They
 * share one link to each server, on which a small answer waits behind all that was asked for
 * earlier. A value is known to be large only if it was when lately seen.
 */
final class LargeReads {
  static final int LARGE_BYTES = 1 << 20;

  private static final long MAX_FETCHING_BYTES = 32 << 20;

  private static final int MAX_KEYS = 1024;

  /** A read that is refused for its sizes does not see them again, so they must lapse. */
  private static final long REMEMBER_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Seen(int bytes, long atNanos) {}

  private final Clock clock;
  private final SequencedMap<Key, Seen> sizes = new LinkedHashMap<>();
  private final SequencedSet<Runnable> line = new LinkedHashSet<>();
  private long fetchingBytes;
  private boolean calling;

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

  /** Whether a large read may start now. If not, {@code askAgain} is run in its turn. */
  boolean admits(Runnable askAgain) {
    if (fetchingBytes < MAX_FETCHING_BYTES) {
      return true;
    }
    line.add(askAgain);
    return false;
  }

  void started(long bytes) {
    fetchingBytes += bytes;
  }

  void ended(long bytes) {
    fetchingBytes -= bytes;
    if (!calling) {
      calling = true; // A read of leased copies ends inside the call that starts it.
      while (fetchingBytes < MAX_FETCHING_BYTES && !line.isEmpty()) {
        line.removeFirst().run();
      }
      calling = false;
    }
  }
}
