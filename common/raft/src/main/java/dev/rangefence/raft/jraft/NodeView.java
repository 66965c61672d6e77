package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.admission.Admission;
import dev.rangefence.raft.admission.Ancestry;
import dev.rangefence.raft.admission.LocalReplica;
import dev.rangefence.raft.admission.ReplicaState;
import dev.rangefence.raft.admission.Roster;
import dev.rangefence.raft.disk.DamagedException;
import dev.rangefence.raft.log.SegmentLog;
import dev.rangefence.raft.snapshot.Manifest;
import dev.rangefence.raft.snapshot.Shelf;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** A JRaft node as its {@link Admission} sees it. */
final class NodeView implements LocalReplica {
  final Admission admission;

  private final NodeImpl node;
  private final SegmentLog log;
  private final Shelf shelf;
  private final AcknowledgedFile acknowledged;
  private final Vitals vitals;
  private final LeaderTerm<?, ?> leaderTerm;
  private final ElectionPacer pacer;
  private final Path data;
  private final Loop machineLoop;
  private final NodeContext context;

  NodeView(
      Group<?, ?> group,
      NodeImpl node,
      SegmentLog log,
      Shelf shelf,
      AcknowledgedFile acknowledged,
      Vitals vitals,
      LeaderTerm<?, ?> leaderTerm,
      ElectionPacer pacer,
      Roster roster) {
    this.node = node;
    this.log = log;
    this.shelf = shelf;
    this.acknowledged = acknowledged;
    this.vitals = vitals;
    this.pacer = pacer;
    this.data = group.data();
    this.leaderTerm = leaderTerm;
    this.machineLoop = group.loop();
    this.context = group.context();
    this.admission =
        new Admission(
            context.loop(),
            roster,
            this,
            context.peersOf(group.name()),
            question ->
                CompletableFuture.supplyAsync(() -> group.witnesses().ask(question), machineLoop)
                    .thenCompose(Function.identity()));
  }

  @Override
  public ReplicaState state() {
    LogPoint last = log.last();
    LogPoint snapshot = shelf.latest().map(Manifest::point).orElse(LogPoint.START);
    PeerId leader = node.getLeaderId();
    return new ReplicaState(
        vitals.term(),
        snapshot.index() >= last.index() ? snapshot : last,
        Swaps.votersOf(node),
        leader == null ? null : leader.getIp(),
        admission.mayFollow(),
        admission.mayStand()
            && vitals.catchUp.done()
            && vitals.responsive()
            && vitals.handicap == null
            && !context.disk().low(),
        context.disk().low());
  }

  @Override
  public Ancestry ancestry() {
    return new StoredAncestry(shelf, log).read();
  }

  @Override
  public LogPoint acknowledged() {
    return acknowledged.point();
  }

  @Override
  public CompletableFuture<Optional<LogPoint>> prove() {
    return CompletableFuture.supplyAsync(leaderTerm::prove, machineLoop)
        .thenCompose(Function.identity())
        .completeOnTimeout(
            Optional.empty(), NodeContext.DISK_PATIENCE.toNanos(), TimeUnit.NANOSECONDS)
        .thenApplyAsync(Function.identity(), context.loop());
  }

  @Override
  public void discard() {
    vitals.fail(new DamagedException(data, "it has entries that the group gave up"));
  }

  @Override
  public void startOver(long lineage) {
    vitals.fail(new ReplacedException(lineage));
  }

  /** JRaft has no call for this, but a request for a vote that it must refuse has that effect. */
  @Override
  public CompletableFuture<Boolean> raiseTerm(long term) {
    String self = node.getServerId().toString();
    RequestVoteRequest request =
        RequestVoteRequest.newBuilder()
            .setGroupId(node.getGroupId())
            .setServerId(self)
            .setPeerId(self)
            .setPreVote(false)
            .setTerm(term)
            .setLastLogTerm(-1)
            .setLastLogIndex(-1)
            .build();
    if (term > vitals.term()) {
      pacer.leaderDeposed();
    }
    return CompletableFuture.runAsync(
            () -> node.handleRequestVoteRequest(request), context.workers())
        .handleAsync(
            (done, failure) -> failure == null && vitals.voteIsDurable() && vitals.term() >= term,
            context.loop());
  }

  /** How far JRaft has handed entries on, its own included. */
  long appliedIndex() {
    try {
      return node.getLastAppliedLogIndex();
    } catch (IllegalStateException stopped) {
      return 0;
    }
  }
}
