package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.log.SegmentLog;
import dev.rangefence.raft.snapshot.Manifest;
import dev.rangefence.raft.snapshot.Shelf;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Notices a leader whose log contradicts entries that this replica knows to be committed. After a
 * rollback, a group may go on without entries that an absent voter has applied, if no witness was
 * told of them (G9). Raft cannot take an applied entry back.
 *
 * <p>So the machine is built again from the snapshot, and the leader then overwrites the log as
 * usual. That needs no help from a majority, which may consist of forked replicas. Only one whose
 * snapshot has such entries too must wait for a whole new copy.
 */
final class ForkCheck {
  private final SegmentLog log;
  private final Shelf shelf;
  private final LongSupplier committedIndex;
  private final LongConsumer onFork;
  private long leaderTerm;
  private long settledIndex;
  private volatile long machineIndexAtStart;
  private volatile long logTermAtStart;

  /** {@code onFork} is given the term of the leader. */
  ForkCheck(SegmentLog log, Shelf shelf, LongSupplier committedIndex, LongConsumer onFork) {
    this.onFork = onFork;
    this.log = log;
    this.shelf = shelf;
    this.committedIndex = committedIndex;
  }

  /**
   * A machine can start ahead of its log: that was cut, or had yet to follow a copied snapshot. It
   * will skip the entries in between, so those must be the very ones that it has applied.
   */
  void noteMachineAt(long index) {
    logTermAtStart = logEnd().term();
    machineIndexAtStart = index > logEnd().index() ? index : 0;
  }

  /** While it is, the replica must not lead, since it would write other entries there. */
  boolean isMachineAhead() {
    return machineIndexAtStart > 0 && endsBeforeTheMachine(logEnd());
  }

  boolean endsBeforeTheMachine(LogPoint last) {
    return last.index() < machineIndexAtStart;
  }

  private LogPoint logEnd() {
    return snapshotEnd().max(log.last());
  }

  /** {@code append} must not be from an earlier term than the replica's. */
  boolean contradicts(AppendEntriesRequest append) {
    // What this leader commits itself may still be on its way to the disk, over other entries.
    if (append.getTerm() > leaderTerm) {
      leaderTerm = append.getTerm();
      settledIndex = committedIndex.getAsLong();
    }
    long previous = append.getPrevLogIndex();
    long lastChecked = Math.max(settledIndex, snapshotEnd().index());
    for (int i = 0; i <= append.getEntriesCount() && previous + i <= lastChecked; i++) {
      long term = i == 0 ? append.getPrevLogTerm() : append.getEntries(i - 1).getTerm();
      if (differs(previous + i, term)) {
        onFork.accept(leaderTerm);
        return true;
      }
    }
    return false;
  }

  LogPoint snapshotEnd() {
    return shelf.latest().map(Manifest::point).orElse(LogPoint.START);
  }

  /**
   * Of an entry inside the snapshot, it is only known that its term is no later than the last
   * one's.
   */
  private boolean differs(long index, long term) {
    LogPoint snapshot = snapshotEnd();
    if (index <= snapshot.index()) {
      return index == snapshot.index() ? term != snapshot.term() : term > snapshot.term();
    }
    // Of an entry beyond the log, only one of the same term is sure to be the same.
    return log.pointAt(index)
        .map(own -> own.term() != term)
        .orElse(index <= machineIndexAtStart && term != logTermAtStart);
  }
}
