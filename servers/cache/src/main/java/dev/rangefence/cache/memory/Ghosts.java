package dev.rangefence.cache.memory;

/**
 * Remembers the hashes of entries that were lately evicted unread. A newer one displaces an older.
 */
final class Ghosts {
  private int[] hashes = new int[1];

  /**
   * Keeps about as many as there are {@code entries}, and forgets them all when it has to grow.
   * Returns by how many bytes it grew.
   */
  long add(int hash, long entries) {
    int before = hashes.length;
    if (entries >= 2L * hashes.length) {
      hashes = new int[(int) Long.highestOneBit(entries)];
    }
    hashes[hash & (hashes.length - 1)] = hash;
    return (long) Integer.BYTES * (hashes.length - before);
  }

  boolean contains(int hash) {
    return hashes[hash & (hashes.length - 1)] == hash;
  }
}
