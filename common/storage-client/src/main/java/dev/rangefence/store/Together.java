package dev.rangefence.store;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Several keys of one position, as of one instant.
 *
 * @param found the first keys, up to the one that takes their values to {@link #TARGET_BYTES}
 * @param rest the versions of the keys after those, whose values did not fit
 */
public record Together(List<Stored> found, List<Version> rest) {
  public static final int TARGET_BYTES = 4 << 20;

  /** Reads as many values as fit. Both functions must see the same instant. */
  public static Together of(
      List<Key> keys, Function<Key, Stored> read, Function<Key, Version> version) {
    List<Stored> found = new ArrayList<>();
    long bytes = 0;
    while (found.size() < keys.size() && bytes < TARGET_BYTES) {
      Stored stored = read.apply(keys.get(found.size()));
      found.add(stored);
      bytes += stored.valueBytes();
    }
    return new Together(found, keys.stream().skip(found.size()).map(version).toList());
  }

  /** Throws unless there are 1 to {@code most} keys, all at one position. */
  public static void checkKeys(List<Key> keys, int most) {
    if (keys.isEmpty() || keys.size() > most) {
      throw new IllegalArgumentException("expected 1 to " + most + " keys, not " + keys.size());
    }
    for (Key key : keys) {
      if (key.position() != keys.getFirst().position()) {
        throw new IllegalArgumentException("the keys do not share one {tag}");
      }
    }
  }
}
