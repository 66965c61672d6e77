package dev.rangefence.cli.data;

import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Raw;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.codec.digest.MurmurHash3;
import org.apache.commons.collections4.bloomfilter.EnhancedDoubleHasher;
import org.apache.commons.collections4.bloomfilter.Hasher;
import org.apache.commons.collections4.bloomfilter.Shape;
import org.apache.commons.collections4.bloomfilter.SimpleBloomFilter;

/**
 * Knows which entries of a file a later one replaces. It keeps only the keys that a Bloom filter
 * takes for repeats, so a key that comes once costs about two bytes.
 */
final class LastLines {
  private static final int BITS_PER_KEY = 12;
  private static final int HASHES = 8;

  private final SimpleBloomFilter seen;
  private final Map<Key, Long> lastOfRepeated = new HashMap<>();

  LastLines(long entries) {
    seen =
        new SimpleBloomFilter(
            Shape.fromKM(HASHES, Math.clamp(BITS_PER_KEY * entries, 1024, Integer.MAX_VALUE)));
  }

  /** Call it for every entry, in order, before {@link #isLast}. */
  void note(Entry entry) {
    long[] hash = MurmurHash3.hash128x64(Raw.array(entry.key()));
    Hasher hasher = new EnhancedDoubleHasher(hash[0], hash[1]);
    if (seen.contains(hasher)) {
      lastOfRepeated.put(entry.key(), entry.number());
    }
    seen.merge(hasher);
  }

  boolean isLast(Entry entry) {
    return lastOfRepeated.getOrDefault(entry.key(), entry.number()) == entry.number();
  }
}
