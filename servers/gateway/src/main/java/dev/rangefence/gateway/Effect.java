package dev.rangefence.gateway;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a committed write left behind. It holds no key, so that many can be kept.
 *
 * @param set the places of the keys that it set, among those that its commands name
 * @param deleted those of the keys that it deleted
 */
record Effect(Version version, BitSet set, BitSet deleted) {
  static Effect of(List<Key> named, Collection<Change> changes, Version version) {
    Effect effect = new Effect(version, new BitSet(), new BitSet());
    Map<Key, BitSet> kinds = new HashMap<>();
    changes.forEach(it -> kinds.put(it.key(), it.value() == null ? effect.deleted : effect.set));
    for (int place = 0; place < named.size(); place++) {
      BitSet kind = kinds.remove(named.get(place));
      if (kind != null) {
        kind.set(place);
      }
    }
    return effect;
  }

  /** Watches that hold as long as the same keys are as it left them. */
  Watches on(List<Key> named) {
    Map<Key, Version> left = new HashMap<>();
    for (int place = 0; place < named.size(); place++) {
      if (set.get(place) || deleted.get(place)) {
        left.put(named.get(place), set.get(place) ? version : Version.ABSENT);
      }
    }
    return new Watches(left, Map.of(), Map.of());
  }
}
