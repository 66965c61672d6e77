package dev.rangefence.cache.keys.fronted;

import dev.rangefence.core.Key;
import dev.rangefence.store.FrontedStore.Filled;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * One shard's fronted keys whose values were not kept, since a fail-over could have taken them back
 * (F5). A busy database's standbys are always behind, so a later fill is judged by the position of
 * the first, unless the key was dropped in between.
 */
final class Unreplicated {
  private static final int MAX_KEYS = 8192;

  private record Sight(long label, long written) {}

  private final SequencedMap<Key, Sight> sights = new LinkedHashMap<>();

  /**
   * Whether the standbys have the value of a fill that could otherwise be kept under this label.
   */
  boolean admit(Key key, long label, Filled filled) {
    Sight first = sights.remove(key);
    long written = first != null && first.label() == label ? first.written() : filled.written();
    if (filled.replicated() >= written) {
      return true;
    }
    sights.put(key, new Sight(label, written));
    if (sights.size() > MAX_KEYS) {
      sights.pollFirstEntry();
    }
    return false;
  }

  void forget(Key key) {
    sights.remove(key);
  }
}
