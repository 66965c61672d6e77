package dev.rangefence.placement;

import static java.util.Objects.requireNonNull;

import dev.rangefence.placement.NodeReports.Lead;
import dev.rangefence.placement.Step.Send;
import dev.rangefence.store.directory.Order;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Evens out how many groups each node leads, since leaders do all the reading.
 *
 * <p>A node that leads two groups may share none with a node that leads none, so this searches for
 * the shortest chain of transfers between them. It orders the chain's last link, which makes nobody
 * worse off and leaves a shorter chain for the next round.
 */
final class LeaderPlanner {
  /** A slow node counts as leading so many more, so it gives its last to a node that has one. */
  private static final int SLOW_NODES_BURDEN = 2;

  private final NodeReports reports;
  private final IntPredicate unavailable;
  private final Map<String, List<GroupPlan>> led = new TreeMap<>();
  private final Set<String> visited = new HashSet<>();

  private LeaderPlanner(NodeReports reports, IntPredicate unavailable) {
    this.reports = reports;
    this.unavailable = unavailable;
  }

  static List<Step> steps(NodeReports reports, IntPredicate unavailable) {
    LeaderPlanner planner = new LeaderPlanner(reports, unavailable);
    for (GroupPlan group : reports.plan.groups.values()) {
      Lead lead = reports.lead(group);
      if (lead == null && group.members().stream().allMatch(reports::isUp)) {
        return List.of(); // It is about to have a leader, and the counts would be wrong till then.
      } else if (lead != null && group.stage() == GroupPlan.Stage.ACTIVE) {
        planner.led.computeIfAbsent(lead.node(), _ -> new ArrayList<>()).add(group);
      }
    }
    return planner.led.keySet().stream()
        .<Step>flatMap(node -> planner.relieve(node).stream())
        .toList();
  }

  private Optional<Send> relieve(String node) {
    int enough = groupsOf(node).size() - 2 + (reports.isSlow(node) ? SLOW_NODES_BURDEN : 0);
    Deque<String> frontier = new ArrayDeque<>(List.of(node));
    Set<String> seen = new HashSet<>(visited);
    while (enough >= 0 && !frontier.isEmpty()) {
      for (GroupPlan group : groupsOf(frontier.remove())) {
        for (String heir : heirs(group)) {
          if (!seen.add(heir)) {
            continue;
          }
          if (groupsOf(heir).size() <= enough) {
            visited.addAll(group.members());
            return Optional.of(new Send(group.id(), new Order.TransferLead(heir)));
          }
          frontier.add(heir);
        }
      }
    }
    return Optional.empty();
  }

  /**
   * A change of leader would abort a tablet's move. It also interrupts a snapshot's copy, which is
   * worth it only to relieve a slow node.
   */
  private List<String> heirs(GroupPlan group) {
    Lead lead = requireNonNull(reports.lead(group));
    if (unavailable.test(group.id())
        || group.leaving() != null
        || lead.isMovingTablets()
        || (!reports.isSlow(lead.node())
            && group.members().stream().anyMatch(node -> reports.isCatchingUp(node, group)))) {
      return List.of();
    }
    return group.members().stream()
        .filter(node ->
            !node.equals(lead.node())
                && reports.isUp(node)
                && !reports.isSlow(node)
                && !isRefilling(node)
                && reports.isHealthyVoter(node, group, lead))
        .toList();
  }

  /** Its disk is then so busy that the writes of a group which it led could stall for seconds. */
  private boolean isRefilling(String node) {
    return reports.plan.groupsOn(node).stream().anyMatch(it -> reports.isCatchingUp(node, it));
  }

  private List<GroupPlan> groupsOf(String node) {
    return led.getOrDefault(node, List.of());
  }
}
