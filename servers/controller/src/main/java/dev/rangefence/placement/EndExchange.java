package dev.rangefence.placement;

import dev.rangefence.placement.NodeReports.Lead;
import dev.rangefence.store.directory.GroupEnds;
import dev.rangefence.store.directory.PlacementMessage.Ends;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gathers the ends of former groups from the storage nodes, and passes them on to the others (G18).
 * Only the nodes store them, so they outlast a plan that is lost or restored.
 */
final class EndExchange {
  final GroupEnds known = new GroupEnds();
  private final NodeReports reports;

  /** What each node had when it last had all that this leader knew. One of 0.4.0 never says. */
  private final Map<String, Long> digests = new TreeMap<>();

  EndExchange(NodeReports reports) {
    this.reports = reports;
  }

  Ends compare(String node, Ends theirs) {
    known.addAll(theirs.ends());
    if (theirs.digest() != known.digest()) {
      return new Ends(known.digest(), known.all());
    }
    digests.put(node, theirs.digest());
    return new Ends(known.digest(), List.of());
  }

  void forget(String node) {
    digests.remove(node);
  }

  /** Whether the leaders of the plan's groups have said what they know. */
  boolean areGathered() {
    return reports.plannedLeads().stream().map(Lead::node).allMatch(digests::containsKey);
  }

  /** Whether those leaders have the end of a retired group, as far as their releases keep any. */
  boolean isKept(int group, Lead retired) {
    if (!digests.containsKey(retired.node())) {
      return reports.hasHeardForARound();
    }
    long all = known.digest();
    return known.has(group)
        && reports.plannedLeads().stream()
            .allMatch(it -> digests.getOrDefault(it.node(), all) == all);
  }
}
