package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.admission.Roster;
import dev.rangefence.raft.snapshot.Manifest;
import dev.rangefence.raft.snapshot.SnapshotMessage;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a copy going across a change of leader. No two replicas have the same files, so the new
 * leader's snapshot would start from nothing. The follower instead borrows the latest snapshot of
 * the peer whose files it has, and JRaft is told that the leader offered that one.
 *
 * <p>The peer lends only once its log has an entry of the new leader's term, so its snapshot is a
 * state that the leader's log leads through. The leader then believes that the follower has the
 * snapshot that it offered. It counts nothing as stored for that, and its next append finds where
 * the follower's log really ends. But it would give a newcomer its vote for it, so a newcomer says
 * that it is still behind.
 *
 * <p>Any thread may call it.
 */
final class CopySource {
  static final RaftMessage STILL_BEHIND = new RaftMessage.Declined("it took an older snapshot");

  /** Enough for a peer that has only lost an election. */
  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(2);

  /** The group may have no majority until the copy ends, so a dead peer must not delay it much. */
  private static final int WORK_PER_PATIENCE = 10;

  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  /** The files that wait on the shelf came from {@code peer}, and took {@code work} to fetch. */
  private record Held(String peer, Duration work) {}

  private final String group;
  private final Roster roster;
  private final NodeContext context;
  private final LongSupplier lastIndex;
  private @Nullable Held held;

  /** Whether the last choice was a loan, of which no file has arrived yet. */
  private volatile boolean untried;

  /** {@code lastIndex} is the last entry that the replica has, in its log or its snapshot. */
  CopySource(String group, Roster roster, NodeContext context, LongSupplier lastIndex) {
    this.group = group;
    this.roster = roster;
    this.context = context;
    this.lastIndex = lastIndex;
  }

  /** Blocks until it knows which snapshot to copy, now that {@code leader} makes an offer. */
  InstallSnapshotRequest choose(String leader, InstallSnapshotRequest offer) {
    untried = false;
    Held files = held();
    if (files == null || files.peer().equals(leader)) {
      return offer;
    }
    Optional<Manifest> loan = borrow(files, offer.getTerm());
    if (loan.isEmpty() || loan.get().index() <= lastIndex.getAsLong()) {
      forget();
      return offer;
    }
    untried = true;
    return offer.toBuilder()
        .setMeta(SnapshotAdapter.metaOf(loan.get()))
        .setUri(SnapshotAdapter.uriOf(files.peer(), loan.get()))
        .build();
  }

  /** What to tell the leader in place of JRaft's {@code answer} to its offer. */
  RaftMessage correct(InstallSnapshotRequest offer, RaftMessage answer) {
    boolean overstated =
        answer instanceof RaftMessage.Reply reply
            && reply.response().message() instanceof InstallSnapshotResponse response
            && response.getSuccess()
            && lastIndex.getAsLong() < offer.getMeta().getLastIncludedIndex();
    return overstated && !offer.getMeta().getPeersList().contains(offer.getPeerId())
        ? STILL_BEHIND
        : answer;
  }

  /** A whole file has arrived, after so much more {@code work}. */
  synchronized void fetched(String peer, Duration work) {
    untried = false;
    held = new Held(peer, held != null && held.peer().equals(peer) ? held.work().plus(work) : work);
  }

  /** A peer that lends snapshots and cannot deliver them must not keep the leader's out. */
  void failed() {
    if (untried) {
      forget();
    }
  }

  /** The copy is complete, or is given up. */
  synchronized void forget() {
    held = null;
  }

  private synchronized @Nullable Held held() {
    return held;
  }

  private Optional<Manifest> borrow(Held files, long term) {
    long patienceNanos =
        Math.max(LEAST_PATIENCE.toNanos(), files.work().toNanos() / WORK_PER_PATIENCE);
    long endNanos = context.loop().clock().nanos() + patienceNanos;
    for (long left = patienceNanos; left > 0; left = endNanos - context.loop().clock().nanos()) {
      Duration timeout = Duration.ofNanos(left);
      Optional<Manifest> loan =
          roster.addresses().find(files.peer()).flatMap(peer -> ask(peer, term, timeout));
      if (loan.isPresent()) {
        return loan;
      }
      LockSupport.parkNanos(RETRY_PAUSE.toNanos());
    }
    return Optional.empty();
  }

  private Optional<Manifest> ask(Member peer, long term, Duration timeout) {
    return context
        .snapshotPeers()
        .call(peer.address(), new SnapshotMessage.Borrow(group, term), timeout)
        .handle((answer, _) ->
            answer instanceof SnapshotMessage.Listing(Manifest snapshot)
                ? Optional.of(snapshot)
                : Optional.<Manifest>empty())
        .join();
  }
}
