package dev.rangefence.cache.memory;

/**
 * Remembers the hashes of entries that were lately evicted unread. A newer one displaces an older.
 */
final class Ghosts {
  private int[] hashes = new int[1];

  /** Keeps about as many as there are {@code entries}, and forgets them all when it has to grow. */
  void add(int hash, long entries) {
    if (entries >= 2L * hashes.length) {
      hashes = new int[(int) Long.highestOneBit(entries)];
    }
    hashes[hash & (hashes.length - 1)] = hash;
  }

  boolean contains(int hash) {
    return hashes[hash & (hashes.length - 1)] == hash;
  }

  long bytes() {
    return (long) Integer.BYTES * hashes.length;
  }
}
