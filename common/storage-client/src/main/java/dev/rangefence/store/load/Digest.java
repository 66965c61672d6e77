package dev.rangefence.store.load;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.KeyHashes;
import dev.rangefence.core.internal.Raw;

/**
 * A set of keys with their values, reduced to a count and a sum of hashes. Two sets can so be
 * compared in any order, and with no memory for their keys. It shows accidents, and not forgeries.
 */
public record Digest(long keys, long sum) {
  public static final Digest EMPTY = new Digest(0, 0);

  /** Of one key. It is the same whether or not the value is compressed. */
  public static Digest of(Key key, Bytes value) {
    return new Digest(1, KeyHashes.ofPair(Raw.array(key), Raw.array(Compression.expand(value))));
  }

  /** The two must have no key in common. */
  public Digest plus(Digest other) {
    return new Digest(keys + other.keys, sum + other.sum);
  }
}
