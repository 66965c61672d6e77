package dev.rangefence.placement;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.placement.Step.Decide;
import dev.rangefence.placement.Step.Send;
import dev.rangefence.raft.Outcome;
import dev.rangefence.raft.Replica;
import dev.rangefence.store.directory.GroupRoute;
import dev.rangefence.store.directory.NodeMessage;
import dev.rangefence.store.directory.NodeReport;
import dev.rangefence.store.directory.Order;
import dev.rangefence.store.directory.PlacementMessage.Duty;
import dev.rangefence.store.directory.PlacementMessage.NodeName;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageAdminException.Kind;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.directory.StorageOverview.NodeState;
import dev.rangefence.store.directory.TabletInfo;
import dev.rangefence.store.directory.TabletRoute;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Placement's leader, for one term: it hears the nodes' reports, and carries out what the planners
 * make of them. Planners remember nothing, so a step that fails is simply planned again.
 */
final class PlacementLeader {
  private static final Logger LOG = System.getLogger(PlacementLeader.class.getName());
  private static final Duration TICK = Duration.ofMillis(100);

  /** A move or a new replica may take longer. It goes on unwatched, and shows in the reports. */
  private static final Duration ORDER_TIMEOUT = Duration.ofSeconds(5);

  /** Long enough for every node to report what an order changed. */
  private static final Duration REST = Duration.ofMillis(450);

  /**
   * Leaders are not counted again until a transfer must show in the reports. A node that led two
   * groups would otherwise give both away, and get both back.
   */
  private static final Duration TRANSFER_REST = NodeReports.SILENT_AFTER;

  final NodeReports reports;
  final WitnessRequests witnesses;
  final Reconciler reconciler;
  final Disputes disputes;
  final KeylessGroups keylessGroups;
  private final Plan plan;
  private final Replica<Decision, Boolean> replica;
  private final Loop loop;
  private final Caller<NodeMessage> nodes;
  private final int initialNodes;
  private final PlacementGate gate;
  private final TransferBrake brake;
  private final NodeProbes probes;
  private final Timer ticker;
  private final Timer surveyor;
  private final Set<Integer> busy = new TreeSet<>();
  private final Map<Integer, List<TabletRoute>> learned = new HashMap<>();
  private int undecided;
  private int openTransfers;
  private boolean over;
  private volatile @Nullable String trouble;
  private volatile StorageOverview overview = StorageOverview.EMPTY;

  PlacementLeader(
      Plan plan,
      Replica<Decision, Boolean> replica,
      Loop loop,
      Network network,
      PlacementGate gate,
      PlacementSettings settings) {
    this.gate = gate;
    this.plan = plan;
    this.replica = replica;
    this.loop = loop;
    this.nodes = new Caller<>(network, NodeMessage.PROTOCOL, loop);
    this.initialNodes = settings.initialNodes();
    this.reports = new NodeReports(plan, loop.clock(), settings.goneAfter());
    this.witnesses =
        new WitnessRequests(
            plan,
            loop,
            decision ->
                over
                    ? completedFuture(false)
                    : replica.submit(decision).thenApply(Outcome.Applied.class::isInstance));
    this.reconciler = new Reconciler(this, loop.clock(), initialNodes);
    this.disputes = new Disputes(this, loop.clock());
    this.keylessGroups = new KeylessGroups(this, loop);
    this.probes = new NodeProbes(network, loop, reports);
    this.brake = new TransferBrake(loop.clock());
    this.ticker = loop.every(TICK, this::tick);
    // By the first look every live node has reported to this leader.
    this.surveyor =
        loop.every(NodeReports.SILENT_AFTER, () -> overview = Overviews.of(reports, false));
  }

  void end() {
    over = true;
    ticker.cancel();
    surveyor.cancel();
    nodes.close();
    probes.close();
  }

  /** A new node counts only once it has been dialled, or its groups would wait for it in vain. */
  boolean mayJoin(NodeReport report) {
    return probes.probe(report) || plan.nodes.containsKey(report.name());
  }

  void hear(NodeReport report) {
    reports.hear(report);
    Plan.Node known = plan.nodes.get(report.name());
    if (known == null || !known.address().equals(report.address())) {
      decide(new Decision.Enrol(report.name(), report.address()));
    }
    reports
        .ledBy(report.name())
        .forEach((group, tablets) -> {
          if (plan.groups.containsKey(group)) {
            learnRoutes(group, tablets.routes());
          }
        });
  }

  /** A node that takes the name of one whose drain has ended is meant to take data. */
  CompletableFuture<Void> hearOfNewFolder(String node) {
    return plan.nodes.containsKey(node) && reports.state(node) == NodeState.DRAINED
        ? decide(new Decision.SetDraining(node, false))
        : completedFuture(null);
  }

  /** Enters what a group says that it has into the directory. */
  private CompletableFuture<Void> learn(int group, List<TabletInfo> tablets) {
    return learnRoutes(
        group, tablets.stream().filter(t -> t.phase().isOwned()).map(TabletInfo::route).toList());
  }

  private CompletableFuture<Void> learnRoutes(int group, List<TabletRoute> routes) {
    if (isRebuilding() || routes.equals(learned.get(group))) {
      return completedFuture(null);
    }
    List<TabletRoute> news = routes.stream().filter(plan.directory::isNews).toList();
    if (news.isEmpty()) {
      learned.put(group, routes);
    }
    List<TabletRoute> proven = news.stream().filter(new HandOvers(reports)::isProven).toList();
    return proven.isEmpty() ? completedFuture(null) : decide(new Decision.Learn(proven));
  }

  List<Duty> dutiesOf(NodeReport report) {
    String node = report.name();
    List<Duty> duties = new ArrayList<>();
    for (GroupPlan group : plan.groupsOn(node)) {
      // A node that is not on its own list cannot found the group anew, should it return wiped.
      boolean founding = group.stage() == GroupPlan.Stage.FORMING;
      duties.add(
          duty(
              group.id(),
              group.members().stream().filter(member -> founding || !member.equals(node))));
    }
    // Until it is adopted, a group that the plan lacks needs its peers' addresses to elect a
    // leader.
    Set<Integer> held = new TreeSet<>(reconciler.leaderlessGroupsOf(node));
    report.replicas().forEach(replica -> held.add(replica.group()));
    for (int id : held) {
      GroupPlan left = plan.groups.get(id);
      if (!plan.knows(id)) {
        duties.add(
            duty(
                id,
                reports.holders().getOrDefault(id, List.of()).stream()
                    .filter(peer -> !peer.equals(node) && plan.nodes.containsKey(peer))));
      } else if (left != null
          && !left.members().contains(node)
          && reports.replica(node, id).isPresent()) {
        duties.add(duty(id, left.members().stream()));
      }
    }
    return duties;
  }

  private Duty duty(int group, Stream<String> peers) {
    return new Duty(group, peers.map(peer -> new NodeName(peer, plan.addressOf(peer))).toList());
  }

  /**
   * The node's replicas that can be deleted. The plan may be out of date, so storage must agree.
   */
  List<Integer> surplusOf(NodeReport report) {
    return report.replicas().stream()
        .map(NodeReport.ReplicaReport::group)
        .filter(id -> isSurplus(report.name(), id) && plan.dispute().isEmpty())
        .toList();
  }

  private boolean isSurplus(String node, int id) {
    GroupPlan group = plan.groups.get(id);
    if (group == null) {
      return plan.ended.contains(id) && reports.isAtRest();
    }
    NodeReports.Lead lead = group.members().contains(node) ? null : reports.lead(group);
    return lead != null
        && !lead.report().voterNames().contains(node)
        && !lead.report().learners().contains(node);
  }

  /** What only an operator can mend, as of the last tick. Any thread may ask. */
  Optional<String> trouble() {
    return Optional.ofNullable(trouble);
  }

  /** Storage as of a moment ago. Any thread may ask. */
  StorageOverview recentOverview() {
    return overview;
  }

  /** Whether every group is whole, and nothing is under way or still to be done. */
  boolean isSettled() {
    return !plan.groups.isEmpty()
        && busy.isEmpty()
        && !isClearingUp()
        && plan.dispute().isEmpty()
        && plan.groups.values().stream()
            .allMatch(group ->
                reports.isWhole(group) && !requireNonNull(reports.lead(group)).isMovingTablets())
        && GroupPlanner.steps(reports, initialNodes, busy).isEmpty()
        && TabletPlanner.steps(reports, busy).isEmpty()
        && LeaderPlanner.steps(reports, busy::contains).isEmpty();
  }

  /** Whether a retired group has yet to end, or a drained node to delete its last replicas. */
  private boolean isClearingUp() {
    return reports.plannedLeads().stream().anyMatch(NodeReports.Lead::hasRetired)
        || plan.nodes.keySet().stream()
            .anyMatch(
                node -> reports.state(node) == NodeState.DRAINING && plan.groupsOn(node).isEmpty());
  }

  /** Fails with a {@link StorageAdminException} unless the decision is committed. */
  CompletableFuture<Void> decide(Decision decision) {
    if (over) {
      return CompletableFuture.failedFuture(
          new StorageAdminException(Kind.UNKNOWN, "the controllers changed leaders"));
    } else if (decision instanceof Decision.EndGroup(int id)) {
      disputes.noteEnding(id);
    }
    undecided++;
    return replica
        .submit(decision)
        .thenAccept(outcome -> {
          undecided--;
          if (!(outcome instanceof Outcome.Applied)) {
            Kind kind = outcome instanceof Outcome.Refused ? Kind.UNAVAILABLE : Kind.UNKNOWN;
            throw new StorageAdminException(kind, "the controllers could not commit: " + outcome);
          }
          LOG.log(
              decision instanceof Decision.Learn ? Level.DEBUG : Level.INFO,
              "placement: {0}",
              decision);
          switch (decision) {
            case Decision.Forget(String node) -> reports.forget(node);
            case Decision.EndGroup(int id) -> learned.remove(id);
            default -> {}
          }
        });
  }

  /** Fails unless the node gives an {@code answer}. */
  <T> CompletableFuture<T> ask(String node, NodeMessage question, Class<T> answer) {
    Address address = reports.lastReport(node).orElseThrow().address();
    return nodes.call(address, question, ORDER_TIMEOUT).thenApply(answer::cast);
  }

  CompletableFuture<Void> order(int group, Order order) {
    return order(nodes, group, order, ORDER_TIMEOUT);
  }

  /** Sends an order to a group's leader, and learns from the answer. */
  CompletableFuture<Void> order(
      Caller<NodeMessage> caller, int group, Order order, Duration timeout) {
    GroupPlan target = plan.groups.get(group);
    NodeReports.Lead lead = target == null ? null : reports.lead(target);
    if (lead == null) {
      return CompletableFuture.failedFuture(
          new StorageAdminException(Kind.UNAVAILABLE, "group " + group + " has no leader"));
    }
    return caller
        .call(plan.addressOf(lead.node()), new NodeMessage.ToGroup(group, order), timeout)
        .thenCompose(reply -> {
          if (reply instanceof NodeMessage.Failed(Kind kind, String why)) {
            throw new StorageAdminException(kind, why);
          }
          // The order was carried out whatever becomes of this, and reports will tell the same.
          CompletableFuture<Void> learnt =
              order instanceof Order.Move(TabletRoute tablet, GroupRoute to)
                  ? decide(new Decision.Learn(List.of(tablet.movedTo(to.group()))))
                  : learn(group, ((NodeMessage.Done) reply).tablets());
          return learnt.exceptionally(_ -> null);
        });
  }

  /** Plans only on state that every earlier decision has reached. */
  private void tick() {
    reports.readClock();
    witnesses.tick();
    if (isRebuilding()) {
      rebuild();
      return;
    }
    trouble =
        plan.groups.values().stream()
            .filter(group -> reports.hasNoData(group) && plan.routesTo(group.id()))
            .findFirst()
            .map(group ->
                "storage group %d runs on none of %s. Its data may be whole: read their logs, and start them on their own disks. Only if those are gone for good, see \"Lost disks\" in deployment.md"
                    .formatted(group.id(), group.members()))
            .orElse(null);
    if (undecided == 0) {
      if (gate.startsEmpty()) {
        disputes.awaitPredecessor();
      }
      standInForMissingEnds();
      Set<Integer> leftAlone = new TreeSet<>(disputes.review());
      keylessGroups.review();
      leftAlone.addAll(busy);
      planAround(leftAlone);
    }
  }

  /** It first hears the nodes' stand-ins, or each leader would add its own. */
  private void standInForMissingEnds() {
    List<Integer> groups = reports.ends.missing();
    if (!groups.isEmpty() && reports.hasHeardForARound()) {
      gate.controllersLog().thenAcceptAsync(log -> reports.ends.standIn(groups, log), loop);
    }
  }

  /**
   * During a dispute nothing moves, but an adoption may show that the plan was only out of date.
   */
  private void planAround(Set<Integer> leftAlone) {
    if (undecided > 0) {
      return;
    } else if (!plan.dispute().isEmpty()) {
      AdoptionPlanner.steps(reports, leftAlone).forEach(this::take);
      return;
    }
    GroupPlanner.steps(reports, gate.storageIsNew() ? initialNodes : Integer.MAX_VALUE, leftAlone)
        .forEach(this::take);
    if (undecided == 0) {
      leftAlone.addAll(busy);
      if (openTransfers == 0) {
        LeaderPlanner.steps(reports, group -> leftAlone.contains(group) || brake.isResting(group))
            .forEach(this::take);
      }
      leftAlone.addAll(busy);
      leftAlone.addAll(new HandOvers(reports).waiting());
      TabletPlanner.steps(reports, leftAlone).forEach(this::take);
    }
  }

  /** The controllers were lost, and storage may have lost something too. */
  boolean isRebuilding() {
    return plan.directory.isEmpty() && !gate.storageIsNew();
  }

  private void rebuild() {
    trouble = reconciler.trouble().orElse(null);
    if (undecided == 0) {
      AdoptionPlanner.steps(reports, busy).forEach(this::take);
    }
    if (undecided == 0) {
      reconciler.tick();
    }
  }

  void take(Step step) {
    switch (step) {
      case Decide(Decision decision) -> decide(decision);
      case Send(int group, Order order, Decision then) -> {
        List<Integer> involved =
            order instanceof Order.Move move ? List.of(group, move.to().group()) : List.of(group);
        busy.addAll(involved);
        int transfers = order instanceof Order.TransferLead ? 1 : 0;
        openTransfers += transfers;
        order(group, order)
            .thenCompose(_ -> then == null ? completedFuture(null) : decide(then))
            .whenComplete((_, failure) -> {
              LOG.log(
                  Level.DEBUG,
                  "group {0}: {1}: {2}",
                  group,
                  order,
                  failure == null ? "done" : failure);
              loop.schedule(REST, () -> involved.forEach(busy::remove));
              if (transfers > 0) {
                brake.noteTransfer(group);
              }
              loop.schedule(TRANSFER_REST, () -> openTransfers -= transfers);
            });
      }
    }
  }
}
