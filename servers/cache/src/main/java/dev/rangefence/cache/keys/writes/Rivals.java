package dev.rangefence.cache.keys.writes;

import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Clock;
import java.util.Arrays;
import java.util.Collection;

/**
 * When the writes that have had their turn at a key arrived, so that none is undone by a client
 * that had died by then (C14). Keys share places in a fixed table, so a time may be too late, which
 * costs a roll call. A link is no rival of its own. On the shard's loop.
 */
public final class Rivals {
  private static final int PLACES = 1 << 14;

  // For each place: the last link, its latest arrival, and the latest of all that came before it.
  private final long[] lastLink = new long[PLACES];
  private final long[] lastNanos = new long[PLACES];
  private final long[] earlierNanos = new long[PLACES];

  public Rivals(Clock clock) {
    Arrays.fill(lastNanos, clock.nanos());
    Arrays.fill(earlierNanos, clock.nanos());
  }

  void note(Collection<Key> keys, long link, long arrivedNanos) {
    for (Key key : keys) {
      int place = placeOf(key);
      if (lastLink[place] != link) {
        earlierNanos[place] = lastNanos[place];
        lastLink[place] = link;
      }
      lastNanos[place] = later(lastNanos[place], arrivedNanos);
    }
  }

  /** A time by which all other links' writes of these keys had begun, in earlier tenures too. */
  long begunByNanos(Collection<Key> keys, long link, Tenure tenure) {
    long nanos = tenure.guardedSinceNanos();
    for (Key key : keys) {
      int place = placeOf(key);
      nanos = later(nanos, lastLink[place] == link ? earlierNanos[place] : lastNanos[place]);
    }
    return nanos;
  }

  private static int placeOf(Key key) {
    return key.hashCode() & (PLACES - 1);
  }

  static long later(long one, long other) {
    return one - other > 0 ? one : other;
  }
}
