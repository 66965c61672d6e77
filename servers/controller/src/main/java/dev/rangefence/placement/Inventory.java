package dev.rangefence.placement;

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
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the groups say that they have, laid side by side (G15). They answer at different moments,
 * but no move begins while the directory is rebuilt, and one that is under way shows on both sides.
 */
final class Inventory {
  /** Puts a tablet that starts afresh above every copy on disks that have not been heard. */
  private static final long GENERATION_LEAP = 1L << 32;

  private final List<Holding> all;
  private final IntervalMap<Holding> newest = new IntervalMap<>();
  private final List<Holding> outdated;
  private final Directory forwards = new Directory();

  Inventory(Map<Integer, Holdings> groups) {
    this.all = groups.values().stream().flatMap(group -> group.tablets().stream()).toList();
    groups.values().forEach(group -> group.forwards().forEach(forwards::learn));
    for (Holding copy : all) {
      if (copy.phase().isOwned()) {
        Interval bounds = copy.route().bounds();
        newest.update(bounds, other -> copy.isNewerThan(other) ? copy : other);
        newest.gaps(bounds).forEach(gap -> newest.put(gap, copy));
      }
    }
    this.outdated =
        owned()
            .filter(copy ->
                newest.spans(copy.route().bounds()).stream()
                    .anyMatch(it -> !it.value().equals(copy)))
            .toList();
  }

  /** Whether a move is under way that will end by itself. Nothing else holds until it has. */
  boolean isMoving() {
    return all.stream()
        .anyMatch(copy ->
            copy.phase().isOwned()
                ? copy.phase() != TabletPhase.SERVING
                : copy.phase() == TabletPhase.INCOMING && hasSender(copy.route()));
  }

  boolean hasTwoCopies() {
    return !outdated.isEmpty();
  }

  /**
   * Whether a group has nothing but later copies of what others still have. Those others are then a
   * whole history without it, and may have taken writes.
   */
  boolean hasTwoHistories() {
    Map<Integer, List<Holding>> groups =
        owned().collect(Collectors.groupingBy(copy -> copy.route().group()));
    return groups.values().stream()
        .anyMatch(copies -> copies.stream().allMatch(this::displacesAnother));
  }

  /** Whether a recovery may have started the tablet empty. */
  static boolean mayBeAdopted(TabletRoute tablet) {
    return tablet.generation() >= GENERATION_LEAP;
  }

  private boolean displacesAnother(Holding copy) {
    return outdated.stream()
        .anyMatch(other ->
            other.route().bounds().overlaps(copy.route().bounds()) && copy.isNewerThan(other));
  }

  private Stream<Holding> owned() {
    return all.stream().filter(copy -> copy.phase().isOwned());
  }

  /** Drops the copies that are outdated, and those that nobody will finish. */
  List<Send> cleanUp() {
    List<Send> orders = new ArrayList<>();
    for (Holding copy : all) {
      TabletRoute route = copy.route();
      if (copy.phase().isOwned()) {
        newest.spans(route.bounds()).stream()
            .filter(span -> !span.value().equals(copy))
            .findFirst()
            .ifPresent(span ->
                orders.add(new Send(route.group(), new Order.Cede(route, span.interval()))));
      } else if (copy.phase() == TabletPhase.INCOMING || !newest.spans(route.bounds()).isEmpty()) {
        orders.add(new Send(route.group(), new Order.Discard(route)));
      }
    }
    return orders;
  }

  List<Interval> unowned() {
    return newest.gaps(Interval.ALL);
  }

  /** Gives every unowned position to the group that still has its records, or else to an heir. */
  List<Send> adoptions(int heir) {
    long generation =
        GENERATION_LEAP
            + Stream.concat(
                    all.stream().map(Holding::route), forwards.routes(Interval.ALL).stream())
                .mapToLong(TabletRoute::generation)
                .max()
                .orElse(0);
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
