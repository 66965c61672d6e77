package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.LogPosition;
import dev.rangefence.raft.admission.Admission;
import dev.rangefence.raft.admission.LocalReplica;
import dev.rangefence.raft.admission.Records;
import dev.rangefence.raft.admission.View;
import dev.rangefence.raft.log.SegmentLog;
import dev.rangefence.raft.snapshot.Manifest;
import dev.rangefence.raft.snapshot.Shelf;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** A JRaft node as its {@link Admission} sees it. */
final class Introspection implements LocalReplica {
  final Admission admission;

  private final NodeImpl node;
  private final SegmentLog log;
  private final Shelf shelf;
  private final Vitals vitals;
  private final LeaderTerm<?, ?> leadership;
  private final Loop machineLoop;
  private final Surroundings around;

  Introspection(
      Group<?, ?> group,
      NodeImpl node,
      SegmentLog log,
      Shelf shelf,
      Vitals vitals,
      LeaderTerm<?, ?> leadership,
      Records records) {
    this.node = node;
    this.log = log;
    this.shelf = shelf;
    this.vitals = vitals;
    this.leadership = leadership;
    this.machineLoop = group.loop();
    this.around = group.around();
    this.admission = new Admission(around.loop(), records, this, around.peersOf(group.name()));
  }

  @Override
  public View view() {
    State state = node.getNodeState();
    long committed = appliedIndex();
    LogPosition last = log.last();
    LogPosition snapshot = shelf.latest().map(Manifest::position).orElse(LogPosition.START);
    if (snapshot.index() >= last.index()) {
      last = snapshot;
    }
    long term = vitals.term();
    return new View(
        term,
        last,
        // A log that ends in an older term may yet be cut back, on disk, below what is committed.
        last.term() == term ? Math.min(committed, last.index()) : 0,
        Changes.votersOf(node),
        state == State.STATE_LEADER || state == State.STATE_TRANSFERRING,
        admission.mayFollow(),
        admission.mayStand()
            && vitals.catchUp.done()
            && vitals.responsive()
            && !around.disk().low(),
        around.disk().low());
  }

  @Override
  public CompletableFuture<Optional<LogPosition>> prove() {
    return CompletableFuture.supplyAsync(leadership::prove, machineLoop)
        .thenCompose(Function.identity())
        .completeOnTimeout(
            Optional.empty(), Surroundings.DISK_PATIENCE.toNanos(), TimeUnit.NANOSECONDS)
        .thenApplyAsync(Function.identity(), around.loop());
  }

  /** JRaft has no call for this, but a request for its own vote has exactly that effect. */
  @Override
  public CompletableFuture<Boolean> forfeitVotesThrough(long term) {
    String self = node.getServerId().toString();
    RequestVoteRequest request =
        RequestVoteRequest.newBuilder()
            .setGroupId(node.getGroupId())
            .setServerId(self)
            .setPeerId(self)
            .setPreVote(false)
            .setTerm(term)
            .setLastLogTerm(Long.MAX_VALUE)
            .setLastLogIndex(Long.MAX_VALUE)
            .build();
    return CompletableFuture.runAsync(
            () -> node.handleRequestVoteRequest(request), around.workers())
        .handleAsync(
            (done, failure) -> failure == null && vitals.voteIsDurable() && vitals.term() >= term,
            around.loop());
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
