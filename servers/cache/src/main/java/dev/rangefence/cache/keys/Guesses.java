package dev.rangefence.cache.keys;

import dev.rangefence.cache.memory.Entries;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Touch;
import java.util.List;

/**
 * The likely places of a group of one query's keys. Making them loads all that their lookups will
 * need, with the waits for memory side by side (see {@link Touch}). Each thread has one of these,
 * so a hit makes no garbage.
 */
final class Guesses {
  /** More would push the first keys' entries out of the processor's nearest cache. */
  private static final int GROUP = 32;

  private static final ThreadLocal<Guesses> OF_THREAD = ThreadLocal.withInitial(Guesses::new);

  private final Key[] keys = new Key[GROUP];
  private final long[] places = new long[GROUP];
  private final int[] unplaced = new int[GROUP];
  private int first;
  private int count;

  private Guesses() {}

  /** This thread's, emptied: a place is good only under the pin that it was found under. */
  static Guesses fresh() {
    Guesses guesses = OF_THREAD.get();
    guesses.count = 0;
    return guesses;
  }

  /** The guess for the key at {@code index}. If there is none yet, a new group begins there. */
  long placeOf(List<Key> all, int index, Shared shared) {
    if (index < first || index >= first + count) {
      first = index;
      count = Math.min(GROUP, all.size() - index);
      for (int i = 0; i < count; i++) {
        keys[i] = all.get(index + i);
      }
      make(shared);
    }
    return places[index - first];
  }

  private void make(Shared shared) {
    long touched = 0;
    for (int i = 0; i < count; i++) {
      Tenure tenure = shared.ownership().tenureAt(keys[i].position());
      touched += tenure == null ? 0 : tenure.id();
    }
    shared.entries().guess(keys, count, places);
    int absent = 0;
    for (int i = 0; i < count; i++) {
      unplaced[absent] = i;
      absent += places[i] == Entries.NOWHERE ? 1 : 0;
    }
    for (int i = 0; i < absent; i++) {
      touched += shared.keySets().touch(keys[unplaced[i]]);
    }
    Touch.keep(touched);
  }
}
