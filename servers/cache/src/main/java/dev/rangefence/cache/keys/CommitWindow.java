package dev.rangefence.cache.keys;

import dev.rangefence.core.time.Clock;

/**
 * How many commits one shard may have at one storage group. There should be enough to keep the
 * group busy, and no more: a write that is at storage can neither be passed nor be refused.
 *
 * <p>This is the window of BBR (Cardwell et al., 2016): what storage has finished within a horizon,
 * which is twice its latency when nothing queues. It doubles with each round trip until commits
 * take that long, and fades by itself when they stop. Where the latency is high, the window closes
 * to its floor now and then to measure it again. All servers do that at the same wall time, since
 * each would otherwise take the others' queues for latency. Only speed depends on the clocks.
 */
final class CommitWindow {
  private static final int FLOOR = 32;

  /** A larger commit counts for up to four, or many shards' floors would be a long queue. */
  private static final int UNIT_BYTES = 4 << 10;

  private static final long MIN_HORIZON_NANOS = 50_000_000;
  private static final int LATENCIES_PER_PERIOD = 16;

  /** One commit that is out. At the floor, it met no queue of this window's making. */
  record Sent(long bytes, long nanos, boolean atFloor) {
    private int units() {
      return Math.clamp(bytes / UNIT_BYTES, 1, 4);
    }
  }

  private final Clock clock;
  private int open;
  private double finished;
  private long finishedNanos;
  private long unqueuedNanos;
  private long latestNanos;
  private long measuredMillis;

  CommitWindow(Clock clock) {
    this.clock = clock;
    this.finishedNanos = clock.nanos();
  }

  boolean hasRoom() {
    if (open < FLOOR) {
      return true;
    }
    return !isMeasuring() && open < FLOOR + finishedLately(clock.nanos());
  }

  /** How long the last commit took, or 0 if none has been out all the time since. */
  long latestNanos() {
    return open == 0 ? 0 : latestNanos;
  }

  Sent send(long bytes) {
    latestNanos = latestNanos();
    Sent sent = new Sent(bytes, clock.nanos(), open < FLOOR);
    open += sent.units();
    measuredMillis = sent.atFloor ? clock.wallMillis() : measuredMillis;
    return sent;
  }

  /** A commit that was refused or resent says nothing of storage's pace. */
  void end(Sent commit, boolean appliedAtFirstTry) {
    open -= commit.units();
    if (appliedAtFirstTry) {
      long nowNanos = clock.nanos();
      finished = finishedLately(nowNanos) + commit.units();
      finishedNanos = nowNanos;
      latestNanos = nowNanos - commit.nanos;
      unqueuedNanos = commit.atFloor ? latestNanos : Math.min(unqueuedNanos, latestNanos);
    }
  }

  private long horizonNanos() {
    return Math.max(MIN_HORIZON_NANOS, 2 * unqueuedNanos);
  }

  private double finishedLately(long nowNanos) {
    return finished * StrictMath.exp((finishedNanos - nowNanos) / (double) horizonNanos());
  }

  /** Periods are powers of two, so that they begin together on servers whose figures differ. */
  private boolean isMeasuring() {
    if (horizonNanos() == MIN_HORIZON_NANOS) {
      return false;
    }
    long periodMillis = Long.highestOneBit(LATENCIES_PER_PERIOD * unqueuedNanos / 1_000_000);
    return measuredMillis / periodMillis != clock.wallMillis() / periodMillis;
  }
}
