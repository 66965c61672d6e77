package dev.rangefence.cache.owner;

import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.IntervalMap;
import java.util.List;
import java.util.function.Supplier;

/**
 * Lets a lease lapse at some positions only (L12). A suspended tenure answers no hit and sends no
 * write there, and keeps its entries, just as under a lease that has lapsed. One loop only.
 *
 * <p>A server has one deadline, so that a hit reads the clock once. Whoever moves that deadline
 * first suspends every position for which it has no word. No reader and no read lease can then pair
 * an answer from before the suspension with the deadline from after it.
 */
final class Suspensions {
  private final Tenures tenures;
  private final Supplier<DataPath> dataPath;

  Suspensions(Tenures tenures, Supplier<DataPath> dataPath) {
    this.tenures = tenures;
    this.dataPath = dataPath;
  }

  /** Call it before {@code lease} is extended. */
  void suspend(List<Interval> intervals, HeldLease lease) {
    List<Interval> news = intervals.stream().flatMap(i -> tenures.suspend(i).stream()).toList();
    if (!news.isEmpty()) {
      lease.replaceView();
      // Nobody waits for this recall, but no reply extends a read lease ahead of it (R4).
      news.forEach(interval -> dataPath.get().recall(interval, () -> {}));
    }
  }

  /** Call it once it is known that nobody else has served {@code intervals}. */
  void resume(List<Interval> intervals) {
    boolean any = false;
    for (Interval interval : intervals) {
      any |= tenures.resume(interval);
    }
    if (any) {
      dataPath.get().leaseChanged(true);
    }
  }

  /** The suspended positions whose guards went in, so that storage can speak for them. */
  List<Interval> resumable() {
    return tenures.isAnySuspended()
        ? tenures.unbroken().stream().flatMap(run -> tenures.suspendedIn(run).stream()).toList()
        : List.of();
  }

  static List<Interval> without(List<Interval> all, List<Interval> some) {
    if (some.isEmpty()) {
      return all;
    }
    IntervalMap<Boolean> rest = new IntervalMap<>();
    all.forEach(interval -> rest.put(interval, true));
    some.forEach(rest::remove);
    return rest.spans().stream().map(IntervalMap.Span::interval).toList();
  }
}
