package dev.rangefence.core.internal;

import dev.rangefence.core.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Maps positions to values, an interval at a time. There may be gaps. Neighbours with equal values
 * are always one span, so the size depends only on the content, not on how it came about. One
 * thread only.
 */
public final class IntervalMap<V> {
  /** A run of positions with one value. */
  public record Span<V>(Interval interval, V value) {}

  private final TreeMap<Long, Span<V>> byFirst = new TreeMap<>();

  public @Nullable V get(long position) {
    Span<V> span = spanAt(position);
    return span == null ? null : span.value();
  }

  /** Returns the whole span that holds {@code position}. */
  public @Nullable Span<V> spanAt(long position) {
    Map.Entry<Long, Span<V>> floor = byFirst.floorEntry(position);
    return floor != null && floor.getValue().interval().contains(position)
        ? floor.getValue()
        : null;
  }

  /** Returns a copy of all spans, in order. */
  public List<Span<V>> spans() {
    return new ArrayList<>(byFirst.values());
  }

  /** Returns a copy of the spans inside {@code window}, cut to fit it, in order. */
  public List<Span<V>> spans(Interval window) {
    List<Span<V>> result = new ArrayList<>();
    for (Span<V> span : touching(window)) {
      Interval part = span.interval().intersection(window);
      if (part != null) {
        result.add(new Span<>(part, span.value()));
      }
    }
    return result;
  }

  /** Returns the parts of {@code window} that have no value, in order. */
  public List<Interval> gaps(Interval window) {
    List<Interval> gaps = new ArrayList<>(List.of(window));
    for (Span<V> span : touching(window)) {
      gaps.addAll(gaps.remove(gaps.size() - 1).minus(span.interval()));
    }
    return gaps;
  }

  public void put(Interval interval, V value) {
    Span<V> old = byFirst.get(interval.first());
    if (old == null || !old.interval().equals(interval)) {
      remove(interval);
    }
    long first = interval.first();
    long last = interval.last();
    Span<V> before = first == Long.MIN_VALUE ? null : spanAt(first - 1);
    if (before != null && before.value().equals(value)) {
      byFirst.remove(first);
      first = before.interval().first();
    }
    Span<V> after = last == Long.MAX_VALUE ? null : spanAt(last + 1);
    if (after != null && after.value().equals(value)) {
      byFirst.remove(after.interval().first());
      last = after.interval().last();
    }
    byFirst.put(first, new Span<>(new Interval(first, last), value));
  }

  /** Replaces each value inside {@code window}. Gaps stay gaps. */
  public void update(Interval window, UnaryOperator<V> change) {
    for (Span<V> span : spans(window)) {
      put(span.interval(), change.apply(span.value()));
    }
  }

  public void remove(Interval interval) {
    for (Span<V> span : touching(interval)) {
      byFirst.remove(span.interval().first());
      for (Interval rest : span.interval().minus(interval)) {
        byFirst.put(rest.first(), new Span<>(rest, span.value()));
      }
    }
  }

  public void clear() {
    byFirst.clear();
  }

  /** The number of spans. */
  public int size() {
    return byFirst.size();
  }

  public boolean isEmpty() {
    return byFirst.isEmpty();
  }

  private List<Span<V>> touching(Interval window) {
    Span<V> leftmost = spanAt(window.first());
    if (byFirst.isEmpty() || (leftmost != null && leftmost.interval().contains(window))) {
      return leftmost == null ? List.of() : List.of(leftmost);
    }
    long from = leftmost == null ? window.first() : leftmost.interval().first();
    return new ArrayList<>(byFirst.subMap(from, true, window.last(), true).values());
  }

  @Override
  public String toString() {
    return byFirst.values().toString();
  }
}
