package dev.rangefence.placement;

import dev.rangefence.core.Interval;
import dev.rangefence.placement.NodeReports.Lead;
import dev.rangefence.store.directory.NodeReport;
import dev.rangefence.store.directory.StorageCounters;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.directory.StorageOverview.Group;
import dev.rangefence.store.directory.StorageOverview.Node;
import dev.rangefence.store.directory.TabletInfo;
import dev.rangefence.store.directory.TabletPhase;
import dev.rangefence.store.directory.TabletRoute;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Puts the plan and the nodes' reports together, for operators. */
final class Overviews {
  private Overviews() {}

  static StorageOverview of(NodeReports reports, boolean settled) {
    List<Group> groups = new ArrayList<>();
    Map<TabletRoute, TabletInfo> reported = new HashMap<>();
    for (GroupPlan group : reports.plan.groups.values()) {
      Lead lead = reports.lead(group);
      if (lead == null) {
        groups.add(new Group(group.id(), group.members(), null, false, false, 0));
      } else {
        groups.add(
            new Group(
                group.id(),
                group.members(),
                lead.node(),
                reports.isWhole(group),
                reports.hasSpare(group, lead),
                lead.bytes()));
        lead.report().tablets().forEach(tablet -> reported.put(tablet.route(), tablet));
      }
    }
    List<TabletInfo> tablets =
        reports.plan.directory.routes(Interval.ALL).stream()
            .map(route ->
                reported.getOrDefault(route, new TabletInfo(route, TabletPhase.SERVING, 0, 0)))
            .toList();
    List<Node> nodes =
        reports.plan.nodes.values().stream().map(node -> describe(node, groups, reports)).toList();
    return new StorageOverview(nodes, groups, tablets, settled, reports.plan.backupMillis());
  }

  private static Node describe(Plan.Node node, List<Group> groups, NodeReports reports) {
    List<Group> held =
        groups.stream().filter(group -> group.members().contains(node.name())).toList();
    return new Node(
        node.name(),
        node.address(),
        reports.zoneOf(node.name()),
        reports.state(node.name()),
        held.size(),
        (int) held.stream().filter(group -> node.name().equals(group.leader())).count(),
        held.stream().mapToLong(Group::bytes).sum(),
        reports.lastReport(node.name()).map(NodeReport::counters).orElse(StorageCounters.ZERO));
  }
}
