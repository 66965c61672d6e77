package dev.rangefence.placement;

import dev.rangefence.placement.NodeReports.Lead;
import dev.rangefence.store.directory.TabletRoute;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * G13: a group's word that it has a tablet counts only once the group that the directory has there
 * is known to have given it away. Silence shows nothing, however long: the silent group may have
 * gone back to a snapshot and taken writes, while the other is from the history before that.
 */
record HandOvers(NodeReports reports) {
  boolean isProven(TabletRoute tablet) {
    return formerOwners(tablet)
        .map(reports::lead)
        .allMatch(lead -> lead != null && lacks(lead, tablet));
  }

  /**
   * Whether the group claims a tablet whose former owner has no leader to say if it still has it.
   */
  boolean awaitsFormerOwner(int group, Lead lead) {
    return lead.tablets().strays(group, reports.plan.directory).stream()
        .flatMap(this::formerOwners)
        .anyMatch(former -> reports.lead(former) == null);
  }

  /** The plan's groups that do, and so must pass no tablet on. */
  Set<Integer> waiting() {
    return reports.plan.groups.values().stream()
        .filter(group ->
            Stream.ofNullable(reports.lead(group))
                .anyMatch(lead -> awaitsFormerOwner(group.id(), lead)))
        .map(GroupPlan::id)
        .collect(Collectors.toSet());
  }

  /** An end counts unless the plan knows that the group went on differently. */
  private Stream<GroupPlan> formerOwners(TabletRoute tablet) {
    Plan plan = reports.plan;
    return plan.directory.routes(tablet.bounds()).stream()
        .map(TabletRoute::group)
        .filter(id -> id != tablet.group() && !reports.ends.known.cover(plan.pointOf(id)))
        .flatMap(id -> Stream.ofNullable(plan.groups.get(id)));
  }

  private static boolean lacks(Lead lead, TabletRoute tablet) {
    return lead.report().tablets().stream()
        .noneMatch(it -> it.phase().isOwned() && it.route().bounds().overlaps(tablet.bounds()));
  }
}
