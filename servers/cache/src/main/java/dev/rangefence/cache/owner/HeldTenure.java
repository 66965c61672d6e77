package dev.rangefence.cache.owner;

import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.internal.IntervalMap.Span;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A tenure whose phases the agent's loop changes. Other threads see them through one volatile
 * reference to an immutable search tree, which has a single node unless the range was split.
 */
final class HeldTenure implements Tenure {
  private record Node(long first, long last, Phase phase, @Nullable Node low, @Nullable Node high) {
    static @Nullable Node of(List<Span<Phase>> spans) {
      if (spans.isEmpty()) {
        return null;
      }
      int middle = spans.size() / 2;
      Span<Phase> span = spans.get(middle);
      return new Node(
          span.interval().first(),
          span.interval().last(),
          span.value(),
          of(spans.subList(0, middle)),
          of(spans.subList(middle + 1, spans.size())));
    }
  }

  private final long id;
  private final long firstEpoch;
  private final Lease lease;
  private final IntervalMap<Phase> phases = new IntervalMap<>();
  private volatile @Nullable Node root;
  private volatile long guardedSinceNanos;

  /** Replaced, never changed. It outlasts the tenure, for a reader that was paused. */
  private volatile List<Interval> suspended = List.of();

  HeldTenure(long id, long firstEpoch, Lease lease, Interval interval) {
    this.id = id;
    this.firstEpoch = firstEpoch;
    this.lease = lease;
    phases.put(interval, Phase.FENCING);
    root = Node.of(phases.spans());
  }

  @Override
  public long id() {
    return id;
  }

  @Override
  public long firstEpoch() {
    return firstEpoch;
  }

  @Override
  public Lease lease() {
    return lease;
  }

  @Override
  public Phase phaseAt(long position) {
    Node node = root;
    while (node != null) {
      if (position < node.first()) {
        node = node.low();
      } else if (position > node.last()) {
        node = node.high();
      } else {
        return node.phase();
      }
    }
    return Phase.ENDED;
  }

  @Override
  public long guardedSinceNanos() {
    return guardedSinceNanos;
  }

  @Override
  public boolean isSuspended(long position) {
    for (Interval part : suspended) {
      if (part.contains(position)) {
        return true;
      }
    }
    return false;
  }

  void suspend(Interval part) {
    suspended = Stream.concat(without(suspended, part), Stream.of(part)).toList();
  }

  void resume(Interval part) {
    suspended = without(suspended, part).toList();
  }

  private static Stream<Interval> without(List<Interval> all, Interval part) {
    return all.stream().flatMap(interval -> interval.minus(part).stream());
  }

  /** Where it serves and is not suspended. */
  List<Interval> servingIn(Interval window) {
    return Suspensions.without(
        phases.spans(window).stream()
            .filter(span -> span.value() == Phase.SERVING)
            .map(Span::interval)
            .toList(),
        suspended);
  }

  List<Interval> unbrokenIn(Interval window) {
    return phases.spans(window).stream()
        .map(Span::interval)
        .filter(part -> isUnbroken(part.first()))
        .toList();
  }

  /** Serves the positions of {@code window} that were waiting for their guard, if there are any. */
  boolean guarded(Interval window, long nowNanos) {
    for (Span<Phase> span : phases.spans(window)) {
      if (span.value() == Phase.FENCING) {
        guardedSinceNanos = nowNanos;
        advance(window, Phase.FENCING, Phase.SERVING);
        return true;
      }
    }
    return false;
  }

  /** Moves the positions of {@code window} that are in phase {@code from} on to the next phase. */
  void advance(Interval window, Phase from, Phase to) {
    phases.update(window, phase -> phase == from ? to : phase);
    root = Node.of(phases.spans());
  }

  void end(Interval window) {
    phases.remove(window);
    root = Node.of(phases.spans());
  }

  @Override
  public String toString() {
    return "tenure " + id;
  }
}
