package dev.rangefence.placement;

import static dev.rangefence.store.directory.TabletRoute.GENERATION_LEAP;

import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.placement.Step.Send;
import dev.rangefence.store.directory.Directory;
import dev.rangefence.store.directory.Holding;
import dev.rangefence.store.directory.NodeMessage.Holdings;
import dev.rangefence.store.directory.Order;
import dev.rangefence.store.directory.TabletPhase;
import dev.rangefence.store.directory.TabletRoute;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What the groups say that they have, laid side by side (G15). They answer at different moments,
 * but no move begins while the directory is rebuilt, and one that is under way shows on both sides.
 */
final class Inventory {
  private final List<Holding> all;
  private final IntervalMap<Holding> owners = new IntervalMap<>();
  private final SortedSet<Integer> rivals = new TreeSet<>();
  private final Set<Integer> later = new TreeSet<>();
  private final Directory forwards = new Directory();

  Inventory(Map<Integer, Holdings> groups) {
    this.all = groups.values().stream().flatMap(group -> group.tablets().stream()).toList();
    groups.values().forEach(group -> group.forwards().forEach(forwards::learn));
    for (Holding copy : all) {
      if (copy.phase().isOwned()) {
        Interval bounds = copy.route().bounds();
        owners.spans(bounds).forEach(other -> noteRivals(copy, other.value()));
        owners.gaps(bounds).forEach(gap -> owners.put(gap, copy));
      }
    }
  }

  /**
   * Takes what a replica of a group with no leader has. It may only lag, so it counts as a second
   * copy only if it arrived after the one that would be served.
   */
  void compare(Holdings leaderless) {
    for (Holding copy : leaderless.tablets()) {
      owners.spans(copy.route().bounds()).stream()
          .filter(other -> copy.phase().isOwned() && copy.arrivedAfter(other.value()))
          .forEach(other -> noteRivals(copy, other.value()));
    }
  }

  private void noteRivals(Holding one, Holding other) {
    for (Holding copy : List.of(one, other)) {
      rivals.add(copy.route().group());
      if (copy.arrivedAfter(one) || copy.arrivedAfter(other)) {
        later.add(copy.route().group());
      }
    }
  }

  /** Whether a move is under way that will end by itself. Nothing else holds until it has. */
  boolean isMoving() {
    return all.stream()
        .anyMatch(copy ->
            copy.phase().isOwned()
                ? copy.phase() != TabletPhase.SERVING
                : copy.phase() == TabletPhase.INCOMING && hasSender(copy.route()));
  }

  /** The groups that own a position which another owns too. */
  SortedSet<Integer> rivals() {
    return rivals;
  }

  /** Whether {@code rival} got some of the disputed positions after the other group had them. */
  boolean hasALaterCopy(int rival) {
    return later.contains(rival);
  }

  /** Drops the copies that a move left behind, and those that nobody will finish. */
  List<Send> cleanUp() {
    return all.stream()
        .filter(copy -> !copy.phase().isOwned())
        .filter(copy ->
            copy.phase() == TabletPhase.INCOMING || !owners.spans(copy.route().bounds()).isEmpty())
        .map(copy -> new Send(copy.route().group(), new Order.Discard(copy.route())))
        .toList();
  }

  List<Interval> unowned() {
    return owners.gaps(Interval.ALL);
  }

  /**
   * Gives every unowned position to the group that still has its records, or else to an heir.
   *
   * @param nextGroup rises with each recovery. So the tablets' generation does too, though every
   *     tablet that an earlier recovery started may be among those that are lost now.
   */
  List<Send> adoptions(int heir, int nextGroup) {
    long highest =
        Stream.concat(all.stream().map(Holding::route), forwards.routes(Interval.ALL).stream())
            .mapToLong(TabletRoute::generation)
            .max()
            .orElse(0);
    long generation = GENERATION_LEAP + Math.max(highest, nextGroup * GENERATION_LEAP);
    IntervalMap<Integer> heirs = new IntervalMap<>();
    List<TabletRoute> routes = new ArrayList<>();
    List<TabletRoute> sent =
        all.stream()
            .filter(copy -> copy.phase() == TabletPhase.HANDED_OVER)
            .map(Holding::route)
            .sorted(Comparator.comparingLong(TabletRoute::generation).reversed())
            .toList();
    for (TabletRoute route : sent) {
      if (heirs.spans(route.bounds()).isEmpty()) {
        heirs.put(route.bounds(), route.group());
        routes.add(new TabletRoute(route.bounds(), generation, route.group()));
      }
    }
    unowned().stream()
        .flatMap(gap -> heirs.gaps(gap).stream())
        .forEach(rest -> routes.add(new TabletRoute(rest, generation, heir)));
    return routes.stream().map(route -> new Send(route.group(), new Order.Adopt(route))).toList();
  }

  List<TabletRoute> routes() {
    return all.stream().map(Holding::route).toList();
  }

  private boolean hasSender(TabletRoute arriving) {
    return all.stream()
        .anyMatch(copy ->
            copy.phase() == TabletPhase.HANDED_OVER
                && copy.route().bounds().equals(arriving.bounds())
                && copy.route().generation() == arriving.generation());
  }
}
