package dev.rangefence.cache.memory;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.core.internal.Touch;
import dev.rangefence.protocol.AskTable;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds entries by key: a table with linear probing for each slice, which one thread writes and any
 * thread reads. A slot is a {@code long} of hash, segment and offset, so the collector has nothing
 * to trace.
 *
 * <p>Writing a slot publishes its entry. A reader gets an entry that was in the index at some
 * moment during its call: a table that is replaced stays as it was. It may miss an entry that a
 * removal is shifting along, which costs it only a trip to the writer's loop.
 */
final class Index {
  private static final int OFFSET_BITS = 17;
  private static final int SEGMENT_BITS = 20;
  private static final int HASH_SHIFT = OFFSET_BITS + SEGMENT_BITS;
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;
  private static final int CURSOR_SLICE_SHIFT = Integer.SIZE + Byte.SIZE;
  private static final int MIN_SLOTS = 8;
  private static final int MAX_WITH_ONE_HASH = 8;
  private static final long[] NO_TABLE = new long[1];
  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);

  static final int MAX_SEGMENT_BYTES = Entry.ALIGNMENT << OFFSET_BITS;

  /** An entry's share of a table that has just doubled, and its ghost. */
  static final int MAX_BYTES_PER_ENTRY = 26;

  static final int MAX_SEGMENTS = 1 << SEGMENT_BITS;

  /**
   * The place of the entry that stands for absent keys: offset 0 of segment 0, which no real entry
   * has. Its hash bit only tells it from an empty slot.
   */
  static final long ABSENT = 1L << HASH_SHIFT;

  private static final long ABSENT_ADDRESS = Entry.absent();

  private final AtomicReferenceArray<long[]> tables = new AtomicReferenceArray<>(Slices.COUNT);

  /** Each table's length less one, which spares {@link #locateAll} a wait. It may lag behind. */
  private final int[] masks = new int[Slices.COUNT];

  private final int[] counts = new int[Slices.COUNT];
  private final long[] addressById;

  /** No segment has the id 0, so that an empty slot is 0. */
  Index(long[] addressById) {
    this.addressById = addressById;
    addressById[0] = ABSENT_ADDRESS;
    clear();
  }

  void clear() {
    for (int slice = 0; slice < Slices.COUNT; slice++) {
      tables.set(slice, NO_TABLE);
    }
  }

  /** Returns what the key's slot holds, or 0. */
  long locate(Key key) {
    return locate(key.position(), key.hashCode(), Raw.array(key), 0, key.length());
  }

  long locate(AskTable keys, int index) {
    return locate(
        keys.position(index),
        keys.hash(index),
        keys.bytes(),
        keys.offset(index),
        keys.length(index));
  }

  private long locate(long position, int keyHash, byte[] array, int offset, int length) {
    long[] table = tables.get(Slices.of(position));
    int mask = table.length - 1;
    int hash = hashBits(keyHash);
    for (int at = home(hash, mask); ; at = (at + 1) & mask) {
      long slot = (long) SLOT.getVolatile(table, at);
      if (slot == 0
          || (hashOf(slot) == hash && Entry.hasKey(addressOf(slot), array, offset, length))) {
        return slot;
      }
    }
  }

  /**
   * See {@link Entries#locateAll}. The loops that wait for memory are short and have no branch that
   * depends on what they load, so that the processor runs many of their turns at once.
   */
  void locateAll(AskTable keys, int first, int count, long[] places) {
    for (int i = 0; i < count; i++) {
      int slice = Slices.of(keys.position(first + i));
      int home = home(hashBits(keys.hash(first + i)), masks[slice]);
      places[i] = ((long) slice << Integer.SIZE) | home;
    }
    long touched = 0;
    for (int i = 0; i < count; i++) {
      long[] table = tables.getPlain((int) (places[i] >>> Integer.SIZE));
      touched += (int) places[i] < table.length ? table[(int) places[i]] : 0;
    }
    for (int i = 0; i < count; i++) {
      places[i] = guess(keys.position(first + i), keys.hash(first + i));
    }
    for (int i = 0; i < count; i++) {
      touched += Entry.touch(addressOf(places[i])); // An empty slot leads to the absent entry.
    }
    Touch.keep(touched);
    byte[] array = keys.bytes();
    for (int i = 0; i < count; i++) {
      int index = first + i;
      if (places[i] != 0
          && !Entry.hasKey(addressOf(places[i]), array, keys.offset(index), keys.length(index))) {
        places[i] = locate(keys, index);
      }
    }
  }

  /** As {@link #locate}, but by the hash alone, so that it reads no entry. */
  private long guess(long position, int keyHash) {
    long[] table = tables.get(Slices.of(position));
    int mask = table.length - 1;
    int hash = hashBits(keyHash);
    for (int at = home(hash, mask); ; at = (at + 1) & mask) {
      long slot = (long) SLOT.getVolatile(table, at);
      if (slot == 0 || hashOf(slot) == hash) {
        return slot;
      }
    }
  }

  /**
   * See {@link Entries#scan}. A cursor holds a slice, the size of its table and a slot. A table
   * that has changed size has a new order, and is walked from its start.
   */
  long scan(Interval interval, long cursor, Predicate<Entry> visitor) {
    int slice = Math.max((int) (cursor >>> CURSOR_SLICE_SHIFT), Slices.of(interval.first()));
    int from = (int) cursor & Integer.MAX_VALUE;
    int budget = Entries.ENTRIES_PER_SCAN;
    for (; slice <= Slices.of(interval.last()); slice++, from = 0) {
      long[] table = tables.get(slice);
      int sizeBits = Integer.numberOfTrailingZeros(table.length);
      for (int at = sizeBits == (byte) (cursor >>> Integer.SIZE) ? from : 0;
          at < table.length;
          at++) {
        long slot = (long) SLOT.getVolatile(table, at);
        if (slot != 0) {
          Entry entry = entryOf(slot);
          if ((interval.contains(entry.position()) && !visitor.test(entry)) || --budget == 0) {
            return ((long) slice << CURSOR_SLICE_SHIFT)
                | ((long) sizeBits << Integer.SIZE)
                | (at + 1);
          }
        }
      }
    }
    return Entries.SCAN_OVER;
  }

  /** False only if keys were chosen to collide. Each search would have to compare them all. */
  boolean hasPlaceFor(Key key) {
    long[] table = tables.get(Slices.of(key.position()));
    int mask = table.length - 1;
    int hash = hashBits(key.hashCode());
    int same = 0;
    for (int at = home(hash, mask); table[at] != 0; at = (at + 1) & mask) {
      same += hashOf(table[at]) == hash ? 1 : 0;
    }
    return same < MAX_WITH_ONE_HASH;
  }

  /** Adds an entry whose key is not here. Returns by how many bytes the tables grew. */
  long add(Entry entry) {
    int slice = Slices.of(entry.position());
    int slots = tables.get(slice).length;
    long growth =
        ++counts[slice] * 4L > slots * 3L ? resize(slice, Math.max(MIN_SLOTS, slots * 2)) : 0;
    place(tables.get(slice), slotOf(entry));
    return growth;
  }

  void relocate(Entry entry, Entry copy) {
    long[] table = tables.get(Slices.of(entry.position()));
    SLOT.setVolatile(table, placeOf(table, entry), slotOf(copy));
  }

  /** Returns by how many bytes the tables grew, which is zero or less. */
  long remove(Entry entry) {
    int slice = Slices.of(entry.position());
    long[] table = tables.get(slice);
    int mask = table.length - 1;
    int hole = placeOf(table, entry);
    for (int at = (hole + 1) & mask; table[at] != 0; at = (at + 1) & mask) {
      int distanceFromHome = (at - home(hashOf(table[at]), mask)) & mask;
      if (distanceFromHome >= ((at - hole) & mask)) {
        SLOT.setVolatile(table, hole, table[at]);
        hole = at;
      }
    }
    SLOT.setVolatile(table, hole, 0L);
    boolean roomy = --counts[slice] < table.length / 4 && table.length > MIN_SLOTS;
    return roomy ? resize(slice, table.length / 2) : 0;
  }

  private long resize(int slice, int slots) {
    long[] old = tables.get(slice);
    long[] table = new long[slots];
    for (long slot : old) {
      if (slot != 0) {
        place(table, slot);
      }
    }
    tables.set(slice, table);
    masks[slice] = slots - 1;
    return (long) Long.BYTES * (slots - old.length);
  }

  private static void place(long[] table, long slot) {
    int mask = table.length - 1;
    int at = home(hashOf(slot), mask);
    while (table[at] != 0) {
      at = (at + 1) & mask;
    }
    SLOT.setRelease(table, at, slot);
  }

  private static int placeOf(long[] table, Entry entry) {
    long slot = slotOf(entry);
    int mask = table.length - 1;
    int at = home(hashOf(slot), mask);
    while (table[at] != slot) {
      Invariant.check(table[at] != 0, "a live entry is in the index");
      at = (at + 1) & mask;
    }
    return at;
  }

  Entry entryOf(long slot) {
    return new Entry(addressById[segmentOf(slot)], segmentOf(slot), offsetOf(slot));
  }

  private long addressOf(long slot) {
    return addressById[segmentOf(slot)] + offsetOf(slot);
  }

  private static int segmentOf(long slot) {
    return (int) (slot >>> OFFSET_BITS) & (MAX_SEGMENTS - 1);
  }

  private static int offsetOf(long slot) {
    return ((int) slot & ((1 << OFFSET_BITS) - 1)) * Entry.ALIGNMENT;
  }

  @Nullable Entry find(Key key) {
    long slot = locate(key);
    return slot == 0 ? null : entryOf(slot);
  }

  private static long slotOf(Entry entry) {
    return ((long) hashBits(entry.hash()) << HASH_SHIFT)
        | ((long) entry.segmentId() << OFFSET_BITS)
        | (entry.offset() / Entry.ALIGNMENT);
  }

  /**
   * Where a hash's search starts. Each size of table has an order of its own. Otherwise a
   * hand-over, which walks a large table, would pile its entries onto one end of the new owner's
   * smaller one.
   */
  private static int home(int hash, int mask) {
    long mixed = (hash + ((long) mask << Integer.SIZE)) * GOLDEN_RATIO;
    return (int) (((mixed ^ (mixed >>> 29)) * GOLDEN_RATIO) >>> Integer.SIZE) & mask;
  }

  private static int hashBits(int hash) {
    return hash & ((1 << (Long.SIZE - HASH_SHIFT)) - 1);
  }

  private static int hashOf(long slot) {
    return (int) (slot >>> HASH_SHIFT);
  }
}
