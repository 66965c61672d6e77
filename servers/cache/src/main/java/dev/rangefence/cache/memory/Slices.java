package dev.rangefence.cache.memory;

import dev.rangefence.core.Interval;
import java.util.ArrayList;
import java.util.List;

/**
 * A fixed cut of the positions into equal slices. Tables are kept per slice, so that whatever
 * concerns one range can be found without looking at the others.
 */
public final class Slices {
  private static final int SHIFT = 52;

  public static final int COUNT = 1 << (Long.SIZE - SHIFT);

  private Slices() {}

  /** Slices are numbered in the order of their positions. */
  public static int of(long position) {
    return (int) ((position ^ Long.MIN_VALUE) >>> SHIFT);
  }

  /** Whether {@code interval} has all of the slice that it starts in. */
  public static boolean isWhole(Interval interval) {
    long inSlice = (1L << SHIFT) - 1;
    return (interval.first() & inSlice) == 0 && interval.last() >= interval.first() + inSlice;
  }

  /** Cuts {@code interval} wherever a slice ends. */
  public static List<Interval> cut(Interval interval) {
    List<Interval> parts = new ArrayList<>();
    for (long slice = of(interval.first()); slice <= of(interval.last()); slice++) {
      long first = (slice << SHIFT) ^ Long.MIN_VALUE;
      long last = first + (1L << SHIFT) - 1;
      parts.add(new Interval(Math.max(first, interval.first()), Math.min(last, interval.last())));
    }
    return parts;
  }
}
