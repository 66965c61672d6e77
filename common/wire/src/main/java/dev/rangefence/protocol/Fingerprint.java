package dev.rangefence.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Raw;

/**
 * Stands for a set of keys and their versions. It depends on nothing else, so one server can check
 * a listing that another gave. Two different sets of one size match with a chance of 1 in 2^64.
 *
 * @param keys how many there are
 * @param hash the sum of their hashes
 */
public record Fingerprint(int keys, long hash) {
  public static final Fingerprint EMPTY = new Fingerprint(0, 0);

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  public Fingerprint {
    if (keys < 0) {
      throw new IllegalArgumentException("not a number of keys: " + keys);
    }
  }

  /** The fingerprint of this set with one more key. */
  public Fingerprint plus(Key key, Version version) {
    long ofKey = HASHER.hashBytesToLong(Raw.array(key));
    return new Fingerprint(keys + 1, hash + HASHER.hashLongLongToLong(ofKey, version.value()));
  }
}
