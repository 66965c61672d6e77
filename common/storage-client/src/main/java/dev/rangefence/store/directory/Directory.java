package dev.rangefence.store.directory;

import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.IntervalMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest route heard of for each position. It is only ever a hint: a group checks for itself
 * that it has the tablet (G7). One thread only.
 */
public final class Directory {
  private static final int NO_GROUP = -1;

  private final IntervalMap<TabletRoute> routes = new IntervalMap<>();
  private final Map<Integer, Long> losses = new TreeMap<>();

  /** Takes {@code route} wherever nothing newer is known, and says whether that was anywhere. */
  public boolean learn(TabletRoute route) {
    List<Interval> outdated = outdatedBy(route);
    for (Interval part : outdated) {
      noteLosses(part);
      routes.put(part, route);
    }
    return !outdated.isEmpty();
  }

  /** A count that rises whenever a route to {@code group} is replaced. */
  public long lossesOf(int group) {
    return losses.getOrDefault(group, 0L);
  }

  /** Whether all of the route's positions go to its group, at whichever generation. */
  public boolean agreesWith(TabletRoute route) {
    return routes.gaps(route.bounds()).isEmpty()
        && routes.spans(route.bounds()).stream()
            .allMatch(span -> span.value().group() == route.group());
  }

  public boolean isNews(TabletRoute route) {
    return !outdatedBy(route).isEmpty();
  }

  /** Whether any of the route's positions has reached a later generation. */
  public boolean hasOvertaken(TabletRoute route) {
    return routes.spans(route.bounds()).stream()
        .anyMatch(span -> span.value().generation() > route.generation());
  }

  public boolean isEmpty() {
    return routes.isEmpty();
  }

  public @Nullable TabletRoute at(long position) {
    return routes.get(position);
  }

  /**
   * The routes inside {@code window}, in order, each cut to the part for which it is the newest.
   */
  public List<TabletRoute> routes(Interval window) {
    return routes.spans(window).stream().map(Directory::cut).toList();
  }

  /** Up to {@code limit} neighbouring routes, from the one at {@code position} on. */
  public List<TabletRoute> page(long position, int limit) {
    List<TabletRoute> page = new ArrayList<>();
    IntervalMap.Span<TabletRoute> span = routes.spanAt(position);
    while (span != null && page.size() < limit) {
      page.add(cut(span));
      long last = span.interval().last();
      span = last == Long.MAX_VALUE ? null : routes.spanAt(last + 1);
    }
    return page;
  }

  public List<Interval> gaps(Interval window) {
    return routes.gaps(window);
  }

  /** Cuts {@code intervals} into one share for each group, and one for what has no route. */
  public List<List<Interval>> byGroup(List<Interval> intervals) {
    Map<Integer, List<Interval>> shares = new TreeMap<>();
    IntervalMap.Span<TabletRoute> tablet = null;
    for (Interval interval : intervals) {
      if (tablet == null || !tablet.interval().contains(interval)) {
        tablet = routes.spanAt(interval.first());
      }
      if (tablet != null && tablet.interval().contains(interval)) { // As nearly every range is.
        shares.computeIfAbsent(tablet.value().group(), _ -> new ArrayList<>()).add(interval);
        continue;
      }
      for (TabletRoute route : routes(interval)) {
        shares.computeIfAbsent(route.group(), _ -> new ArrayList<>()).add(route.bounds());
      }
      for (Interval gap : gaps(interval)) {
        shares.computeIfAbsent(NO_GROUP, _ -> new ArrayList<>()).add(gap);
      }
    }
    return List.copyOf(shares.values());
  }

  public void clear() {
    noteLosses(Interval.ALL);
    routes.clear();
  }

  private void noteLosses(Interval part) {
    routes.spans(part).forEach(span -> losses.merge(span.value().group(), 1L, Long::sum));
  }

  private static TabletRoute cut(IntervalMap.Span<TabletRoute> span) {
    return new TabletRoute(span.interval(), span.value().generation(), span.value().group());
  }

  private List<Interval> outdatedBy(TabletRoute route) {
    List<Interval> parts = new ArrayList<>(routes.gaps(route.bounds()));
    for (IntervalMap.Span<TabletRoute> span : routes.spans(route.bounds())) {
      if (span.value().generation() < route.generation()) {
        parts.add(span.interval());
      }
    }
    return parts;
  }
}
