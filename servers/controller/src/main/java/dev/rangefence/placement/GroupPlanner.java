package dev.rangefence.placement;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Interval;
import dev.rangefence.placement.Decision.EndGroup;
import dev.rangefence.placement.Decision.Forget;
import dev.rangefence.placement.Decision.PutGroups;
import dev.rangefence.placement.GroupPlan.Stage;
import dev.rangefence.placement.NodeReports.Lead;
import dev.rangefence.placement.Step.Decide;
import dev.rangefence.placement.Step.Send;
import dev.rangefence.store.directory.Order;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps as many groups as there are nodes, each with three replicas, in as many zones as possible
 * and otherwise spread evenly. A replica is replaced by adding the new one first, so a group never
 * has fewer copies for placement's sake. Within a zone the two swap their vote, or that zone would
 * have two votes of four for a while.
 */
final class GroupPlanner {
  private static final int FIRST_TABLETS_PER_GROUP = 8;

  /** A copy's files are larger than its data. A move that is not needed must not fill a disk. */
  private static final double ROOM_FOR_A_REPAIR = 1.25;

  private static final double ROOM_FOR_A_MOVE = 2;

  private final NodeReports reports;
  private final Plan plan;
  private final Set<Integer> busy;
  private final List<Step> steps = new ArrayList<>();

  /** How many replicas each node that stays will have, once all that is planned has happened. */
  private final Map<String, Integer> load = new TreeMap<>();

  /** The bytes that are on their way to each node. */
  private final Map<String, Long> arriving = new TreeMap<>();

  private GroupPlanner(NodeReports reports, Set<Integer> busy) {
    this.reports = reports;
    this.plan = reports.plan;
    this.busy = busy;
    reports.staying().forEach(node -> load.put(node, 0));
    for (GroupPlan group : plan.groups.values()) {
      if (group.stage() != Stage.RETIRING) {
        group.staying().forEach(node -> load.computeIfPresent(node, (_, n) -> n + 1));
      }
      Lead lead = reports.lead(group);
      if (lead != null) {
        group.staying().stream()
            .filter(node -> !lead.report().voterNames().contains(node))
            .forEach(node -> arriving.merge(node, lead.bytes(), Long::sum));
      }
    }
  }

  /** Plans nothing for the {@code busy} groups, and at most one step for each of the others. */
  static List<Step> steps(NodeReports reports, int initialNodes, Set<Integer> busy) {
    List<Step> corrections = AdoptionPlanner.steps(reports, busy);
    if (!corrections.isEmpty()) {
      return corrections;
    }
    GroupPlanner planner = new GroupPlanner(reports, busy);
    if (reports.plan.groups.isEmpty()) {
      planner.found(initialNodes);
    } else if (!planner.resize()) {
      planner.idleGroups().forEach(planner::tend);
      if (planner.steps.isEmpty()) {
        planner.spread();
        planner.forgetNodes();
      }
    }
    return planner.steps;
  }

  /** Makes one group without tablets, where there is none to take over unowned positions. */
  static List<Step> stepsToAnHeir(NodeReports reports, int id) {
    GroupPlanner planner = new GroupPlanner(reports, Set.of());
    if (reports.plan.groups.isEmpty() && planner.allUp()) {
      planner.create(id, List.of(List.of()));
    }
    reports.plan.groups.values().forEach(group -> planner.form(group, reports.lead(group)));
    return planner.steps;
  }

  /**
   * Makes a new cluster's groups, unless a node has data already. Then it is the controllers that
   * have lost theirs, and empty tablets would report every key absent.
   */
  private void found(int initialNodes) {
    boolean hasData =
        plan.nodes.keySet().stream()
            .flatMap(node -> reports.lastReport(node).stream())
            .anyMatch(report -> !report.replicas().isEmpty());
    if (load.size() >= initialNodes && allUp() && !hasData) {
      create(
          plan.nextGroup(),
          Interval.ALL.divide(load.size()).stream()
              .map(share -> share.divide(FIRST_TABLETS_PER_GROUP))
              .toList());
    }
  }

  private boolean resize() {
    long groups = plan.groups.values().stream().filter(g -> g.stage() != Stage.RETIRING).count();
    if (groups < load.size()
        && allUp()
        && load.keySet().stream().allMatch(reports::isReachable)
        && knowsEveryGroup()) {
      create(plan.nextGroup(), Collections.nCopies(load.size() - (int) groups, List.of()));
    } else if (groups > Math.max(load.size(), GroupPlan.COPIES)) {
      idleGroups().stream()
          .filter(group -> group.stage() == Stage.ACTIVE && reports.lead(group) != null)
          .min(
              Comparator.comparingLong(
                  group -> group.members().stream().filter(reports::stays).count()))
          .ifPresent(group -> decide(group.at(Stage.RETIRING)));
    }
    return !steps.isEmpty();
  }

  /** An old plan must not give a new group the id of one that it has not heard of yet. */
  private boolean knowsEveryGroup() {
    return reports.holders().keySet().stream().allMatch(plan::knows) && reports.isAtRest();
  }

  private void create(int firstId, List<List<Interval>> seeds) {
    List<GroupPlan> groups = new ArrayList<>();
    for (List<Interval> seed : seeds) {
      List<String> members = new ArrayList<>();
      while (members.size() < Math.min(GroupPlan.COPIES, load.size())) {
        // An empty replica fits anywhere, though it can take no tablet while its disk is full.
        String member =
            bestFor(members, null, node -> reports.hasRoom(node, 0))
                .or(() -> bestFor(members, null, _ -> true))
                .orElseThrow();
        load.merge(member, 1, Integer::sum);
        members.add(member);
      }
      // The first member tends to win the first election.
      Collections.rotate(members, -groups.size());
      groups.add(new GroupPlan(firstId + groups.size(), Stage.FORMING, members, null, seed));
    }
    steps.add(new Decide(new PutGroups(groups)));
  }

  private void tend(GroupPlan group) {
    Lead lead = reports.lead(group);
    if (group.stage() == Stage.FORMING) {
      form(group, lead);
    } else if (lead != null && !retire(group, lead) && !followPlan(group, lead)) {
      repair(group, lead);
    }
  }

  private void form(GroupPlan group, @Nullable Lead lead) {
    if (lead != null) {
      steps.add(
          new Send(group.id(), new Order.Seed(group.seed()), PutGroups.of(group.at(Stage.ACTIVE))));
    } else if (group.seed().isEmpty()
        && !group.members().stream().allMatch(reports::stays)
        && reports.isAtRest()) {
      steps.add(new Decide(new EndGroup(group.id())));
    }
  }

  /** {@link AdoptionPlanner} ends the group once its leader reports that it has retired. */
  private boolean retire(GroupPlan group, Lead lead) {
    boolean empty =
        group.stage() == Stage.RETIRING
            && lead.report().tablets().isEmpty()
            && !plan.routesTo(group.id());
    return lead.hasRetired() || (empty && steps.add(new Send(group.id(), new Order.Retire())));
  }

  /** Brings the group's own idea of its members into line. False if it is in line already. */
  private boolean followPlan(GroupPlan group, Lead lead) {
    List<String> voters = lead.report().voterNames();
    for (String node : lead.report().learners()) {
      if (!group.members().contains(node)) {
        return steps.add(new Send(group.id(), new Order.RemoveReplica(node)));
      }
    }
    for (String node : group.staying()) {
      if (!voters.contains(node)) {
        if (!reports.stays(node) || !reports.hasRoom(node, 0)) {
          decide(group.without(node));
        } else if (reports.replica(node, group.id()).isPresent()) {
          admit(group, lead, node);
        }
        return true;
      }
    }
    if (group.leaving() != null) {
      release(group, lead, group.leaving());
    }
    return group.leaving() != null;
  }

  private void admit(GroupPlan group, Lead lead, String node) {
    String leaving = group.leaving();
    String zone = reports.zoneOf(node);
    boolean swaps =
        leaving != null
            && !zone.isEmpty()
            && zone.equals(reports.zoneOf(leaving))
            && canLeadWithout(leaving, group, lead);
    if (swaps) {
      steps.add(
          new Send(
              group.id(),
              new Order.SwapReplica(requireNonNull(leaving), node, plan.addressOf(node))));
    } else {
      steps.add(new Send(group.id(), new Order.AddReplica(node, plan.addressOf(node))));
    }
  }

  /** A leader cannot swap its own vote, and on full disks only the newcomer could succeed it. */
  private boolean canLeadWithout(String leaving, GroupPlan group, Lead lead) {
    return !lead.node().equals(leaving)
        || group.staying().stream().anyMatch(node -> reports.isHealthyVoter(node, group, lead));
  }

  private void release(GroupPlan group, Lead lead, String leaving) {
    List<String> staying = group.staying();
    Optional<String> lost = staying.stream().filter(reports::isGone).findFirst();
    if (lost.isPresent() && !reports.isGone(leaving)) {
      // Better the one that was to leave than one that never answers.
      decide(new GroupPlan(group.id(), group.stage(), group.members(), lost.get(), List.of()));
    } else if (lead.node().equals(leaving)) {
      staying.stream()
          .filter(node -> reports.isHealthyVoter(node, group, lead))
          .findFirst()
          .ifPresent(node -> steps.add(new Send(group.id(), new Order.TransferLead(node))));
    } else if (reports.isGone(leaving)
        || staying.stream().allMatch(node -> reports.isSoundVoter(node, group, lead))) {
      steps.add(
          new Send(
              group.id(), new Order.RemoveReplica(leaving), PutGroups.of(group.without(leaving))));
    }
  }

  /** Replaces a member that is gone, draining or full. A retiring group keeps one that works. */
  private void repair(GroupPlan group, Lead lead) {
    Optional<String> unwanted =
        group.members().stream()
            .filter(reports::isGone)
            .findFirst()
            .or(() ->
                group.members().stream()
                    .filter(node -> !reports.stays(node))
                    .filter(node -> group.stage() != Stage.RETIRING || !reports.isReporting(node))
                    .findFirst());
    if (group.members().size() > GroupPlan.COPIES) {
      // It was adopted in the middle of a replacement.
      String leaving = unwanted.orElse(group.members().getFirst());
      decide(new GroupPlan(group.id(), group.stage(), group.members(), leaving, List.of()));
    } else if (unwanted.isPresent() || group.members().size() < GroupPlan.COPIES) {
      bestFor(group.members(), unwanted.orElse(null), hasRoomFor(group, ROOM_FOR_A_REPAIR))
          .ifPresent(node -> replace(group, unwanted.orElse(null), node));
    } else if (group.stage() == Stage.ACTIVE && group.members().stream().allMatch(reports::isUp)) {
      relieve(group, lead);
    }
  }

  /** Takes the replica that has fallen behind, or else that of the full node with the most. */
  private void relieve(GroupPlan group, Lead lead) {
    group.members().stream()
        .filter(reports::isFull)
        .max(
            Comparator.<String, Boolean>comparing(node -> !reports.isSoundVoter(node, group, lead))
                .thenComparingInt(this::loadOf))
        .ifPresent(full ->
            bestFor(group.members(), full, hasRoomFor(group, ROOM_FOR_A_MOVE))
                .ifPresent(node -> replace(group, full, node)));
  }

  private void replace(GroupPlan group, @Nullable String leaving, String recruit) {
    if (leaving != null) {
      load.computeIfPresent(leaving, (_, replicas) -> replicas - 1);
    }
    load.merge(recruit, 1, Integer::sum);
    arriving.merge(recruit, bytesOf(group), Long::sum);
    decide(group.with(recruit, leaving));
  }

  private Predicate<String> hasRoomFor(GroupPlan group, double margin) {
    long bytes = bytesOf(group);
    return node ->
        reports.hasRoom(node, (long) (margin * (bytes + arriving.getOrDefault(node, 0L))));
  }

  private long bytesOf(GroupPlan group) {
    Lead lead = reports.lead(group);
    return lead == null ? 0 : lead.bytes();
  }

  /** Moves replicas to further zones, or to nodes with few, but never while anything is amiss. */
  private void spread() {
    if (!allUp()) {
      return;
    }
    Collection<String> emptiest = emptiestOfEachZone();
    for (GroupPlan group : idleGroups()) {
      if (group.stage() == Stage.ACTIVE && mayGain(group, emptiest) && reports.isWhole(group)) {
        group.members().stream()
            .sorted(Comparator.comparingInt(this::loadOf).reversed())
            .filter(member -> betterPlace(member, group).isPresent())
            .findFirst()
            .ifPresent(
                leaving -> replace(group, leaving, betterPlace(leaving, group).orElseThrow()));
      }
    }
  }

  private Collection<String> emptiestOfEachZone() {
    Map<String, String> emptiest = new TreeMap<>();
    for (String node : load.keySet()) {
      emptiest.merge(reports.zoneOf(node), node, (a, b) -> loadOf(b) < loadOf(a) ? b : a);
    }
    return emptiest.values();
  }

  /** Spares a settled cluster the search through all nodes for each replica. */
  private boolean mayGain(GroupPlan group, Collection<String> emptiest) {
    return group.members().stream()
        .anyMatch(member -> emptiest.stream().anyMatch(node -> isBetter(node, member, group)));
  }

  private Optional<String> betterPlace(String member, GroupPlan group) {
    return bestFor(group.members(), member, hasRoomFor(group, ROOM_FOR_A_MOVE))
        .filter(node -> isBetter(node, member, group));
  }

  private boolean isBetter(String node, String member, GroupPlan group) {
    long now = neighbours(member, group.members(), member);
    long then = neighbours(node, group.members(), member);
    return then < now || (then == now && loadOf(node) + 1 < loadOf(member));
  }

  private void forgetNodes() {
    for (String node : plan.nodes.keySet()) {
      if (reports.isGone(node) && plan.groupsOn(node).isEmpty()) {
        steps.add(new Decide(new Forget(node)));
      }
    }
  }

  /** The emptiest node among those whose zone has the fewest of the members that stay. */
  private Optional<String> bestFor(
      List<String> members, @Nullable String leaving, Predicate<String> fit) {
    return load.keySet().stream()
        .filter(node -> !members.contains(node) && reports.isUp(node) && fit.test(node))
        .min(
            Comparator.<String>comparingLong(node -> neighbours(node, members, leaving))
                .thenComparingInt(this::loadOf));
  }

  private long neighbours(String node, List<String> members, @Nullable String leaving) {
    return members.stream()
        .filter(member ->
            !member.equals(leaving) && reports.zoneOf(member).equals(reports.zoneOf(node)))
        .count();
  }

  private int loadOf(String node) {
    return load.getOrDefault(node, 0);
  }

  private boolean allUp() {
    return load.keySet().stream().allMatch(reports::isUp);
  }

  private List<GroupPlan> idleGroups() {
    return plan.groups.values().stream().filter(group -> !busy.contains(group.id())).toList();
  }

  private void decide(GroupPlan group) {
    steps.add(new Decide(PutGroups.of(group)));
  }
}
