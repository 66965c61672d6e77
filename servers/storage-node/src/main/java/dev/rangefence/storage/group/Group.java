package dev.rangefence.storage.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.raft.Consensus;
import dev.rangefence.raft.Disposal;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Membership;
import dev.rangefence.raft.Outcome;
import dev.rangefence.raft.Replica;
import dev.rangefence.raft.ReplicaStatus;
import dev.rangefence.storage.group.TransferMessage.Deliver;
import dev.rangefence.storage.group.TransferMessage.Delivered;
import dev.rangefence.storage.group.TransferMessage.TryAgain;
import dev.rangefence.storage.tablet.Command;
import dev.rangefence.storage.tablet.Command.Result;
import dev.rangefence.storage.tablet.Tablet;
import dev.rangefence.storage.tablet.TabletMachine;
import dev.rangefence.storage.tablet.Tablets;
import dev.rangefence.store.Write;
import dev.rangefence.store.backup.BackupMessage;
import dev.rangefence.store.directory.Fate;
import dev.rangefence.store.directory.GroupLife;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.GroupRoute;
import dev.rangefence.store.directory.Holding;
import dev.rangefence.store.directory.NodeMessage;
import dev.rangefence.store.directory.NodeReport.LeaderReport;
import dev.rangefence.store.directory.NodeReport.ReplicaReport;
import dev.rangefence.store.directory.Order;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.PlacementMessage.NodeName;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageAdminException.Kind;
import dev.rangefence.store.directory.TabletInfo;
import dev.rangefence.store.directory.TabletPhase;
import dev.rangefence.store.directory.TabletRoute;
import dev.rangefence.store.load.LoadMessage;
import dev.rangefence.store.replicated.StorageMessage;
import dev.rangefence.store.replicated.StorageMessage.Apply;
import dev.rangefence.store.replicated.StorageMessage.Confirmed;
import dev.rangefence.store.replicated.StorageMessage.FromLeader;
import dev.rangefence.store.replicated.StorageMessage.InDoubt;
import dev.rangefence.store.replicated.StorageMessage.Install;
import dev.rangefence.store.replicated.StorageMessage.ListKeys;
import dev.rangefence.store.replicated.StorageMessage.Read;
import dev.rangefence.store.replicated.StorageMessage.ReadGuards;
import dev.rangefence.store.replicated.StorageMessage.ReadHighestToken;
import dev.rangefence.store.replicated.StorageMessage.ReadVersions;
import dev.rangefence.store.replicated.StorageMessage.Remind;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Request;
import dev.rangefence.store.replicated.StorageMessage.Scan;
import dev.rangefence.store.replicated.StorageMessage.Standing;
import dev.rangefence.store.replicated.StorageMessage.WhoLeads;
import dev.rangefence.store.replicated.StorageMessage.Written;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of one group, and the way in for all that is asked of it. Any thread may call
 * it; the work is done on the group's loop.
 */
public final class Group {
  /** How long a replica waits for its leader to answer what it has relayed. */
  public static final Duration RELAY_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration TICK = Duration.ofMillis(50);

  private record Leading(
      LeaderTerm term,
      QuorumReads reads,
      Committer committer,
      TabletMaintenance upkeep,
      LoadService loads,
      Timer ticker) {}

  private final int id;
  private final Loop loop;
  private final GroupContext context;
  private final Outside outside;
  private final TabletMachine machine;
  private final Caller<TransferMessage> transfers;
  private final BackupViews backups;
  private final CompletableFuture<Replica<Command, Result>> replica = new CompletableFuture<>();
  private volatile @Nullable Leading leading;
  private volatile @Nullable LeaderReport leaderReport;

  /** Opens the replica. {@code peers} is as for {@link Consensus#open}. */
  public Group(int id, List<Member> peers, Loop loop, GroupContext context, Outside outside) {
    this.outside = outside;
    this.id = id;
    this.loop = loop;
    this.context = context;
    this.transfers = new Caller<>(context.network(), TransferMessage.PROTOCOL, loop);
    this.machine = new TabletMachine(id, context.engines(), context.lookUps(), this::setLeading);
    this.backups = new BackupViews(loop, machine, context.readers());
    replica.complete(
        context
            .consensus()
            .open(nameOf(id), peers, machine, loop, outside.placement().witnessesOf(id)));
  }

  public static String nameOf(int id) {
    return "group-" + id;
  }

  /** Nothing for a name that no group has, such as that of an operator's copy of a folder. */
  public static Optional<Integer> idOf(String name) {
    return name.matches("group-[1-9][0-9]{0,8}")
        ? Optional.of(Integer.parseInt(name.substring(name.indexOf('-') + 1)))
        : Optional.empty();
  }

  /** Where the leader listens, if it is known and is not this replica. */
  public Optional<Address> otherLeader() {
    String self = context.consensus().self().name();
    return replica().leader().filter(member -> !member.name().equals(self)).map(Member::address);
  }

  public CompletableFuture<StorageMessage> answer(String sender, Request request) {
    if (request instanceof WhoLeads(long promisedTerm)) {
      heed(promisedTerm);
      return completedFuture(standing(replica().leading()));
    } else if (request instanceof Remind(long term, long index)) {
      return replica()
          .remind(sender, new LogPoint(term, index))
          .thenApply(last -> last.isPresent() ? new Confirmed(last.get().term()) : standing(false));
    }
    long arrivedNanos = loop.clock().nanos();
    return onLoop(() -> {
      Leading now = leading;
      return now == null
          ? completedFuture(standing(false))
          : serve(request, now, arrivedNanos).thenApply(reply -> withPoint(reply, now.term()));
    });
  }

  private CompletableFuture<Reply> serve(Request request, Leading now, long arrivedNanos) {
    return switch (request) {
      case Read read -> now.reads().read(read, arrivedNanos);
      case StorageMessage.ReadEach each -> now.reads().readEach(each, arrivedNanos);
      case ReadVersions read -> now.reads().versions(read);
      case Scan scan -> now.reads().scan(scan);
      case ListKeys list -> now.reads().list(list);
      case ReadHighestToken read -> now.reads().highestToken(read.position(), Interval.ALL);
      case StorageMessage.ReadTabletsHighestToken(long position) ->
          now.reads().highestToken(position, Interval.at(position));
      case ReadGuards read -> now.reads().guards(read);
      case Apply(Write write) -> now.committer().write(write);
      case Install install -> now.committer().install(install);
      case StorageMessage.InstallEach each -> now.committer().installEach(each.installs());
      case WhoLeads _, Remind _ -> completedFuture(standing(true));
    };
  }

  /** This node remembers the point too, since it tells placement sooner than the stores do. */
  private StorageMessage withPoint(Reply reply, LeaderTerm term) {
    if (reply instanceof Standing || reply instanceof InDoubt) {
      return reply;
    }
    GroupPoint point = reply instanceof Written ? term.recorded() : term.point();
    outside.witness().remember(point);
    return new FromLeader(point, reply);
  }

  static GroupPoint pointOf(int group, Replica<?, ?> replica) {
    LogPoint point = replica.point();
    return GroupPoint.at(group, point.term(), point.index());
  }

  public CompletableFuture<TransferMessage> receive(Deliver delivery) {
    return onLoop(() -> {
      Optional<Address> leader = otherLeader();
      TransferMessage tryAgain = new TryAgain(leader.orElse(null));
      if (delivery.relay() && leader.isPresent()) {
        return transfers
            .call(
                leader.get(), new Deliver(delivery.step(), delivery.sender(), false), RELAY_TIMEOUT)
            .exceptionally(_ -> tryAgain);
      } else if (leading == null || !outside.witness().accept(delivery.sender())) {
        return completedFuture(tryAgain);
      }
      return leading
          .term()
          .submit(delivery.step())
          .thenApply(outcome ->
              outcome instanceof Outcome.Applied<Result>(Result result)
                  ? new Delivered(result.accepted(), pointOf(id, replica()))
                  : tryAgain);
    });
  }

  /** Takes a leader's {@link RecordNews}, and yields all that this replica knows of the record. */
  public CompletableFuture<GroupPoint> noteOnRecord(GroupPoint through) {
    return onLoop(() -> {
      GroupPoint own = pointOf(id, replica());
      machine.unrecorded().hear(through, own);
      if (machine.tablets().ownsAny()) {
        // A replica that is replaying earlier terms may only not have seen the last tablet leave.
        GroupPoint entry = own.term() < through.term() ? own : through;
        replica().noteAcknowledged(new LogPoint(entry.term(), entry.index()));
      }
      long index = Math.min(own.index(), machine.unrecorded().recordedThrough());
      return completedFuture(GroupPoint.at(id, own.term(), index));
    });
  }

  /** Does for a leader what its {@link PointRelay} asks, and says whether that worked. */
  public CompletableFuture<Boolean> saveForLeader(GroupPoint point) {
    return outside
        .placement()
        .save(point, AcknowledgementGate.PATIENCE)
        .thenApply(PlacementQueries.Saving.DONE::equals);
  }

  /** Yields the group's tablets afterwards, or fails with a {@link StorageAdminException}. */
  public CompletableFuture<List<TabletInfo>> obey(Order order) {
    return onLoop(() ->
        (leading == null ? LeaderTerm.<Void>deposed() : carryOut(order, leading))
            .thenApply(_ -> {
              publish();
              return tabletInfos();
            }));
  }

  /** Fails with a {@link StorageAdminException} unless a majority confirms this leader. */
  public CompletableFuture<NodeMessage.Holdings> holdings() {
    return onLoop(() ->
        replica()
            .barrier()
            .thenCompose(leads -> leads ? completedFuture(applied()) : LeaderTerm.deposed()));
  }

  /** Like {@link #holdings}, but from any replica, and so of some earlier moment. */
  public CompletableFuture<NodeMessage.Holdings> copies() {
    return onLoop(() -> completedFuture(applied()));
  }

  private NodeMessage.Holdings applied() {
    Tablets tablets = machine.tablets();
    List<Holding> held = tablets.all().stream().map(Tablet::holding).toList();
    return new NodeMessage.Holdings(held, tablets.forwards());
  }

  public CompletableFuture<NodeMessage.Acknowledged> acknowledged() {
    return replica()
        .acknowledged()
        .thenApply(it -> new NodeMessage.Acknowledged(GroupPoint.at(id, it.term(), it.index())));
  }

  public NodeMessage.Voters voters() {
    return new NodeMessage.Voters(replica().voterNames());
  }

  public CompletableFuture<BackupMessage> backUp(long view, BackupMessage.Step step) {
    return onLoop(() ->
        backups.answer(
            view,
            step,
            leading == null ? null : new BackupViews.Lead(leading.term(), leading.committer())));
  }

  CompletableFuture<LoadMessage> load(LoadMessage.ToGroup asked) {
    return onLoop(() ->
        leading == null
            ? LeaderTerm.deposed()
            : leading.loads().answer(asked.position(), asked.step()));
  }

  public CompletableFuture<?> handOver() {
    return onLoop(replica()::handOver);
  }

  public ReplicaReport report() {
    ReplicaStatus status = replica().status();
    return new ReplicaReport(
        id,
        status.term(),
        status.appliedIndex(),
        status.trouble() == null,
        replica().leading() ? leaderReport : null);
  }

  public boolean isDisputed() {
    return replica().isDisputed();
  }

  public Optional<String> trouble() {
    return Optional.ofNullable(replica().status().trouble())
        .or(() -> Optional.ofNullable(leading).flatMap(now -> now.term().trouble()))
        .map(why -> nameOf(id) + ": " + why);
  }

  /**
   * Passes on where the controllers last heard from this group's nodes. They name this one too
   * while the group is being founded.
   */
  public void locate(List<Member> peers) {
    replica().locate(peers);
    String self = context.consensus().self().name();
    if (peers.stream().anyMatch(peer -> peer.name().equals(self))) {
      replica().nameFounders(peers);
    }
  }

  /**
   * What may become of the files of this replica, which placement no longer wants here (G17).
   *
   * @param ended whether the group is gone, so that no further proof can come
   */
  public CompletableFuture<Disposal> disposal(boolean ended) {
    return ended
        ? onLoop(() ->
            new EndedReplica(id, replica(), machine.tablets().life() == GroupLife.RETIRED, outside)
                .disposal())
        : replica().disposal(0);
  }

  /** Has this node keep the group's end, if it leads a group that has retired. */
  public void noteEnd() {
    LeaderReport led = leaderReport;
    if (led != null && led.life() == GroupLife.RETIRED) {
      replica().ancestry().thenAccept(log -> outside.ends().add(id, log));
    }
  }

  /** Closes the replica, and deletes its files or else sets them aside. */
  public CompletableFuture<Void> dispose(Disposal disposal) {
    transfers.close();
    return disposal == Disposal.DELETE
        ? context.consensus().destroy(nameOf(id))
        : context.consensus().setAside(nameOf(id));
  }

  /** Tells placement what this replica has met of another history (G18). */
  public void reportOtherHistories() {
    if (isDisputed()) {
      trouble().ifPresent(why -> outside.placement().tell(new PlacementMessage.Objected(id, why)));
    }
    if (replica().hasMetNamesake()) {
      outside.placement().exchange(new Fate(id, Fate.Kind.RIVAL));
    }
  }

  private CompletableFuture<Void> carryOut(Order order, Leading now) {
    return switch (order) {
      case Order.Seed(List<Interval> tablets) -> now.term().commit(new Command.Seed(tablets));
      case Order.Split(long position) -> now.upkeep().split(position);
      case Order.Move(TabletRoute tablet, GroupRoute to) -> now.upkeep().move(tablet, to);
      case Order.Discard(TabletRoute tablet) -> now.term().commit(new Command.Discard(tablet));
      case Order.Adopt(TabletRoute tablet) -> now.term().commit(new Command.Adopt(tablet));
      case Order.GiveBack(TabletRoute route) ->
          Optional.ofNullable(machine.tablets().find(route, TabletPhase.SERVING))
                  .filter(Tablet::isUnused)
                  .isPresent()
              ? now.term().commit(new Command.Cede(route, route.bounds()))
              : completedFuture(null);
      case Order.Retire _ -> now.term().commit(new Command.Retire());
      case Order.DropGuards(boolean floorToo) ->
          context.faultTesting()
              ? now.term().commit(new Command.LoseGuards(floorToo))
              : CompletableFuture.failedFuture(
                  new StorageAdminException(
                      Kind.REFUSED, "storage was not started for fault testing"));
      case Order.AddReplica(String node, Address address) ->
          seenThrough(replica().add(new Member(node, address)));
      case Order.SwapReplica(String leaving, String node, Address address) ->
          seenThrough(replica().swap(leaving, new Member(node, address)));
      case Order.RemoveReplica(String node) -> seenThrough(replica().remove(node));
      case Order.TransferLead(String node) -> seenThrough(replica().transferLeadership(node));
    };
  }

  private static CompletableFuture<Void> seenThrough(CompletableFuture<Boolean> change) {
    return change.thenAccept(done -> {
      if (!done) {
        throw new StorageAdminException(Kind.UNKNOWN, "the change was not seen through");
      }
    });
  }

  private void setLeading(boolean leads) {
    if (leading != null) {
      leading.term().end();
      leading.ticker().cancel();
      leading.committer().end();
      leading = null;
    }
    if (leads) {
      LeaderTerm term = new LeaderTerm(id, loop, replica(), machine, context, outside, transfers);
      Committer committer = new Committer(term, () -> standing(false));
      TabletMaintenance upkeep = new TabletMaintenance(term, context, transfers);
      loop.execute(term::tick);
      Timer ticker =
          loop.every(
              TICK,
              () -> {
                heed(outside.witness().pointOf(id).promisedTerm());
                committer.flush();
                upkeep.tick();
                term.tick();
                publish();
              });
      leading =
          new Leading(
              term,
              new QuorumReads(term, () -> standing(false)),
              committer,
              upkeep,
              new LoadService(term),
              ticker);
    }
    publish();
  }

  private void heed(long promisedTerm) {
    if (replica().leading() && replica().status().term() < promisedTerm) {
      replica().notePromise(promisedTerm);
    }
  }

  private void publish() {
    Membership members = replica().membership();
    leaderReport =
        leading == null
            ? null
            : new LeaderReport(
                machine.tablets().life(),
                members.voters().stream().map(m -> new NodeName(m.name(), m.address())).toList(),
                members.learners().stream().map(Member::name).toList(),
                tabletInfos());
  }

  private List<TabletInfo> tabletInfos() {
    return machine.tablets().all().stream().map(Tablet::info).toList();
  }

  private Reply standing(boolean leads) {
    List<Address> voters = replica().membership().voters().stream().map(Member::address).toList();
    return new Standing(leads, replica().status().term(), voters);
  }

  /**
   * The loop may call the machine before the constructor has stored the replica, hence a future.
   */
  private Replica<Command, Result> replica() {
    return replica.join();
  }

  private <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.run(() ->
        work.get()
            .whenComplete((value, failure) -> {
              if (failure == null) {
                result.complete(value);
              } else {
                result.completeExceptionally(failure);
              }
            }));
    return result;
  }
}
