package dev.rangefence.simulation;

import dev.rangefence.client.Listing;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.store.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Every state that storage has been in. An <i>instant</i> is a count of the writes applied. */
final class Timeline {
  /** A write, with the version that it left each of its keys at. */
  record Step(Version version, Map<Key, Version> results) {}

  private final List<Step> steps = new ArrayList<>();
  private final Map<Key, NavigableMap<Integer, Version>> versions = new TreeMap<>();

  int now() {
    return steps.size();
  }

  void add(Write write) {
    Map<Key, Version> results = new TreeMap<>();
    for (Change change : write.changes()) {
      results.put(change.key(), change.value() == null ? Version.ABSENT : write.version());
    }
    steps.add(new Step(write.version(), results));
    results.forEach(
        (key, version) -> versions.computeIfAbsent(key, _ -> new TreeMap<>()).put(now(), version));
  }

  Optional<Step> stepAfter(int instant) {
    return instant < now() ? Optional.of(steps.get(instant)) : Optional.empty();
  }

  Version versionAt(int instant, Key key) {
    NavigableMap<Integer, Version> changes = versions.get(key);
    Map.Entry<Integer, Version> latest = changes == null ? null : changes.floorEntry(instant);
    return latest == null ? Version.ABSENT : latest.getValue();
  }

  /** The keys under {@code prefix} that had a value, in order. */
  List<Listing.Item> listAt(int instant, Prefix prefix) {
    return versions.keySet().stream()
        .filter(prefix::matches)
        .map(key -> new Listing.Item(key, versionAt(instant, key)))
        .filter(item -> !item.version().equals(Version.ABSENT))
        .toList();
  }
}
