package dev.rangefence.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Interval;
import dev.rangefence.core.link.Audit;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Right;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.NodeMessage;
import dev.rangefence.store.directory.Order;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.PlacementMessage.Done;
import dev.rangefence.store.directory.PlacementMessage.DropGuards;
import dev.rangefence.store.directory.PlacementMessage.Failed;
import dev.rangefence.store.directory.PlacementMessage.GetOverview;
import dev.rangefence.store.directory.PlacementMessage.GetRefusals;
import dev.rangefence.store.directory.PlacementMessage.MoveTablet;
import dev.rangefence.store.directory.PlacementMessage.Overview;
import dev.rangefence.store.directory.PlacementMessage.Refusals;
import dev.rangefence.store.directory.PlacementMessage.SetDraining;
import dev.rangefence.store.directory.PlacementMessage.SplitTablet;
import dev.rangefence.store.directory.RefusedWrite;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageAdminException.Kind;
import dev.rangefence.store.directory.TabletRoute;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Answers operators, on placement's leader. */
final class StorageAdminRequests {
  private static final Duration QUICK = Duration.ofSeconds(1);
  private static final Duration COMMIT = Duration.ofSeconds(15);
  private static final Duration COPY = Duration.ofMinutes(9);

  private final PlacementLeader leader;
  private final NodeReports reports;
  private final Plan plan;

  /**
   * A caller of its own. The leader's replaces a link whenever one of its short timeouts passes,
   * which would end these calls.
   */
  private final Caller<NodeMessage> nodes;

  StorageAdminRequests(PlacementLeader leader, Caller<NodeMessage> nodes) {
    this.leader = leader;
    this.reports = leader.reports;
    this.plan = reports.plan;
    this.nodes = nodes;
  }

  CompletableFuture<PlacementMessage> answer(Peer caller, PlacementMessage request) {
    boolean looks = request instanceof GetOverview;
    if (!(looks ? caller.mayLook() : caller.may(Right.ADMIN))) {
      Audit.denial(caller.describe(), request);
      return fail(
          Kind.REFUSED, "that needs the " + (looks ? "monitor or the read" : "admin") + " right");
    }
    boolean audited = !looks && caller.user() != null;
    if (audited && !Audit.hasRoomForActs()) {
      return fail(Kind.UNAVAILABLE, "the leading controller says: " + Audit.NO_ROOM);
    }
    CompletableFuture<PlacementMessage> reply = carryOut(request);
    if (audited) {
      reply.thenAccept(outcome -> Audit.act(caller.describe(), request, outcome));
    }
    return reply;
  }

  private CompletableFuture<PlacementMessage> carryOut(PlacementMessage request) {
    reports.readClock();
    return switch (request) {
      case GetOverview _ ->
          completedFuture(new Overview(Overviews.of(reports, leader.isSettled())));
      case SplitTablet(long position) -> orderFor(position, _ -> new Order.Split(position), COMMIT);
      case MoveTablet(long position, int group) -> move(position, group);
      case DropGuards(boolean floorToo) -> dropGuards(floorToo);
      case SetDraining(String node, boolean draining) -> setDraining(node, draining);
      case PlacementMessage.NoteBackup(long instantMillis) ->
          outcomeOf(leader.decide(new Decision.NoteBackup(instantMillis)));
      case PlacementMessage.Reconcile(List<Interval> giveUp, boolean despiteDoubts) -> {
        leader.reconciler.allow(giveUp, despiteDoubts);
        yield completedFuture(new PlacementMessage.Reconciling(leader.reconciler.state()));
      }
      case PlacementMessage.GetDispute _ ->
          completedFuture(
              new PlacementMessage.Disputed(
                  plan.dispute().asPoints(),
                  plan.dispute().describe(leader.disputes::witnessesOf).orElse("")));
      case PlacementMessage.Disown(List<GroupPoint> evidence) ->
          evidence.containsAll(plan.dispute().asPoints())
              ? outcomeOf(leader.disputes.disown(plan.dispute()))
              : fail(
                  Kind.REFUSED,
                  "more has been heard meanwhile, so nothing was changed: run this again");
      case GetRefusals(long position) -> refusals(position);
      default -> fail(Kind.REFUSED, "not a request");
    };
  }

  private CompletableFuture<PlacementMessage> move(long position, int group) {
    GroupPlan target = plan.groups.get(group);
    if (target == null || target.stage() != GroupPlan.Stage.ACTIVE) {
      return fail(Kind.REFUSED, "there is no group " + group + " that takes tablets");
    }
    TabletRoute tablet = plan.directory.at(position);
    return tablet != null && tablet.group() == group
        ? completedFuture(new Done())
        : orderFor(position, route -> new Order.Move(route, plan.routeOf(target)), COPY);
  }

  private CompletableFuture<PlacementMessage> orderFor(
      long position, Function<TabletRoute, Order> order, Duration timeout) {
    TabletRoute tablet = plan.directory.at(position);
    return tablet == null
        ? fail(Kind.UNAVAILABLE, "storage has not started yet")
        : outcomeOf(leader.order(nodes, tablet.group(), order.apply(tablet), timeout));
  }

  private CompletableFuture<PlacementMessage> dropGuards(boolean floorToo) {
    if (!Overviews.of(reports, false).ready()) {
      return fail(Kind.UNAVAILABLE, "some tablets have no leader");
    }
    return outcomeOf(
        CompletableFuture.allOf(
            plan.groups.values().stream()
                .filter(group -> reports.lead(group) != null)
                .map(group ->
                    leader.order(nodes, group.id(), new Order.DropGuards(floorToo), COMMIT))
                .toArray(CompletableFuture<?>[]::new)));
  }

  private CompletableFuture<PlacementMessage> setDraining(String node, boolean draining) {
    if (!plan.nodes.containsKey(node)) {
      return fail(Kind.REFUSED, "there is no storage node called " + node);
    }
    long others = reports.staying().stream().filter(other -> !other.equals(node)).count();
    int copies =
        plan.groupsOn(node).stream().mapToInt(group -> group.staying().size()).max().orElse(0);
    if (draining && others < copies) {
      return fail(
          Kind.REFUSED,
          "draining "
              + node
              + " would leave "
              + others
              + " storage nodes for "
              + copies
              + " copies; add a node first");
    }
    return outcomeOf(leader.decide(new Decision.SetDraining(node, draining)));
  }

  private CompletableFuture<PlacementMessage> refusals(long position) {
    List<RefusedWrite> all = new ArrayList<>();
    return CompletableFuture.allOf(
            plan.nodes.values().stream()
                .map(node ->
                    nodes.call(node.address(), new NodeMessage.GetRefusals(position), QUICK))
                .map(call ->
                    call.thenAccept(reply -> all.addAll(((NodeMessage.Refusals) reply).writes())))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> new Refusals(all));
  }

  static CompletableFuture<PlacementMessage> outcomeOf(CompletableFuture<Void> work) {
    return work.<PlacementMessage>thenApply(_ -> new Done())
        .exceptionally(failure -> {
          StorageAdminException cause = StorageAdminException.in(failure);
          return new Failed(cause.kind(), cause.why());
        });
  }

  private static CompletableFuture<PlacementMessage> fail(Kind kind, String why) {
    return completedFuture(new Failed(kind, why));
  }
}
