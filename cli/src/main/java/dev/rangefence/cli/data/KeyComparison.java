package dev.rangefence.cli.data;

import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.load.SortedKeys;
import dev.rangefence.load.Versions;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Reads a file's keys back by name, since they lie among those of other files. */
final class KeyComparison {
  private static final int BYTES_PER_READ = 4 << 20;
  private static final int KEYS_PER_READ = 256;

  private final Function<List<Key>, List<Versioned>> cluster;
  private final Map<Key, Bytes> expected = new LinkedHashMap<>();
  private final Versions versions = new Versions();
  private long bytes;

  private KeyComparison(Function<List<Key>, List<Versioned>> cluster) {
    this.cluster = cluster;
  }

  static Versions requireStored(Load.Keys keys, Function<List<Key>, List<Versioned>> cluster) {
    KeyComparison comparison = new KeyComparison(cluster);
    try {
      keys.giveTo(comparison::add);
    } catch (IOException e) {
      throw new CompletionException(e);
    }
    comparison.compare();
    return comparison.versions;
  }

  private void add(Key key, Bytes value) {
    expected.put(key, value);
    bytes += value.length();
    if (bytes >= BYTES_PER_READ || expected.size() == KEYS_PER_READ) {
      compare();
    }
  }

  private void compare() {
    Iterator<Versioned> found = cluster.apply(List.copyOf(expected.keySet())).iterator();
    expected.forEach((key, value) -> {
      Versioned stored = found.next();
      if (!stored.found()) {
        throw new IllegalStateException("storage has lost the key " + key);
      } else if (!stored.value().equals(value)) {
        throw new SortedKeys.TwoValues(key);
      }
      versions.add(stored.version());
    });
    expected.clear();
    bytes = 0;
  }
}
