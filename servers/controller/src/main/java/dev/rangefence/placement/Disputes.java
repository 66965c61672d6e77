package dev.rangefence.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Clock;
import dev.rangefence.placement.NodeReports.Lead;
import dev.rangefence.raft.admission.Boot;
import dev.rangefence.store.directory.Fate;
import dev.rangefence.store.directory.GroupEnd;
import dev.rangefence.store.directory.GroupEnds;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.NodeMessage.GetHoldings;
import dev.rangefence.store.directory.NodeMessage.Holdings;
import dev.rangefence.store.directory.Order;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.TabletRoute;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Looks for signs of another history than the plan's, for one term, and puts them on record (G18).
 * The controllers halt for as long as one stands, even if its node falls silent again.
 *
 * <p>A plan may merely be out of date (G13). But then a group that it lacks gets a leader, its
 * {@link HandOvers} are proven, and it is adopted, which ends that dispute. And within one history
 * no two groups ever have a position at once (G7).
 */
final class Disputes {
  /** Two groups' tablets that overlap. Reports are of different moments, so it may be a move. */
  private record Overlap(TabletRoute stray, TabletRoute routed) {}

  private record Objection(String why, long heardNanos) {}

  /** A node repeats an objection each second. */
  private static final long OBJECTION_NANOS = Duration.ofSeconds(4).toNanos();

  private final PlacementLeader leader;
  private final Clock clock;
  private final NodeReports reports;
  private final Plan plan;

  /** Groups that the plan lacks, each with a cache server that has had an answer from it. */
  private final Map<Integer, String> usedByCaches = new TreeMap<>();

  private final Set<Integer> seenByStorage = new TreeSet<>();
  private final Map<Integer, Objection> objections = new TreeMap<>();

  /** The other clusters that are heard and not disowned, each with one of its nodes. */
  private final Map<ClusterId, String> predecessors = new LinkedHashMap<>();

  private boolean checking;

  Disputes(PlacementLeader leader, Clock clock) {
    this.clock = clock;
    this.leader = leader;
    this.reports = leader.reports;
    this.plan = reports.plan;
  }

  /** Takes a witness's points. */
  void hear(Peer witness, List<GroupPoint> points) {
    for (GroupPoint point : points) {
      if (point.index() > 0 && !plan.knows(point.group())) {
        if (witness.role() == Role.CACHE) {
          usedByCaches.put(point.group(), witness.name());
        } else if (witness.role() == Role.STORAGE) {
          seenByStorage.add(point.group());
        }
      }
    }
  }

  void hear(String node, PlacementMessage.Objected objection) {
    if (objection.equals(PlacementMessage.Objected.STOPPED)) {
      leader.reconciler.hearOfDispute();
    } else {
      objections.put(
          objection.group(), new Objection("on " + node + ", " + objection.why(), clock.nanos()));
    }
  }

  /**
   * Why storage is to answer for no key, if so. A group that a reminder has stopped (G9) keeps that
   * objection itself, but the other groups went back in time with it.
   */
  Optional<String> reasonToStop() {
    objections.values().removeIf(it -> clock.nanos() - it.heardNanos() > OBJECTION_NANOS);
    return plan.dispute()
        .describe(this::witnessesOf)
        .or(leader.reconciler::reasonToStop)
        .or(() ->
            objections.entrySet().stream()
                .filter(it ->
                    plan.groups.containsKey(it.getKey())
                        && !reports.everyLead().containsKey(it.getKey()))
                .map(it -> it.getValue().why())
                .findFirst());
  }

  /** Commits {@code fate} unless the plan has as much, and yields what the plan then has. */
  CompletableFuture<Fate> record(Fate fate) {
    return raise(fate.asPoint()).thenApply(_ -> plan.fateOf(fate.group()));
  }

  private CompletableFuture<Void> raise(GroupPoint point) {
    return plan.pointOf(point.group()).reaches(point)
        ? completedFuture(null)
        : leader.decide(Decision.Witnessed.of(point));
  }

  /** Keeps what the plan knows of a group that it is about to end without a retirement. */
  void noteEnding(int group) {
    Fate fate = plan.fateOf(group);
    GroupPoint last = plan.pointOf(group);
    if (plan.groups.containsKey(group)
        && !reports.everyLead().containsKey(group)
        && !reports.ends.known.haveOnlyAStandIn(group)) {
      GroupEnd.Era era =
          new GroupEnd.Era(last.term() - Boot.SMALLEST_LEAP, last.term(), last.index());
      reports.ends.known.addAll(List.of(new GroupEnd(group, List.of(era))));
      record(fate.then(Fate.Kind.ABANDONED));
    }
  }

  /**
   * Whether the cluster may go on without a replica of an ended group, which has this entry. An
   * entry that the group lacked at its end starts a dispute. A node asks twice: with its replica's
   * entry, and then with its entry of the controllers' log, for the stand-in.
   */
  boolean maySetAside(GroupPoint entry) {
    int group = Math.abs(entry.group());
    Fate fate = plan.fateOf(group);
    GroupEnds ends = reports.ends.known;
    if (!plan.ended.contains(group)) {
      return false;
    } else if (isWaived(fate)) {
      return true;
    } else if (ends.haveOnlyAStandIn(group)) {
      if (!ends.leapAfter(entry)) {
        return true;
      }
      record(fate.then(Fate.Kind.OUTLIVED));
    } else if (entry.group() < 0 ? ends.has(group) : ends.cover(entry)) {
      return true;
    } else if (!reports.ends.wasNeverKept(group)
        && reports.hasEveryPosition()
        && reports.ends.areGathered()) {
      record(fate.then(Fate.Kind.OUTLIVED));
    }
    return false;
  }

  private boolean isWaived(Fate fate) {
    return fate.kind() == Fate.Kind.DISOWNED;
  }

  /** Says that this cluster starts without any keys. */
  void awaitPredecessor() {
    raise(new Predecessor(Predecessor.Standing.AWAITED, 0).asPoint());
  }

  /** Takes the word of a storage node that has the data of a cluster which was here before. */
  void hearPredecessor(String node, ClusterId cluster) {
    Predecessor known = plan.predecessor();
    predecessors.keySet().removeIf(this::isDisowned);
    if (known.standing() != Predecessor.Standing.IGNORED && !isDisowned(cluster)) {
      boolean unheard = predecessors.put(cluster, node) == null;
      if (unheard || known.standing() != Predecessor.Standing.HEARD) {
        raise(known.withAnotherHeard().asPoint());
      }
    }
  }

  private boolean isDisowned(ClusterId cluster) {
    Fate disowned = Predecessor.disowned(cluster);
    return plan.fateOf(disowned.group()).equals(disowned)
        || plan.predecessor().hasDisowned(cluster);
  }

  /** Goes on with the plan's history. The other's groups end, and so their files are set aside. */
  CompletableFuture<Void> disown(Dispute dispute) {
    if (dispute.groups().stream()
        .anyMatch(it -> plan.routesTo(it.group()) || !reports.routedGroupsHaveEveryPosition())) {
      return CompletableFuture.failedFuture(
          new StorageAdminException(
              StorageAdminException.Kind.REFUSED,
              "the controllers' own groups are of both histories, or do not answer for every key,"
                  + " so nothing was changed. Start or restart all their nodes. Relabel the disks"
                  + " that you keep if that does not help, as \"Two histories\" in deployment.md"
                  + " says"));
    }
    List<CompletableFuture<Void>> steps = new ArrayList<>();
    for (Fate fate : dispute.groups()) {
      steps.add(leader.decide(new Decision.EndGroup(fate.group())));
      steps.add(raise(fate.then(Fate.Kind.DISOWNED).asPoint()));
    }
    if (dispute.older() != null) {
      predecessors.keySet().stream()
          .map(it -> raise(Predecessor.disowned(it).asPoint()))
          .forEach(steps::add);
      steps.add(
          raise(new Predecessor(Predecessor.Standing.DISOWNED, dispute.older().round()).asPoint()));
    }
    return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new));
  }

  /** Looks at the reports, and returns the groups that must be left alone until more is known. */
  Set<Integer> review() {
    strangers().forEach(id -> record(new Fate(id, Fate.Kind.STRANGER)));
    endBygoneGroups();
    List<Overlap> overlaps = overlaps();
    overlaps.stream()
        .filter(it -> plan.fateOf(it.stray().group()).kind() != Fate.Kind.RIVAL)
        .findFirst()
        .ifPresent(this::check);
    return overlaps.stream()
        .flatMap(it -> Stream.of(it.stray().group(), it.routed().group()))
        .collect(Collectors.toSet());
  }

  /** The nodes that are heard to know of the group. */
  List<String> witnessesOf(int group) {
    return Stream.concat(
            reports.holders().getOrDefault(group, List.of()).stream(),
            group == Predecessor.GROUP
                ? predecessors.values().stream()
                : Stream.ofNullable(usedByCaches.get(group)))
        .toList();
  }

  /**
   * An old plan lacks the groups that have come and gone since, and storage will forget them too.
   */
  private void endBygoneGroups() {
    seenByStorage.removeIf(plan::knows);
    for (int id : seenByStorage) {
      if (usedByCaches.containsKey(id)
          && plan.dispute().isEmpty()
          && reports.hasHeardForARound()
          && reports.holders().keySet().stream().allMatch(plan::knows)
          && reports.isAtRest()) {
        leader.decide(new Decision.EndGroup(id));
      }
    }
  }

  private Set<Integer> strangers() {
    Set<Integer> found = new TreeSet<>();
    usedByCaches.keySet().removeIf(plan::knows);
    if (!usedByCaches.isEmpty() && reports.hasHeardForARound() && reports.hasEveryPosition()) {
      // A storage node that saw the group has not gone back since, and would show any other
      // history.
      found.addAll(usedByCaches.keySet());
      found.removeAll(seenByStorage);
    }
    reports
        .holders()
        .forEach((id, nodes) -> {
          if (!plan.knows(id) && nodes.stream().anyMatch(node -> reports.hasTakenPart(node, id))) {
            found.add(id);
          }
        });
    found.removeIf(this::isAccountedFor);
    return plan.directory.isEmpty() ? Set.of() : found;
  }

  /** A group with a leader is adopted or found to overlap, once the former owners have answered. */
  private boolean isAccountedFor(int group) {
    Lead lead = reports.everyLead().get(group);
    return plan.knows(group)
        || (lead != null
            && !(reports.hasHeardForARound()
                && new HandOvers(reports).awaitsFormerOwner(group, lead)));
  }

  private List<Overlap> overlaps() {
    Map<Integer, Lead> leads = reports.everyLead();
    leads.keySet().removeIf(plan.ended::contains);
    List<Overlap> found = new ArrayList<>();
    leads.forEach((id, lead) -> {
      for (TabletRoute stray : lead.tablets().strays(id, plan.directory)) {
        plan.directory.routes(stray.bounds()).stream()
            .filter(known -> known.group() != id)
            .flatMap(known -> Stream.ofNullable(leads.get(known.group())))
            .flatMap(other -> other.tablets().routes().stream())
            .filter(routed -> overlap(stray, routed))
            .findFirst()
            .ifPresent(routed -> found.add(new Overlap(stray, routed)));
      }
    });
    return found;
  }

  private static boolean overlap(TabletRoute one, TabletRoute other) {
    return one.bounds().overlaps(other.bounds());
  }

  /** A tablet that leaves never returns at its old generation, so both were held at one instant. */
  private void check(Overlap overlap) {
    if (checking) {
      return;
    }
    checking = true;
    isHeld(overlap.stray())
        .thenCompose(held -> held ? isHeld(overlap.routed()) : completedFuture(false))
        .thenCompose(held -> held ? isKept(overlap.stray()) : completedFuture(false))
        .exceptionally(_ -> false)
        .thenAccept(both -> {
          checking = false;
          if (both) {
            record(new Fate(overlap.stray().group(), Fate.Kind.RIVAL));
          }
        });
  }

  /** A recovery's order to start a tablet empty may have arrived after its disks were back. */
  private CompletableFuture<Boolean> isKept(TabletRoute stray) {
    return stray.mayBeAdopted()
        ? leader
            .order(stray.group(), new Order.GiveBack(stray))
            .exceptionally(_ -> null)
            .thenCompose(_ -> isHeld(stray))
        : isHeld(stray);
  }

  private CompletableFuture<Boolean> isHeld(TabletRoute tablet) {
    Lead lead = reports.everyLead().get(tablet.group());
    return lead == null
        ? completedFuture(false)
        : leader
            .ask(lead.node(), new GetHoldings(tablet.group()), Holdings.class)
            .thenApply(held ->
                held.tablets().stream()
                    .anyMatch(it -> it.route().equals(tablet) && it.phase().isOwned()));
  }
}
