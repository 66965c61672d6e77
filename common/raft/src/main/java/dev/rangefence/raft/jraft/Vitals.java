package dev.rangefence.raft.jraft;

import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Whether a replica's disk and machine are keeping up. Any thread may ask. */
final class Vitals {
  final Stopwatch writing = new Stopwatch();
  final Stopwatch applying = new Stopwatch();

  final LogLimit logLimit = new LogLimit();
  final FirstCatchUp catchUp;

  /** Runs while the machine's loop has yet to run a task that does nothing. */
  final Stopwatch probing = new Stopwatch();

  /** While it is set, the replica neither acts as leader nor stands. See {@link SlowLinks}. */
  volatile boolean makingWay;

  /** Why the replica would lead badly, though it can follow and vote. */
  volatile @Nullable String handicap;

  private final VoteFile votes;
  private final Duration stallLimit;
  private final Consumer<Throwable> faults;

  Vitals(VoteFile votes, NodeContext context, Consumer<Throwable> faults) {
    this.votes = votes;
    this.stallLimit = context.settings().stallLimit();
    this.catchUp = new FirstCatchUp(context.loop().clock());
    this.faults = faults;
  }

  /**
   * Left to itself, a leader whose disk hangs goes on sending heartbeats and passing barriers, and
   * so would go on renewing leases that it cannot end.
   */
  boolean responsive() {
    return diskKeepsUp() && !probing.exceeds(stallLimit);
  }

  boolean diskKeepsUp() {
    return !writing.exceeds(stallLimit)
        && !applying.exceeds(stallLimit)
        && !logLimit.isReachedFor(stallLimit)
        && voteIsDurable();
  }

  boolean voteIsDurable() {
    return !votes.failed();
  }

  long term() {
    return votes.getTerm();
  }

  /** Has the replica closed and opened again. */
  void fail(Throwable cause) {
    faults.accept(cause);
  }
}
