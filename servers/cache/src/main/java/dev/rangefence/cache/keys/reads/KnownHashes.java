package dev.rangefence.cache.keys.reads;

import dev.rangefence.core.Interval;

/** A complete {@link KeySet} on its way to the next owner of {@code part} (M1). */
@SuppressWarnings("ArrayRecordComponent") // Messages are not compared.
public record KnownHashes(Interval part, int[] table) {
  public KnownHashes {
    if (!KeySet.isTable(table)) {
      throw new IllegalArgumentException("not a table of hashes");
    }
  }
}
