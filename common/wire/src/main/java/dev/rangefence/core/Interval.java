package dev.rangefence.core;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The positions from {@code first} to {@code last}, both included, in signed order. Never empty.
 */
public record Interval(long first, long last) {
  public static final Interval ALL = new Interval(Long.MIN_VALUE, Long.MAX_VALUE);

  public Interval {
    if (first > last) {
      throw new IllegalArgumentException("an interval cannot end before it starts");
    }
  }

  public static Interval at(long position) {
    return new Interval(position, position);
  }

  public boolean contains(long position) {
    return first <= position && position <= last;
  }

  public boolean contains(Interval other) {
    return first <= other.first && other.last <= last;
  }

  public boolean overlaps(Interval other) {
    return first <= other.last && other.first <= last;
  }

  /** Whether {@code next} starts right after this ends. */
  public boolean precedes(Interval next) {
    return last != Long.MAX_VALUE && last + 1 == next.first;
  }

  public @Nullable Interval intersection(Interval other) {
    return overlaps(other)
        ? new Interval(Math.max(first, other.first), Math.min(last, other.last))
        : null;
  }

  /** Returns the zero, one or two parts of this that {@code other} leaves, in order. */
  public List<Interval> minus(Interval other) {
    if (!overlaps(other)) {
      return List.of(this);
    }
    List<Interval> rest = new ArrayList<>(2);
    if (first < other.first) {
      rest.add(new Interval(first, other.first - 1));
    }
    if (other.last < last) {
      rest.add(new Interval(other.last + 1, last));
    }
    return rest;
  }

  /** The last position of the lower half. */
  public long middle() {
    return first + ((last - first) >>> 1);
  }

  /** This interval's share of all positions, from 0 to 1. */
  public double share() {
    return size().doubleValue() / 0x1p64;
  }

  /** Cuts this into {@code parts} intervals of nearly equal size. */
  public List<Interval> divide(int parts) {
    List<Interval> result = new ArrayList<>(parts);
    long start = first;
    for (int i = 1; i <= parts; i++) {
      BigInteger offset = size().multiply(BigInteger.valueOf(i)).divide(BigInteger.valueOf(parts));
      long end = first + offset.longValue() - 1;
      result.add(new Interval(start, end));
      start = end + 1;
    }
    return result;
  }

  private BigInteger size() {
    return BigInteger.valueOf(last).subtract(BigInteger.valueOf(first)).add(BigInteger.ONE);
  }

  /** Gives both ends in hexadecimal, offset so that the texts sort as the positions do. */
  @Override
  public String toString() {
    return String.format("%016x-%016x", first ^ Long.MIN_VALUE, last ^ Long.MIN_VALUE);
  }
}
