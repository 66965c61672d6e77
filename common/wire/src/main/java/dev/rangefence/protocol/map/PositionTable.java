package dev.rangefence.protocol.map;

import dev.rangefence.core.Interval;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from positions to values, for many readers and frequent small changes.
 *
 * <p>Positions are hashes, so boundaries are spread evenly. The top ten bits of a position choose a
 * bucket, and a binary search does the rest. A change copies the list of buckets and those that it
 * touches, and shares all others: about 5 KB with 64,000 boundaries.
 */
public final class PositionTable<V> {
  private static final int BUCKETS = 1024;
  private static final int SHIFT = Long.SIZE - Integer.numberOfTrailingZeros(BUCKETS);

  private static final Shared<Bucket> SHARED = new Shared<>();

  /** Most buckets have no boundary, and their value stands in their place: a lookup is one load. */
  private final @Nullable Object[] buckets;

  private PositionTable(@Nullable Object[] buckets) {
    this.buckets = buckets;
  }

  public static <V> PositionTable<V> empty() {
    return new PositionTable<>(new Object[BUCKETS]);
  }

  public @Nullable V get(long position) {
    Object found = buckets[bucketOf(position)];
    return cast(found instanceof Bucket bucket ? bucket.values[bucket.slotOf(position)] : found);
  }

  /** Loads the position's bucket, so that a later {@link #get} need not wait for memory. */
  int touch(long position) {
    return buckets[bucketOf(position)] == null ? 0 : 1;
  }

  /** Visits, in order, each longest run of positions in {@code window} that has one value. */
  public void forEach(Interval window, BiConsumer<Interval, V> visitor) {
    long first = window.first();
    V current = get(first);
    for (int b = bucketOf(first); b <= bucketOf(window.last()); b++) {
      if (Objects.equals(buckets[b], current)) {
        continue;
      }
      Bucket bucket = Bucket.unpack(buckets[b]);
      for (int slot = 0; slot < bucket.values.length; slot++) {
        long start = slot == 0 ? startOf(b) : bucket.cuts[slot - 1];
        V value = cast(bucket.values[slot]);
        if (start > first && start <= window.last() && !Objects.equals(value, current)) {
          if (current != null) {
            visitor.accept(new Interval(first, start - 1), current);
          }
          first = start;
          current = value;
        }
      }
    }
    if (current != null) {
      visitor.accept(new Interval(first, window.last()), current);
    }
  }

  /** The value of each run in {@code window}, in order. */
  public List<V> values(Interval window) {
    List<V> values = new ArrayList<>();
    forEach(window, (run, value) -> values.add(value));
    return values;
  }

  /** The number of runs with a value, which may be too low by up to 1,024. */
  public int roughSize() {
    int size = 0;
    for (Object packed : buckets) {
      if (packed instanceof Bucket bucket) {
        for (int slot = 1; slot < bucket.values.length; slot++) {
          size += bucket.values[slot] == null ? 0 : 1;
        }
      }
    }
    return size;
  }

  /** Returns a table in which {@code interval} has {@code value}, or is a gap if that is null. */
  public PositionTable<V> with(Interval interval, @Nullable V value) {
    Editor<V> editor = edit();
    editor.put(interval, value);
    return editor.finish();
  }

  /** Starts a series of changes, for which the list of buckets is copied once. */
  public Editor<V> edit() {
    return new Editor<>(buckets.clone());
  }

  /** Makes one new table. Not to be used after {@link #finish}. */
  public static final class Editor<V> {
    private final @Nullable Object[] buckets;
    private final BitSet changed = new BitSet(BUCKETS);

    private Editor(@Nullable Object[] buckets) {
      this.buckets = buckets;
    }

    public void put(Interval interval, @Nullable V value) {
      for (int b = bucketOf(interval.first()); b <= bucketOf(interval.last()); b++) {
        Interval bounds = new Interval(startOf(b), startOf(b + 1) - 1);
        buckets[b] = Bucket.unpack(buckets[b]).with(bounds, interval, value).pack();
        changed.set(b);
      }
    }

    public PositionTable<V> finish() {
      return new PositionTable<>(buckets);
    }

    /** Takes the changed buckets from other tables of the process, where those have equal ones. */
    PositionTable<V> finishShared() {
      for (int b = changed.nextSetBit(0); b >= 0; b = changed.nextSetBit(b + 1)) {
        if (buckets[b] instanceof Bucket bucket) {
          buckets[b] = SHARED.of(bucket);
        }
      }
      return finish();
    }
  }

  private static int bucketOf(long position) {
    return (int) (position >> SHIFT) + BUCKETS / 2;
  }

  private static long startOf(int bucket) {
    return (long) (bucket - BUCKETS / 2) << SHIFT;
  }

  @SuppressWarnings("unchecked") // Only an Editor<V> stores values.
  private @Nullable V cast(@Nullable Object value) {
    return (V) value;
  }

  /** Value {@code i + 1} holds from cut {@code i} on. Neighbours are never equal. */
  private static final class Bucket {
    private static final long[] NO_CUTS = {};

    final long[] cuts;
    final @Nullable Object[] values;

    Bucket(long[] cuts, @Nullable Object[] values) {
      this.cuts = cuts;
      this.values = values;
    }

    static Bucket unpack(@Nullable Object packed) {
      return packed instanceof Bucket bucket
          ? bucket
          : new Bucket(NO_CUTS, new @Nullable Object[] {packed});
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Bucket that
          && Arrays.equals(cuts, that.cuts)
          && Arrays.equals(values, that.values);
    }

    @Override
    public int hashCode() {
      return 31 * Arrays.hashCode(cuts) + Arrays.hashCode(values);
    }

    @Nullable Object pack() {
      return cuts.length == 0 ? values[0] : this;
    }

    int slotOf(long position) {
      int found = Arrays.binarySearch(cuts, position);
      return found >= 0 ? found + 1 : -found - 1;
    }

    Bucket with(Interval bounds, Interval changed, @Nullable Object value) {
      int before = changed.first() <= bounds.first() ? 0 : slotOf(changed.first() - 1) + 1;
      int after = changed.last() >= bounds.last() ? values.length : slotOf(changed.last() + 1);
      boolean joinsLeft = before > 0 && Objects.equals(values[before - 1], value);
      boolean joinsRight = after < values.length && Objects.equals(values[after], value);
      int middle = joinsLeft ? before - 1 : before;
      int resume = joinsRight ? after + 1 : after;
      int tail = values.length - resume;

      @Nullable Object[] newValues = Arrays.copyOf(values, middle + 1 + tail);
      newValues[middle] = value;
      System.arraycopy(values, resume, newValues, middle + 1, tail);

      long[] newCuts = Arrays.copyOf(cuts, middle + tail);
      if (middle > 0 && !joinsLeft) {
        newCuts[middle - 1] = changed.first();
      }
      if (tail > 0) {
        newCuts[middle] = joinsRight ? cuts[after] : changed.last() + 1;
        System.arraycopy(cuts, resume, newCuts, middle + 1, tail - 1);
      }
      return new Bucket(newCuts, newValues);
    }
  }
}
