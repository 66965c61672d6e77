package dev.rangefence.cache.keys.reads;

import dev.rangefence.cache.memory.Entries;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Touch;
import dev.rangefence.protocol.AskTable;
import java.util.List;

/**
 * Looks up one query's keys a group at a time, with the waits for memory side by side (see {@link
 * Touch}). Each thread has one of these, so a hit makes no garbage.
 */
final class Lookups {
  /** More would push the first keys' entries out of the processor's nearest cache. */
  private static final int GROUP = 32;

  private static final ThreadLocal<Lookups> OF_THREAD = ThreadLocal.withInitial(Lookups::new);

  private final AskTable listed = new AskTable();
  private final long[] places = new long[GROUP];
  private final int[] unplaced = new int[GROUP];
  private int first;
  private int count;

  private Lookups() {}

  /** This thread's, emptied: a place is good only under the pin that it was found under. */
  static Lookups fresh() {
    Lookups lookups = OF_THREAD.get();
    lookups.count = 0;
    return lookups;
  }

  /** What {@link Finder#locate} gave for the key at {@code index}, when its group was looked up. */
  long placeOf(AskTable keys, int index, Finder finder) {
    if (beginsGroup(index, keys.size())) {
      lookUp(keys, index, finder);
    }
    return places[index - first];
  }

  long placeOf(List<Key> keys, int index, Finder finder) {
    if (beginsGroup(index, keys.size())) {
      listed.clear();
      for (int i = 0; i < count; i++) {
        listed.add(keys.get(index + i), 0, false);
      }
      lookUp(listed, 0, finder);
    }
    return places[index - first];
  }

  private boolean beginsGroup(int index, int size) {
    boolean begins = index < first || index >= first + count;
    if (begins) {
      first = index;
      count = Math.min(GROUP, size - index);
    }
    return begins;
  }

  private void lookUp(AskTable keys, int from, Finder finder) {
    long touched = 0;
    for (int i = 0; i < count; i++) {
      touched += finder.ownership().unbrokenTenureIdAt(keys.position(from + i));
    }
    finder.entries().locateAll(keys, from, count, places);
    int absent = 0;
    for (int i = 0; i < count; i++) {
      unplaced[absent] = from + i;
      absent += places[i] == Entries.NOWHERE ? 1 : 0;
    }
    for (int i = 0; i < absent; i++) {
      touched += finder.keySets().touch(keys.position(unplaced[i]), keys.hash(unplaced[i]));
    }
    Touch.keep(touched);
    for (int i = 0; i < count; i++) {
      places[i] = finder.vouchFor(keys, from + i, places[i]);
    }
  }
}
