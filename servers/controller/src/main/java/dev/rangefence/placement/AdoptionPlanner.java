package dev.rangefence.placement;

import dev.rangefence.placement.Decision.EndGroup;
import dev.rangefence.placement.Decision.Enrol;
import dev.rangefence.placement.Decision.PutGroups;
import dev.rangefence.placement.GroupPlan.Stage;
import dev.rangefence.placement.NodeReports.Lead;
import dev.rangefence.store.directory.Fate;
import dev.rangefence.store.directory.GroupLife;
import dev.rangefence.store.directory.PlacementMessage.NodeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Corrects the plan where the groups show it to be out of date, as it is after the controllers were
 * restored from a copy or lost (G13). Each group's own log says who its members are, so the plan
 * gives way, and is rebuilt whole from the nodes' reports if need be.
 */
final class AdoptionPlanner {
  private AdoptionPlanner() {}

  static List<Step> steps(NodeReports reports, Set<Integer> busy) {
    Plan plan = reports.plan;
    List<Decision> decisions = new ArrayList<>();
    reports
        .everyLead()
        .forEach((id, lead) -> {
          if (!busy.contains(id) && !plan.ended.contains(id) && !isRival(plan, id)) {
            decisions.addAll(follow(reports, id, lead));
          }
        });
    // A restored plan still lists the groups that have ended since the copy was made.
    for (GroupPlan group : plan.groups.values()) {
      if (reports.hasLostItsMajority(group)
          && !plan.routesTo(group.id())
          && !isRival(plan, group.id())
          && !plan.suspects(group.id())
          && reports.isAtRest()) {
        decisions.add(new EndGroup(group.id()));
      }
    }
    // And it knows nothing of a later one that never formed. One that did is for Disputes.
    for (Map.Entry<Integer, List<String>> held : reports.holders().entrySet()) {
      int id = held.getKey();
      if (!plan.knows(id)
          && plan.fateOf(id).kind() == Fate.Kind.NONE
          && held.getValue().stream().allMatch(node -> reports.isBlank(node, id))
          && decisions.isEmpty()
          && !plan.directory.isEmpty()
          && reports.hasHeardForARound()
          && reports.isAtRest()) {
        decisions.add(new EndGroup(id));
      }
    }
    return decisions.stream().distinct().<Step>map(Step.Decide::new).toList();
  }

  private static List<Decision> follow(NodeReports reports, int id, Lead lead) {
    Plan plan = reports.plan;
    GroupPlan planned = plan.groups.get(id);
    List<String> voters = lead.report().voterNames();
    if (lead.hasRetired()) {
      long term = reports.replica(lead.node(), id).orElseThrow().term();
      Fate.Kind fate =
          reports.ends.areGathered() && reports.ends.known.has(id)
              ? Fate.Kind.RETIRED
              : Fate.Kind.NONE;
      return reports.ends.isKept(id, lead)
          ? List.of(Decision.Witnessed.of(new Fate(id, fate, term).asPoint()), new EndGroup(id))
          : List.of();
    } else if (planned == null
        ? new HandOvers(reports).awaitsFormerOwner(id, lead)
        : planned.members().containsAll(voters)) {
      return List.of();
    }
    List<Decision> strangers = new ArrayList<>();
    for (NodeName voter : lead.report().voters()) {
      if (!plan.nodes.containsKey(voter.name())) {
        strangers.add(new Enrol(voter.name(), voter.address()));
      }
    }
    return strangers.isEmpty() ? List.of(PutGroups.of(adopt(id, planned, lead))) : strangers;
  }

  /** Only an operator ends that dispute, so such a group is neither adopted nor ended. */
  private static boolean isRival(Plan plan, int id) {
    return plan.fateOf(id).kind() == Fate.Kind.RIVAL;
  }

  private static GroupPlan adopt(int id, @Nullable GroupPlan planned, Lead lead) {
    List<String> voters = lead.report().voterNames();
    if (planned == null) {
      Stage stage = lead.report().life() == GroupLife.FORMING ? Stage.FORMING : Stage.ACTIVE;
      return new GroupPlan(id, stage, voters, null, List.of());
    }
    String unplanned =
        voters.stream()
            .filter(voter -> !planned.members().contains(voter))
            .findFirst()
            .orElseThrow();
    String leaving = voters.size() > GroupPlan.COPIES ? unplanned : null;
    return new GroupPlan(id, planned.stage(), voters, leaving, planned.seed());
  }
}
