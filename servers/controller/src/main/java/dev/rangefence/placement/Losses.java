package dev.rangefence.placement;

import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.link.Caller;
import dev.rangefence.placement.NodeReports.Lead;
import dev.rangefence.store.directory.LostStorage;
import dev.rangefence.store.directory.LostStorage.GroupName;
import dev.rangefence.store.directory.NodeMessage;
import dev.rangefence.store.directory.Order;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageAdminException.Kind;
import dev.rangefence.store.directory.TabletPhase;
import dev.rangefence.store.directory.TabletRoute;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Finds what storage has lost, and writes it off (G15).
 *
 * <p>Two groups must never answer for one position, and a lost group's disks may return. So first
 * every witness promises to act on nothing more from it. No tablet can leave it after that, since a
 * group that receives one is a witness too. Only then are the others asked what they have, and the
 * rest is routed to them. They answer nothing there until a restore has filled those tablets.
 */
final class Losses {
  private static final Duration QUICK = Duration.ofSeconds(2);

  private final PlacementLeader leader;
  private final NodeReports reports;
  private final Plan plan;
  private final Caller<NodeMessage> nodes;

  Losses(PlacementLeader leader, Caller<NodeMessage> nodes) {
    this.leader = leader;
    this.reports = leader.reports;
    this.plan = reports.plan;
    this.nodes = nodes;
  }

  /** Throws if one of the {@code named} groups is not one without a leader. */
  LostStorage find(List<Integer> named) {
    for (int id : named) {
      GroupPlan group = plan.groups.get(id);
      if (group == null || (reports.lead(group) != null && !plan.isWrittenOff(id))) {
        throw new StorageAdminException(
            Kind.REFUSED, "storage group " + id + (group == null ? " does not exist" : " works"));
      }
    }
    List<GroupName> groups =
        plan.groups.values().stream()
            .filter(group ->
                named.contains(group.id())
                    || plan.isWrittenOff(group.id())
                    || (reports.hasNoData(group) && reports.lead(group) == null))
            .map(group -> new GroupName(group.id(), group.members()))
            .toList();
    List<Integer> ids = idsOf(groups);
    Predicate<TabletRoute> orphaned = ids.isEmpty() ? _ -> false : orphansOf(survivorsOf(ids));
    return new LostStorage(
        groups,
        plan.directory.routes(Interval.ALL).stream()
            .filter(route ->
                ids.contains(route.group()) || route.awaitsRestore() || orphaned.test(route))
            .toList());
  }

  /** Yields the tablets that await their restore afterwards. */
  CompletableFuture<LostStorage> writeOff(LostStorage shown) {
    List<Integer> lost = idsOf(shown.groups());
    requireAsShown(shown);
    List<Integer> survivors = survivorsOf(lost).stream().map(GroupPlan::id).toList();
    List<TabletRoute> anew = foundAnew(shown);
    return forAll(lost, leader.witnesses::shutOut)
        .thenCompose(_ -> forAll(survivors, this::describe))
        .thenCompose(_ -> {
          requireAsShown(shown);
          return leader.decide(new Decision.WriteOff(lost, anew));
        })
        .thenApply(_ -> find(List.of()));
  }

  /** It changes nothing, so a failure leaves nothing in doubt. */
  private CompletableFuture<Void> describe(int group) {
    return leader
        .order(nodes, group, new Order.Describe(), QUICK)
        .exceptionally(failure -> {
          throw new StorageAdminException(
              Kind.UNAVAILABLE, StorageAdminException.in(failure).why());
        });
  }

  private void requireAsShown(LostStorage shown) {
    List<Integer> lost = idsOf(shown.groups());
    if (!find(lost).equals(shown)) {
      throw new StorageAdminException(
          Kind.REFUSED, "storage has changed since the loss was shown; look again");
    }
    for (GroupPlan group : survivorsOf(lost)) {
      if (reports.lead(group) == null) {
        throw new StorageAdminException(
            Kind.UNAVAILABLE,
            "storage group %d has no leader either. Bring it back, or give it up too with --group %1$d"
                .formatted(group.id()));
      }
    }
  }

  /** Deals the tablets out in turn, so that all groups share the restore. */
  private List<TabletRoute> foundAnew(LostStorage shown) {
    List<Integer> lost = idsOf(shown.groups());
    List<GroupPlan> heirs = survivorsOf(lost);
    if (heirs.isEmpty()) {
      throw new StorageAdminException(
          Kind.REFUSED, "no storage group is left: create the cluster anew, and use 'restore'");
    }
    List<TabletRoute> anew = new ArrayList<>();
    for (TabletRoute route : shown.tablets()) {
      // A tablet that has an heir keeps it, since an earlier restore may yet finish there.
      if (!route.awaitsRestore() || lost.contains(route.group())) {
        anew.add(route.foundedAnew(heirs.get(anew.size() % heirs.size()).id()));
      }
    }
    return anew;
  }

  /**
   * The directory lags, so it may name a surviving group for a tablet that had just gone to a lost
   * one. Such a tablet is neither with a survivor, nor on its way to one.
   */
  private Predicate<TabletRoute> orphansOf(List<GroupPlan> survivors) {
    IntervalMap<Boolean> held = new IntervalMap<>();
    for (GroupPlan group : survivors) {
      Lead lead = reports.lead(group);
      if (lead == null) {
        return _ -> false;
      }
      lead.report().tablets().stream()
          .filter(tablet ->
              tablet.phase().isOwned()
                  || (tablet.phase() == TabletPhase.INCOMING
                      && !plan.directory.hasOvertaken(tablet.route())))
          .forEach(tablet -> held.put(tablet.route().bounds(), true));
    }
    return route -> held.spans(route.bounds()).isEmpty();
  }

  private List<GroupPlan> survivorsOf(List<Integer> lost) {
    return plan.groups.values().stream()
        .filter(group -> !lost.contains(group.id()) && group.stage() != GroupPlan.Stage.FORMING)
        .toList();
  }

  private static List<Integer> idsOf(List<GroupName> groups) {
    return groups.stream().map(GroupName::id).toList();
  }

  private static CompletableFuture<Void> forAll(
      List<Integer> groups, Function<Integer, CompletableFuture<Void>> step) {
    return CompletableFuture.allOf(groups.stream().map(step).toArray(CompletableFuture<?>[]::new));
  }
}
