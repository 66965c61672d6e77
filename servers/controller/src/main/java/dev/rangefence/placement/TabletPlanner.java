package dev.rangefence.placement;

import dev.rangefence.placement.GroupPlan.Stage;
import dev.rangefence.placement.NodeReports.Lead;
import dev.rangefence.placement.Step.Send;
import dev.rangefence.store.directory.Order;
import dev.rangefence.store.directory.TabletInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Evens out the groups' weights by moving tablets, and empties the groups that are retiring. Each
 * group takes part in one move at a time.
 *
 * <p>A tablet's weight is its bytes, plus its share of all positions. Positions are hashes, so that
 * share is the traffic to expect, and it is what spreads a cluster that is still nearly empty.
 */
final class TabletPlanner {
  /** What an even share of the positions weighs. */
  private static final double SHARE_BYTES = 256 << 20;

  /** Two groups are left alone if they differ by less than this part of the mean. */
  private static final double TOLERANCE = 0.2;

  private record Load(GroupPlan group, List<TabletInfo> tablets, double weight) {
    boolean isRetiring() {
      return group.stage() == Stage.RETIRING;
    }
  }

  private final NodeReports reports;
  private final List<Step> steps = new ArrayList<>();

  private TabletPlanner(NodeReports reports) {
    this.reports = reports;
  }

  static List<Step> steps(NodeReports reports, Set<Integer> busy) {
    TabletPlanner planner = new TabletPlanner(reports);
    List<Load> free = new ArrayList<>();
    for (GroupPlan group : reports.plan.groups.values()) {
      Lead lead = reports.lead(group);
      if (lead == null || busy.contains(group.id())) {
        continue;
      }
      if (lead.isMovingTablets()) {
        planner.clearLeftover(group, lead);
      } else if (group.stage() == Stage.RETIRING
          ? !lead.owned().isEmpty()
          : reports.isWhole(group)) {
        free.add(
            new Load(group, lead.owned(), planner.weight(lead.bytes(), lead.tablets().share())));
      }
    }
    planner.pair(free);
    return planner.steps;
  }

  private void clearLeftover(GroupPlan group, Lead lead) {
    lead.report().tablets().stream()
        .filter(tablet ->
            !tablet.phase().isOwned() && reports.plan.directory.hasOvertaken(tablet.route()))
        .findFirst()
        .ifPresent(tablet -> steps.add(new Send(group.id(), new Order.Discard(tablet.route()))));
  }

  /** The heaviest gives to the lightest, the second heaviest to the second lightest, and so on. */
  private void pair(List<Load> loads) {
    double mean = meanWeight();
    loads.sort(Comparator.comparing(Load::isRetiring).thenComparingDouble(Load::weight));
    while (loads.size() >= 2 && !loads.getFirst().isRetiring()) {
      Load light = loads.removeFirst();
      Load heavy = loads.removeLast();
      double gap = heavy.weight() - light.weight();
      if (heavy.isRetiring()) {
        move(heavy.tablets().getFirst(), light);
      } else if (gap > TOLERANCE * mean && heavy.weight() > mean && light.weight() < mean) {
        narrow(gap, heavy, light);
      }
    }
  }

  /**
   * Moves the tablet that comes closest to closing the gap, and of two that come as close the one
   * with less to copy. If none is small enough, it makes one.
   */
  private void narrow(double gap, Load heavy, Load light) {
    Optional<TabletInfo> best =
        heavy.tablets().stream()
            .filter(tablet -> weight(tablet) < 0.75 * gap)
            .min(
                Comparator.<TabletInfo>comparingLong(
                        tablet -> Math.round(Math.abs(gap - 2 * weight(tablet))))
                    .thenComparingLong(TabletInfo::bytes));
    if (best.isPresent()) {
      move(best.get(), light);
    } else {
      heavy.tablets().stream()
          .map(TabletInfo::route)
          .filter(route -> route.bounds().first() < route.bounds().last())
          .findFirst()
          .ifPresent(
              route -> steps.add(new Send(route.group(), new Order.Split(route.bounds().first()))));
    }
  }

  private void move(TabletInfo tablet, Load to) {
    steps.add(
        new Send(
            tablet.route().group(),
            new Order.Move(tablet.route(), reports.plan.routeOf(to.group()))));
  }

  private double meanWeight() {
    long bytes =
        reports.plan.groups.values().stream()
            .flatMap(group -> Stream.ofNullable(reports.lead(group)))
            .mapToLong(Lead::bytes)
            .sum();
    long lasting =
        reports.plan.groups.values().stream().filter(g -> g.stage() != Stage.RETIRING).count();
    return (bytes + SHARE_BYTES * reports.plan.groups.size()) / lasting;
  }

  private double weight(TabletInfo tablet) {
    return weight(tablet.bytes(), tablet.route().bounds().share());
  }

  private double weight(long bytes, double share) {
    return bytes + share * SHARE_BYTES * reports.plan.groups.size();
  }
}
