package dev.rangefence.cache.owner;

import dev.rangefence.cache.owner.Tenure.Phase;
import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.protocol.map.PositionTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The tenure at each position. Tenures are tracked apart from ranges: a merged range holds several,
 * and a split one shares its tenure with its sibling. The agent's loop changes it; any thread
 * reads.
 */
final class Tenures {
  private volatile PositionTable<HeldTenure> table = PositionTable.empty();
  private final IntervalMap<Boolean> suspended = new IntervalMap<>();
  private long lastId;

  /** Null after a change. It is asked for ten times a second while the controllers are late. */
  private @Nullable List<Interval> unbroken;

  /**
   * Positions enter after they have begun to serve, and leave before they stop or are suspended.
   */
  private final ServingRuns serving = new ServingRuns();

  /** The id of the tenure that serves the position, or 0 if {@link #at} must be asked. */
  long servingIdAt(long position) {
    return serving.idAt(position);
  }

  private void noteServing(Interval part, HeldTenure tenure) {
    tenure.servingIn(part).forEach(run -> serving.put(run, tenure.id()));
  }

  @Nullable Tenure at(long position) {
    return table.get(position);
  }

  /** Begins a tenure wherever {@code interval} has none. */
  void begin(Interval interval, long firstEpoch, Lease lease) {
    IntervalMap<HeldTenure> present = new IntervalMap<>();
    table.forEach(interval, present::put);
    for (Interval gap : present.gaps(interval)) {
      table = table.with(gap, new HeldTenure(++lastId, firstEpoch, lease, gap));
    }
  }

  /** Returns whether any tenure began to serve. */
  boolean guarded(Interval interval, long nowNanos) {
    boolean[] began = {false};
    table.forEach(interval, (part, tenure) -> began[0] |= tenure.guarded(part, nowNanos));
    table.forEach(interval, this::noteServing);
    unbroken = null;
    return began[0];
  }

  void advance(Interval interval, Phase from, Phase to) {
    serving.remove(interval);
    table.forEach(interval, (part, tenure) -> tenure.advance(part, from, to));
  }

  /** Suspends the tenures in {@code interval} (L12), and returns where that is news. */
  List<Interval> suspend(Interval interval) {
    List<Interval> news = new ArrayList<>();
    for (Interval gap : suspended.gaps(interval)) {
      serving.remove(gap);
      table.forEach(
          gap,
          (part, tenure) -> {
            tenure.suspend(part);
            suspended.put(part, true);
            news.add(part);
          });
    }
    return news;
  }

  /** Returns whether anything in {@code interval} was suspended. */
  boolean resume(Interval interval) {
    List<Interval> parts = suspendedIn(interval);
    for (Interval part : parts) {
      suspended.remove(part);
      table.forEach(part, (run, tenure) -> tenure.resume(run));
      table.forEach(part, this::noteServing);
    }
    return !parts.isEmpty();
  }

  List<Interval> suspendedIn(Interval window) {
    return suspended.spans(window).stream().map(IntervalMap.Span::interval).toList();
  }

  boolean isAnySuspended() {
    return !suspended.isEmpty();
  }

  void forEach(BiConsumer<Interval, HeldTenure> action) {
    table.forEach(Interval.ALL, action);
  }

  /** Where a tenure is {@linkplain Tenure#isUnbroken unbroken}, with neighbours joined. */
  List<Interval> unbroken() {
    if (unbroken == null) {
      unbroken = findUnbroken();
    }
    return unbroken;
  }

  private List<Interval> findUnbroken() {
    List<Interval> runs = new ArrayList<>();
    forEach((held, tenure) -> {
      for (Interval part : tenure.unbrokenIn(held)) {
        boolean joins = !runs.isEmpty() && runs.getLast().precedes(part);
        runs.add(joins ? new Interval(runs.removeLast().first(), part.last()) : part);
      }
    });
    return runs;
  }

  List<Tenure.Run> runsIn(Interval interval) {
    List<Tenure.Run> runs = new ArrayList<>();
    table.forEach(interval, (part, tenure) -> runs.add(new Tenure.Run(part, tenure.id())));
    return runs;
  }

  /** Returns whether there was any tenure to end. */
  boolean end(Interval interval) {
    if (table.values(interval).isEmpty()) {
      return false;
    }
    serving.remove(interval);
    table.forEach(interval, (part, tenure) -> tenure.end(part));
    table = table.with(interval, null);
    suspended.remove(interval);
    unbroken = null;
    return true;
  }
}
