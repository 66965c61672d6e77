package dev.rangefence.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.raft.Consensus;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Membership;
import dev.rangefence.raft.Replica;
import dev.rangefence.raft.Witnesses;
import dev.rangefence.store.directory.Fate;
import dev.rangefence.store.directory.FormerCluster;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.GroupRoute;
import dev.rangefence.store.directory.NodeMessage;
import dev.rangefence.store.directory.NodeReport;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.PlacementMessage.AskWitnesses;
import dev.rangefence.store.directory.PlacementMessage.ControllerLog;
import dev.rangefence.store.directory.PlacementMessage.Duties;
import dev.rangefence.store.directory.PlacementMessage.Failed;
import dev.rangefence.store.directory.PlacementMessage.FindGroup;
import dev.rangefence.store.directory.PlacementMessage.Lookup;
import dev.rangefence.store.directory.PlacementMessage.NotLeader;
import dev.rangefence.store.directory.PlacementMessage.Points;
import dev.rangefence.store.directory.PlacementMessage.Report;
import dev.rangefence.store.directory.PlacementMessage.Routes;
import dev.rangefence.store.directory.PlacementMessage.SavePoint;
import dev.rangefence.store.directory.ReportChanges;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.directory.TabletRoute;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Placement on one controller. It is a Raft group of its own, so that a slow decision about storage
 * never delays a lease. It is off the data path: stores keep their routes, and nodes their
 * replicas, while it is down.
 */
public final class Placement implements AutoCloseable {
  private static final String GROUP = "placement";
  private static final Set<Role> WITNESS_ROLES = Set.of(Role.CACHE, Role.STORAGE, Role.CONTROLLER);
  private static final int ROUTES_PER_PAGE = 512;
  private static final Duration MEMBERSHIP_PAUSE = Duration.ofMillis(500);
  private static final Duration DISPUTE_PAUSE = Duration.ofMillis(100);

  private final Loop loop;
  private final Network network;
  private final PlacementSettings settings;
  private final PlacementGate gate;
  private final Plan plan = new Plan(this::setLeading);
  private final Caller<NodeMessage> adminCalls;
  private final CompletableFuture<Replica<Decision, Boolean>> replica = new CompletableFuture<>();
  private volatile @Nullable PlacementLeader leader;
  private boolean changingMembers;
  private Timer follower = Timer.NONE;
  private Timer disputeWatch = Timer.NONE;
  private volatile @Nullable String dispute;

  private Placement(Network network, Loop loop, PlacementGate gate, PlacementSettings settings) {
    this.loop = loop;
    this.gate = gate;
    this.network = network;
    this.settings = settings;
    this.adminCalls = new Caller<>(network, NodeMessage.PROTOCOL, loop);
  }

  /**
   * Starts to serve, without waiting for any other node.
   *
   * @param founders as for {@link Consensus#open}
   * @param controllers the controllers' current voters, which this group makes its own
   */
  public static Placement start(
      Consensus consensus,
      List<Member> founders,
      Supplier<List<Member>> controllers,
      PlacementGate gate,
      Witnesses witnesses,
      Network network,
      Server server,
      Loop loop,
      PlacementSettings settings) {
    Placement placement = new Placement(network, loop, gate, settings);
    placement.replica.complete(consensus.open(GROUP, founders, placement.plan, loop, witnesses));
    server.answer(PlacementMessage.PROTOCOL, loop, placement::answer);
    server.answer(FormerCluster.PROTOCOL, loop, placement::hearFormer);
    loop.execute(() -> {
      placement.follower = loop.every(MEMBERSHIP_PAUSE, () -> placement.follow(controllers.get()));
      placement.disputeWatch = loop.every(DISPUTE_PAUSE, placement::publishDispute);
    });
    return placement;
  }

  /** Why the group cannot count on this replica just now, if it cannot. Any thread may ask. */
  public Optional<String> trouble() {
    return Optional.ofNullable(dispute)
        .or(() -> Optional.ofNullable(replica().status().trouble()))
        .or(() -> Optional.ofNullable(leader).flatMap(PlacementLeader::trouble));
  }

  /** Storage as of a moment ago, or nothing unless this replica leads. Any thread may ask. */
  public StorageOverview recentOverview() {
    PlacementLeader leading = leader;
    return leading == null ? StorageOverview.EMPTY : leading.recentOverview();
  }

  /** Whether storage lacks data that only an operator can bring back. Any thread may ask. */
  public boolean awaitsOperator() {
    return Optional.ofNullable(leader).flatMap(PlacementLeader::trouble).isPresent();
  }

  /** Throws if this replica's plan contradicts itself. Call it on the loop. */
  public void checkInvariants() {
    plan.checkInvariants();
  }

  /** Any thread may ask. */
  public Membership membership() {
    return replica().membership();
  }

  /** Passes the lead, if this replica has it, to another. */
  public CompletableFuture<?> handOver() {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    loop.execute(() -> replica().handOver().thenAccept(done::complete));
    return done;
  }

  /** The replica itself closes with its {@link Consensus}. */
  @Override
  public void close() {
    loop.execute(() -> {
      follower.cancel();
      disputeWatch.cancel();
      adminCalls.close();
    });
  }

  private CompletableFuture<PlacementMessage> answer(Peer caller, PlacementMessage request) {
    if (!gate.admits(caller, request)) {
      // No leader is named, so that a node without an id reports to every controller in turn.
      return completedFuture(new NotLeader(null, addresses()));
    }
    PlacementLeader leader = this.leader;
    if (request instanceof ControllerLog remembered && caller.role() == Role.STORAGE) {
      return completedFuture(gate.exchange(remembered));
    } else if (request instanceof Lookup(long position)) {
      return completedFuture(routesFrom(position));
    } else if (request instanceof FindGroup(int group)) {
      return completedFuture(new Routes(List.of(), routesOf(Stream.of(group)), addresses()));
    } else if (leader == null) {
      return completedFuture(notLeader());
    } else if (request instanceof Points points && WITNESS_ROLES.contains(caller.role())) {
      leader.disputes.hear(caller, points.points());
      leader.keylessGroups.hear(points.points());
      return leader.witnesses.hear(caller.name(), points);
    } else if (request instanceof Report(NodeReport report)) {
      return duties(leader, caller, report, OptionalLong.empty());
    } else if (request
        instanceof PlacementMessage.ShortReport(ReportChanges changes, long writeNanos)) {
      return leader
          .reports
          .lastReport(caller.name())
          .flatMap(changes::applyTo)
          .map(report -> duties(leader, caller, report, OptionalLong.of(writeNanos)))
          .orElseGet(() -> completedFuture(new PlacementMessage.ReportAll()));
    }
    return caller.role() == Role.STORAGE
        ? answerNode(leader, caller, request)
        : new StorageAdminRequests(leader, adminCalls).answer(caller, request);
  }

  private CompletableFuture<PlacementMessage> answerNode(
      PlacementLeader leader, Peer node, PlacementMessage request) {
    return switch (request) {
      case SavePoint(GroupPoint point) ->
          Fate.isOne(point) ? record(leader, Fate.of(point)) : leader.witnesses.keep(point);
      case PlacementMessage.Objected objection -> {
        leader.disputes.hear(node.name(), objection);
        yield completedFuture(new PlacementMessage.Done());
      }
      case AskWitnesses question -> leader.witnesses.ask(node.name(), question);
      case PlacementMessage.Ends ends ->
          completedFuture(leader.reports.ends.compare(node.name(), ends));
      case PlacementMessage.Leftover(GroupPoint acknowledged) ->
          completedFuture(
              leader.disputes.maySetAside(acknowledged)
                  ? new PlacementMessage.Done()
                  : new Failed(StorageAdminException.Kind.REFUSED, "its writes may be missing"));
      case PlacementMessage.NewFolder _ ->
          StorageAdminRequests.outcomeOf(leader.hearOfNewFolder(node.name()));
      default -> new StorageAdminRequests(leader, adminCalls).answer(node, request);
    };
  }

  private CompletableFuture<FormerCluster> hearFormer(Peer node, FormerCluster word) {
    PlacementLeader leading = leader;
    ClusterId ours = network.affiliation().id();
    ClusterId theirs = node.clusterId();
    if (leading != null && ours != null && theirs != null && mayHaveDisplaced(ours, theirs, word)) {
      leading.disputes.hearPredecessor(node.name(), theirs);
    }
    return completedFuture(new FormerCluster.Heard());
  }

  /**
   * A cluster that worked or was founded at these addresses has lost them to this one, whatever the
   * clocks said. An older one may have been on its way here.
   */
  private boolean mayHaveDisplaced(ClusterId ours, ClusterId theirs, FormerCluster word) {
    return !theirs.equals(ours)
        && (word instanceof FormerCluster.LivedHere
            || addresses().stream().anyMatch(theirs::wasFoundedAt)
            || theirs.foundedMillis() < ours.foundedMillis());
  }

  private static CompletableFuture<PlacementMessage> record(PlacementLeader leader, Fate fate) {
    return leader
        .disputes
        .record(fate)
        .<PlacementMessage>thenApply(known -> new PlacementMessage.Witnessed(known.asPoint()))
        .exceptionally(_ ->
            new Failed(StorageAdminException.Kind.UNAVAILABLE, "the controllers could not commit"));
  }

  /** A replica that is still catching up cannot say that there is none. */
  private void publishDispute() {
    PlacementLeader leading = leader;
    Optional<String> found =
        plan.dispute().describe(leading == null ? _ -> List.of() : leading.disputes::witnessesOf);
    if (found.isPresent() || replica().status().trouble() == null) {
      dispute = found.orElse(null);
      gate.noteDisputed(found.isPresent());
    }
  }

  /** A deposed leader may not know that a replica is wanted again, so it must delete nothing. */
  private CompletableFuture<PlacementMessage> duties(
      PlacementLeader leader, Peer caller, NodeReport report, OptionalLong writeNanos) {
    if (caller.role() != Role.STORAGE || !caller.name().equals(report.name())) {
      return completedFuture(
          new Failed(StorageAdminException.Kind.REFUSED, "a storage node reports only for itself"));
    }
    Optional<Address> rival = leader.reports.rivalOf(report);
    if (rival.isPresent()) {
      return completedFuture(
          new Failed(
              StorageAdminException.Kind.REFUSED,
              "the process at " + rival.get() + " has this node's name: stop one of the two"));
    }
    if (!leader.mayJoin(report)) {
      return completedFuture(
          new Failed(
              StorageAdminException.Kind.UNAVAILABLE,
              "the controllers have not reached this node at %s: check the firewall, and its 'advertise'"
                  .formatted(report.address())));
    }
    leader.hear(report);
    writeNanos.ifPresent(nanos -> leader.reports.noteWriteNanos(report, nanos));
    CompletableFuture<Boolean> leads =
        leader.surplusOf(report).isEmpty() ? completedFuture(true) : replica().barrier();
    return leads.thenApply(confirmed -> confirmed ? dutiesOf(leader, report) : notLeader());
  }

  private PlacementMessage dutiesOf(PlacementLeader leader, NodeReport report) {
    Duties duties =
        new Duties(
            leader.dutiesOf(report),
            leader.surplusOf(report),
            leader.reports.isNeeded(report.name()),
            addresses());
    return leader
        .disputes
        .reasonToStop()
        .<PlacementMessage>map(why -> new PlacementMessage.DutiesInDispute(duties, why))
        .orElse(duties);
  }

  private Routes routesFrom(long position) {
    List<TabletRoute> page = plan.directory.page(position, ROUTES_PER_PAGE);
    return new Routes(page, routesOf(page.stream().map(TabletRoute::group)), addresses());
  }

  private List<GroupRoute> routesOf(Stream<Integer> groups) {
    return groups
        .distinct()
        .flatMap(id -> Stream.ofNullable(plan.groups.get(id)))
        .map(plan::routeOf)
        .toList();
  }

  /** Adds before it removes, one member at a time. */
  private void follow(List<Member> controllers) {
    if (leader == null || changingMembers || controllers.isEmpty()) {
      return;
    }
    Membership own = replica().membership();
    Membership wanted = new Membership(controllers, List.of());
    Optional<CompletableFuture<Boolean>> change =
        controllers.stream()
            .filter(member -> !own.hasVoter(member.name()))
            .findFirst()
            .map(replica()::add)
            .or(() ->
                Stream.concat(own.voters().stream(), own.learners().stream())
                    .map(Member::name)
                    .filter(name -> !wanted.hasVoter(name))
                    .findFirst()
                    .map(replica()::remove));
    changingMembers = change.isPresent();
    change.ifPresent(done -> done.thenRun(() -> changingMembers = false));
  }

  private void setLeading(boolean leads) {
    if (leader != null) {
      leader.end();
    }
    leader = leads ? new PlacementLeader(plan, replica(), loop, network, gate, settings) : null;
  }

  private NotLeader notLeader() {
    return new NotLeader(replica().leader().map(Member::address).orElse(null), addresses());
  }

  private List<Address> addresses() {
    return replica().membership().voters().stream().map(Member::address).toList();
  }

  /** The loop may call the machine before {@link #start} has stored the replica, hence a future. */
  private Replica<Decision, Boolean> replica() {
    return replica.join();
  }
}
