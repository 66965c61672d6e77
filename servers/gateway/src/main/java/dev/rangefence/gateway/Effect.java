package dev.rangefence.gateway;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a committed write left behind. It holds no key, so that many can be kept.
 *
 * @param set the places of the keys that it set, among those that its commands name. The others are
 *     taken to have no value
 */
record Effect(Version version, BitSet set) {
  /** Of a write that changed nothing, and so may run again. */
  static final Effect NONE = new Effect(Version.ABSENT, new BitSet());

  static Effect of(List<Key> named, Collection<Change> changes, Version version) {
    Set<Key> withValue =
        changes.stream()
            .filter(it -> it.value() != null)
            .map(Change::key)
            .collect(Collectors.toSet());
    BitSet set = new BitSet();
    for (int place = 0; place < named.size(); place++) {
      set.set(place, withValue.contains(named.get(place)));
    }
    return new Effect(version, set);
  }

  /** Watches that hold as long as the same keys are as it left them. */
  Watches on(List<Key> named) {
    if (equals(NONE)) {
      return Watches.NONE;
    }
    Map<Key, Version> left = new HashMap<>();
    for (int place = 0; place < named.size(); place++) {
      left.put(named.get(place), set.get(place) ? version : Version.ABSENT);
    }
    return new Watches(left, Map.of(), Map.of());
  }
}
