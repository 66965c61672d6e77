package dev.rangefence.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Interval;
import dev.rangefence.core.time.Clock;
import dev.rangefence.placement.NodeReports.Lead;
import dev.rangefence.placement.Step.Send;
import dev.rangefence.raft.admission.Ancestry;
import dev.rangefence.store.directory.Fate;
import dev.rangefence.store.directory.GroupLife;
import dev.rangefence.store.directory.NodeMessage.GetCopies;
import dev.rangefence.store.directory.NodeMessage.GetHoldings;
import dev.rangefence.store.directory.NodeMessage.GetVoters;
import dev.rangefence.store.directory.NodeMessage.Holdings;
import dev.rangefence.store.directory.NodeMessage.Voters;
import dev.rangefence.store.directory.Order;
import dev.rangefence.store.directory.Reconciliation;
import dev.rangefence.store.directory.TabletRoute;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rebuilds an empty directory from storage that is not new, for one term (G15). The directory stays
 * empty, and so nothing is served, until every position has exactly one owner.
 *
 * <p>It changes nothing while a group that it has not heard may know better, and gives up no
 * position without an operator's word that the missing disks are gone. No report can show that: an
 * empty plan does not know which nodes and groups there were. It also needs that word to end a
 * dispute that the nodes remember. No word lets it go on while a position has two copies.
 */
final class Reconciler {
  private static final Logger LOG = System.getLogger(Reconciler.class.getName());

  /** Groups that were never heard may return, so their ids must not be used again. */
  private static final int SKIPPED_GROUP_IDS = 1000;

  /** A command repeats its word several times a second for as long as it runs. */
  private static final Duration WORD_LASTS = Duration.ofSeconds(3);

  private final PlacementLeader leader;
  private final Clock clock;
  private final NodeReports reports;
  private final Plan plan;
  private final int initialNodes;
  private final List<String> changes = new ArrayList<>();
  private final Map<Integer, Set<String>> votersOfLeaderless = new TreeMap<>();
  private final Map<Integer, Map<String, Holdings>> copiesOfLeaderless = new TreeMap<>();
  private final Set<TabletRoute> askedBack = new HashSet<>();
  private List<Interval> unowned = List.of();
  private List<String> doubts = List.of();
  private List<Interval> givenUp = List.of();
  private Set<Integer> answering = Set.of();
  private List<String> waived = List.of();

  private long allowedNanos;
  private boolean looking;
  private boolean disputed;

  /** Whether an operator has declared the disks gone that were not heard. */
  private boolean wentOnInDoubt;

  /** The groups whose files that operator was told of. */
  private final Set<Integer> namedInDoubt = new TreeSet<>();

  Reconciler(PlacementLeader leader, Clock clock, int initialNodes) {
    this.initialNodes = initialNodes;
    this.clock = clock;
    this.leader = leader;
    this.reports = leader.reports;
    this.plan = reports.plan;
  }

  Reconciliation state() {
    return plan.directory.isEmpty()
        ? new Reconciliation(false, unowned, doubts, List.copyOf(changes))
        : new Reconciliation(true, List.of(), List.of(), List.copyOf(changes));
  }

  /**
   * Takes an operator's word. It holds only for these positions, and only until a group or a node
   * returns or falls silent, or the operator's command ends.
   */
  void allow(List<Interval> positions, boolean evenInDoubt) {
    if (evenInDoubt) {
      givenUp = positions;
      waived = doubts;
      allowedNanos = clock.nanos();
    }
  }

  /** Takes a node's word that a dispute had stopped it. */
  void hearOfDispute() {
    disputed |= leader.isRebuilding();
  }

  /** Keeps the nodes stopped, so that they tell the next leader too. */
  Optional<String> reasonToStop() {
    return disputed && leader.isRebuilding()
        ? Optional.of(Reconciliation.DISPUTED)
        : Optional.empty();
  }

  /** A voter that lost its disk must open a replica, or the group could never have a leader. */
  List<Integer> leaderlessGroupsOf(String node) {
    return votersOfLeaderless.entrySet().stream()
        .filter(group -> group.getValue().contains(node))
        .map(Map.Entry::getKey)
        .toList();
  }

  Optional<String> trouble() {
    return state().isStuck()
        ? Optional.of("the recovery waits: " + doubts.getFirst())
        : Optional.empty();
  }

  /** Call it only while the plan has every group that has a leader. */
  void tick() {
    if (looking || !reports.hasHeardForARound()) {
      return;
    }
    looking = true;
    Map<Integer, Holdings> answers = new TreeMap<>();
    CompletableFuture.allOf(
            reports.everyLead().entrySet().stream()
                .filter(group -> plan.groups.containsKey(group.getKey()))
                .map(group ->
                    leader
                        .ask(
                            group.getValue().node(),
                            new GetHoldings(group.getKey()),
                            Holdings.class)
                        .thenAccept(held -> answers.put(group.getKey(), held)))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> settle(answers))
        .whenComplete((_, failure) -> {
          looking = false;
          if (failure != null) {
            LOG.log(Level.DEBUG, "rebuilding the directory: {0}", failure);
          }
        });
  }

  private CompletableFuture<Void> settle(Map<Integer, Holdings> answers) {
    if (!answering.equals(answers.keySet())
        || clock.nanos() - allowedNanos > WORD_LASTS.toNanos()) {
      answering = Set.copyOf(answers.keySet());
      givenUp = List.of();
      waived = List.of();
      wentOnInDoubt = false;
      namedInDoubt.clear();
    }
    Inventory inventory = new Inventory(answers);
    List<TabletRoute> lapsed =
        inventory.routes().stream().filter(this::mayRestOnALapsedWord).toList();
    askedBack.retainAll(lapsed);
    if (!askedBack.containsAll(lapsed)) {
      return send(lapsed.stream().map(it -> new Send(it.group(), new Order.GiveBack(it))).toList())
          .thenRun(() -> askedBack.addAll(lapsed));
    }
    Map<Integer, List<String>> unheard = reports.holders();
    unheard.keySet().removeIf(id -> answers.containsKey(id) || plan.ended.contains(id));
    votersOfLeaderless.keySet().retainAll(unheard.keySet());
    unheard.forEach(this::askForVoters);
    copiesOfLeaderless.keySet().retainAll(unheard.keySet());
    unheard.forEach((group, holders) -> askForCopies(group, holders).forEach(inventory::compare));
    unowned = inventory.isMoving() ? List.of() : inventory.unowned();
    doubts = doubtsOf(unheard, inventory);
    if (inventory.isMoving() || state().mixesHistories() || !waived.containsAll(doubts)) {
      return completedFuture(null);
    }
    if (!doubts.isEmpty()) {
      wentOnInDoubt = true;
      namedInDoubt.addAll(unheard.keySet());
    }
    List<Send> cleanUp = inventory.cleanUp();
    if (!cleanUp.isEmpty()) {
      return send(cleanUp);
    } else if (unowned.isEmpty()) {
      return finish(inventory.routes(), answers.keySet());
    } else if (unowned.stream()
        .allMatch(gap -> givenUp.stream().anyMatch(it -> it.contains(gap)))) {
      return adopt(inventory, answers);
    }
    return completedFuture(null);
  }

  /** A tablet that was started empty stays only if the recovery ends under the operator's word. */
  private boolean mayRestOnALapsedWord(TabletRoute tablet) {
    return tablet.mayBeAdopted()
        && givenUp.stream().noneMatch(it -> it.contains(tablet.bounds()))
        && reports.plannedLeads().stream()
            .flatMap(lead -> lead.owned().stream())
            .noneMatch(it -> it.guardFragments() > 0 && it.route().equals(tablet));
  }

  private void askForVoters(int group, List<String> holders) {
    Set<String> known = votersOfLeaderless.computeIfAbsent(group, _ -> new TreeSet<>());
    if (holders.size() < GroupPlan.COPIES) {
      holders.forEach(node ->
          leader
              .ask(node, new GetVoters(group), Voters.class)
              .thenAccept(voters -> known.addAll(voters.names())));
    }
  }

  /** Returns the answers to earlier questions, since a broken replica may never give one. */
  private List<Holdings> askForCopies(int group, List<String> holders) {
    Map<String, Holdings> known = copiesOfLeaderless.computeIfAbsent(group, _ -> new TreeMap<>());
    known.keySet().retainAll(holders);
    holders.forEach(node ->
        leader
            .ask(node, new GetCopies(group), Holdings.class)
            .thenAccept(held -> known.put(node, held)));
    return List.copyOf(known.values());
  }

  private List<String> doubtsOf(Map<Integer, List<String>> unheard, Inventory inventory) {
    List<String> found = new ArrayList<>();
    for (Map.Entry<Integer, List<String>> group : unheard.entrySet()) {
      List<String> withData =
          group.getValue().stream().filter(node -> !reports.isBlank(node, group.getKey())).toList();
      if (!withData.isEmpty()) {
        found.add(
            "storage group %d has files on %s but no leader: see their health"
                .formatted(group.getKey(), String.join(", ", withData)));
      }
    }
    long reporting = plan.nodes.keySet().stream().filter(reports::isReporting).count();
    if (found.isEmpty() && unowned.contains(Interval.ALL) && reporting >= initialNodes) {
      found.add(Reconciliation.MAY_BE_NEW);
    }
    if (!unowned.isEmpty()) {
      found.add(
          "the %d storage nodes that report lack %s, which may be on nodes that do not report: start them"
              .formatted(reporting, Reconciliation.describe(unowned)));
    }
    if (disputed) {
      found.add(Reconciliation.DISPUTED);
    }
    if (!inventory.isMoving() && !inventory.rivals().isEmpty()) {
      found.add(Reconciliation.TWO_COPIES);
      Map<Integer, List<String>> holders = reports.holders();
      for (int group : inventory.rivals()) {
        String nodes = String.join(", ", holders.getOrDefault(group, List.of()));
        String later = inventory.hasALaterCopy(group) ? ", which got such keys later" : "";
        found.add("one of them is group %d, on %s%s".formatted(group, nodes, later));
      }
    }
    return found;
  }

  /** The next look gives what is left to the same or another heir, and the balancer spreads it. */
  private CompletableFuture<Void> adopt(Inventory inventory, Map<Integer, Holdings> answers) {
    Optional<Integer> heir =
        reports.everyLead().entrySet().stream()
            .filter(group -> answers.containsKey(group.getKey()))
            .filter(group -> group.getValue().report().life() == GroupLife.ACTIVE)
            .min(Map.Entry.comparingByValue(Comparator.comparingLong(Lead::bytes)))
            .map(Map.Entry::getKey);
    if (heir.isEmpty() && state().mayBeNew()) {
      GroupPlanner.stepsToAnHeir(reports, nextGroup()).forEach(leader::take);
      return completedFuture(null);
    } else if (heir.isEmpty()) {
      doubts = List.of("no storage group is left: create the cluster anew, and restore a backup");
      return completedFuture(null);
    }
    return send(inventory.adoptions(heir.get(), nextGroup()));
  }

  /**
   * A group that had no say may return with later generations, and must not take anything back. One
   * that nobody has even heard of stays unknown, and so would start a dispute (G18), unless the
   * nodes know of its end or an operator has given it up.
   */
  private CompletableFuture<Void> finish(List<TabletRoute> routes, Set<Integer> heard) {
    int next = nextGroup();
    namedInDoubt.stream()
        .filter(id -> !heard.contains(id))
        .forEach(id -> leader.disputes.record(new Fate(id, Fate.Kind.GIVEN_UP)));
    // A later leader must wait to hear these ends, and not take them for missing.
    IntStream.range(1, next)
        .filter(id -> reports.ends.known.has(id) && !heard.contains(id))
        .filter(id -> !namedInDoubt.contains(id))
        .forEach(id -> leader.disputes.record(new Fate(id, Fate.Kind.RETIRED)));
    List<Integer> kept =
        IntStream.range(1, next)
            .filter(id -> heard.contains(id) || staysUnknown(id))
            .boxed()
            .toList();
    return leader
        .decide(new Decision.KeepOnly(kept, next))
        .thenCompose(_ -> leader.decide(new Decision.EndGroup(next - 1)))
        .thenRun(() -> reports.ends.standIn(reports.ends.missing(), Ancestry.NONE))
        .thenCompose(_ -> leader.decide(new Decision.Learn(routes)));
  }

  private boolean staysUnknown(int id) {
    return !wentOnInDoubt && !plan.knows(id) && !reports.ends.known.knowOf(id);
  }

  private int nextGroup() {
    int highest =
        Stream.concat(
                reports.holders().keySet().stream(),
                reports.ends.known.all().stream().map(end -> Math.abs(end.group())))
            .reduce(plan.nextGroup() - 1, Math::max);
    return highest + 1 + SKIPPED_GROUP_IDS;
  }

  private CompletableFuture<Void> send(List<Send> orders) {
    return CompletableFuture.allOf(
        orders.stream()
            .map(send -> leader.order(send.group(), send.order()).thenRun(() -> note(send.order())))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void note(Order done) {
    if (done instanceof Order.Adopt(TabletRoute tablet)) {
      note("group %d took over %s, which no group had".formatted(tablet.group(), tablet.bounds()));
    }
  }

  private void note(String change) {
    LOG.log(Level.WARNING, change);
    changes.add(change);
  }
}
