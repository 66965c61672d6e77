package dev.rangefence.cache.memory;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Touch;
import dev.rangefence.protocol.AskTable;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A server's entries. Any thread reads them, between {@link #pin} and {@link #unpin}, without a
 * lock. They are changed through {@link Partition}s, each with its own thread and slices. A
 * partition's thread needs no pin for its own entries.
 */
public final class Entries {
  public static final long MIN_PARTITION_BYTES = 1 << 20;
  public static final long MAX_BYTES = (Index.MAX_SEGMENTS - 1L) * Index.MAX_SEGMENT_BYTES;
  public static final long SCAN_START = 0;
  public static final long SCAN_OVER = -1;

  /** The place of no entry. */
  public static final long NOWHERE = 0;

  /** The place of an entry that stands for any key that is known to have no value. */
  public static final long ABSENT = Index.ABSENT;

  static final int ENTRIES_PER_SCAN = 256;

  private static final int MIN_SEGMENTS = 64;

  private static final Cleaner CLEANER = Cleaner.create();

  private final Pins pins = new Pins();
  private final Index index;
  private final SegmentPool pool;
  private final List<Partition> partitions = new ArrayList<>();
  private final Cleaner.Cleanable memory;

  /**
   * Takes memory only as entries arrive. There is one partition for each of {@code threads}.
   *
   * @param indexBytes how much of the limit the index may take, which is on the heap
   * @param expands whether values are expanded on their way in, so that they can be read in place
   */
  public Entries(
      long limitBytes, long indexBytes, List<? extends Executor> threads, boolean expands) {
    long shareBytes = limitBytes / threads.size();
    int segmentBytes =
        (int) Math.min(Index.MAX_SEGMENT_BYTES, Long.highestOneBit(shareBytes / MIN_SEGMENTS));
    long[] addressById = new long[1 + (int) (limitBytes / segmentBytes)];
    index = new Index(addressById);
    pool = new SegmentPool(limitBytes, segmentBytes, pins, addressById);
    for (Executor thread : threads) {
      partitions.add(
          new Partition(
              index, pool, indexBytes / Index.MAX_BYTES_PER_ENTRY, partitions, thread, expands));
    }
    memory = CLEANER.register(this, pool::close);
  }

  public Entries(long limitBytes, long indexBytes, List<? extends Executor> threads) {
    this(limitBytes, indexBytes, threads, false);
  }

  /** Returns what {@link #unpin} needs. While any pin is held, evicted memory is not used again. */
  public int pin() {
    return pins.pin();
  }

  public void unpin(int pin) {
    try {
      pins.unpin(pin);
    } finally {
      Reference.reachabilityFence(this); // A reader may hold bare addresses until now.
    }
  }

  /** Off the partition's thread, this may on rare occasions miss an entry that is there. */
  public @Nullable Entry find(Key key) {
    return index.find(key);
  }

  /** As {@link #find}, but gives the entry's place, which can be kept without making garbage. */
  public long locate(Key key) {
    return index.locate(key);
  }

  public long locate(AskTable keys, int index) {
    return this.index.locate(keys, index);
  }

  /** The entry at a place other than {@link #NOWHERE}. A place is good as long as its entry. */
  public Entry at(long place) {
    return index.entryOf(place);
  }

  /**
   * Locates {@code count} keys from {@code first} on, and loads their entries, in stages whose
   * loads overlap (see {@link Touch}).
   */
  public void locateAll(AskTable keys, int first, int count, long[] places) {
    index.locateAll(keys, first, count, places);
  }

  /**
   * Shows {@code visitor} the next few entries of {@code interval}, until it returns false. Entries
   * that move between two calls may be missed or shown twice.
   *
   * @return the cursor to go on from, or {@link #SCAN_OVER}
   */
  public long scan(Interval interval, long cursor, Predicate<Entry> visitor) {
    return index.scan(interval, cursor, visitor);
  }

  /** The number of the partition that a position belongs to. */
  public int partitionOf(long position) {
    return Slices.of(position) % partitions.size();
  }

  public Partition partition(int number) {
    return partitions.get(number);
  }

  public long count() {
    return partitions.stream().mapToLong(Partition::entries).sum();
  }

  public long evictions() {
    return partitions.stream().mapToLong(Partition::evictions).sum();
  }

  /** The part of {@link #bytes} that is on the heap. */
  public long heapBytes() {
    return pool.heapBytes();
  }

  /** All the memory that is held, the index included. */
  public long bytes() {
    return pool.heldBytes();
  }

  /**
   * Empties the index and frees the memory, once the partitions' threads are done with it. If a
   * reader is still pinned, the memory goes when this object is collected instead.
   */
  public void close() {
    index.clear();
    if (pins.reach(pins.graceEpoch())) {
      memory.clean();
    }
  }
}
