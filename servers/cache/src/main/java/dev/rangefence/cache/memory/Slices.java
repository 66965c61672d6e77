package dev.rangefence.cache.memory;

import static java.util.Objects.requireNonNull;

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

  public static Interval bounds(int slice) {
    long first = ((long) slice << SHIFT) ^ Long.MIN_VALUE;
    return new Interval(first, first + (1L << SHIFT) - 1);
  }

  /** Cuts {@code interval} wherever a slice ends. */
  public static List<Interval> cut(Interval interval) {
    List<Interval> parts = new ArrayList<>();
    for (int slice = of(interval.first()); slice <= of(interval.last()); slice++) {
      parts.add(requireNonNull(bounds(slice).intersection(interval)));
    }
    return parts;
  }
}
