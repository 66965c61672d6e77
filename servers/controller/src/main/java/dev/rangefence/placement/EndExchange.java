package dev.rangefence.placement;

import dev.rangefence.placement.NodeReports.Lead;
import dev.rangefence.raft.admission.Ancestry;
import dev.rangefence.store.directory.Fate;
import dev.rangefence.store.directory.GroupEnd;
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

  /** What each node had when it last had all that this leader knew. */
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

  private boolean areKeptBy(String node) {
    return digests.containsKey(node);
  }

  /** Whether the group has no end, and none is still to be heard of. */
  boolean wasNeverKept(int group) {
    Fate.Kind fate = reports.plan.fateOf(group).kind();
    return !known.has(group)
        && (fate == Fate.Kind.NONE
            || wasGivenUp(group)
            || (fate == Fate.Kind.RETIRED && reports.hasEveryPosition() && areGathered()));
  }

  /** An operator has chosen to go on without it, whatever history its replicas are from. */
  private boolean wasGivenUp(int group) {
    Fate.Kind fate = reports.plan.fateOf(group).kind();
    return fate == Fate.Kind.GIVEN_UP || fate == Fate.Kind.DISOWNED;
  }

  /** The ended groups that need a stand-in for their end. */
  List<Integer> missing() {
    return reports.plan.ended.stream().filter(id -> !known.knowOf(id) && wasNeverKept(id)).toList();
  }

  void standIn(List<Integer> groups, Ancestry controllersLog) {
    List<GroupEnd.Era> eras = controllersLog.eras(GroupEnd.Era::new);
    known.addAll(
        groups.stream()
            .filter(id -> !known.knowOf(id))
            .map(id -> new GroupEnd(-id, wasGivenUp(id) ? List.of() : eras))
            .toList());
  }

  /** Whether the leaders of the plan's groups have said what they know. */
  boolean areGathered() {
    return reports.plannedLeads().stream().map(Lead::node).allMatch(this::areKeptBy);
  }

  /**
   * Whether those leaders have the end of a retired group. If its own leader tells of no ends, the
   * group ends without one, and gets a stand-in as those of earlier releases do.
   */
  boolean isKept(int group, Lead retired) {
    if (!areKeptBy(retired.node())) {
      return reports.hasHeardForARound();
    }
    long all = known.digest();
    return known.has(group)
        && reports.plannedLeads().stream()
            .allMatch(it -> digests.getOrDefault(it.node(), all) == all);
  }
}
