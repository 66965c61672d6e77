package dev.rangefence.cache;

import dev.rangefence.cache.memory.Entries;

/**
 * How a cache server is sized.
 *
 * @param memoryBytes the limit on keys, values and their index
 * @param loops the number of threads that serve links and keys. A value is cached only if four for
 *     each thread would fit in the memory.
 * @param handoverBytes the most that is copied from a range's last owner; 0 lets ranges arrive cold
 * @param maxHeapBytes the size that the heap can reach, if the server has it to itself, or else 0
 * @param linked whether an application reads values where they lie, so that none stays compressed
 */
public record CacheSettings(
    long memoryBytes, int loops, long handoverBytes, long maxHeapBytes, boolean linked) {
  private static final long HEAP_FOR_REQUESTS = 112 << 20;
  private static final int MAX_LOOPS = 256;

  public CacheSettings {
    if (loops < 1 || loops > MAX_LOOPS) {
      throw new IllegalArgumentException(
          "a cache server needs 1 to " + MAX_LOOPS + " threads, not " + loops);
    }
    if (memoryBytes / loops < Entries.MIN_PARTITION_BYTES || memoryBytes > Entries.MAX_BYTES) {
      throw new IllegalArgumentException(
          "a cache server's memory must be at least 1 MiB for each of its "
              + loops
              + " threads and under 1 TiB, not "
              + memoryBytes
              + " bytes");
    }
    if (handoverBytes < 0) {
      throw new IllegalArgumentException("the hand-over budget cannot be negative");
    }
  }

  public CacheSettings(long memoryBytes, int loops, long handoverBytes) {
    this(memoryBytes, loops, handoverBytes, 0);
  }

  public CacheSettings(long memoryBytes, int loops, long handoverBytes, long maxHeapBytes) {
    this(memoryBytes, loops, handoverBytes, maxHeapBytes, false);
  }

  /** 1 GiB, the {@link #loopsFor} this machine, and no limit on a hand-over but the memory. */
  public static CacheSettings defaults() {
    return new CacheSettings(
        1L << 30, loopsFor(Runtime.getRuntime().availableProcessors()), Entries.MAX_BYTES);
  }

  /**
   * A thread for each core up to eight, and then for every second core up to 16. The others are for
   * the network's interrupts and the collector. See journal/how-many-serving-threads.md.
   */
  static int loopsFor(int cores) {
    return Math.min(cores, Math.clamp(cores / 2, 8, 16));
  }

  public CacheSettings withMemoryBytes(long bytes) {
    return new CacheSettings(bytes, loops, handoverBytes, maxHeapBytes, linked);
  }

  public CacheSettings withLoops(int count) {
    return new CacheSettings(memoryBytes, count, handoverBytes, maxHeapBytes, linked);
  }

  public CacheSettings withHandoverBytes(long bytes) {
    return new CacheSettings(memoryBytes, loops, bytes, maxHeapBytes, linked);
  }

  /**
   * A heap with room for garbage, read leases, listings and requests, beside tables of that size.
   */
  public long heapBytes(long tableBytes) {
    return otherHeapBytes() + memoryBytes / 8 + tableBytes + tableBytes / 4;
  }

  private long otherHeapBytes() {
    return HEAP_FOR_REQUESTS + leaseTableBytes() + listingBytes();
  }

  /**
   * The index and the key sets count against the memory, but lie on the heap. The smallest entries
   * need half of the memory for them, and get it if the heap has that much to spare.
   */
  private long tableBytes() {
    long spareBytes = maxHeapBytes / 2 - otherHeapBytes();
    return Math.clamp(spareBytes, memoryBytes / 6, memoryBytes / 2);
  }

  /** The heap that the index may take. */
  long indexBytes() {
    return tableBytes() - keySetBytes();
  }

  /** The heap that the table of read leases may take. */
  long leaseTableBytes() {
    return (1 << 20) + memoryBytes / 32;
  }

  /** The heap that the sets of existing keys may take (C9). */
  long keySetBytes() {
    return tableBytes() / 3;
  }

  /** The heap that cached listings may take (B4). */
  long listingBytes() {
    return memoryBytes / 32;
  }
}
