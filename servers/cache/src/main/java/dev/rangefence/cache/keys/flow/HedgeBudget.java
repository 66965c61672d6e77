package dev.rangefence.cache.keys.flow;

/**
 * Bounds what this server spends on hedged reads, whose keys also wait at their owners (C2). Any
 * thread.
 *
 * <p>A hedged key costs a storage read and a reply of its own, which is about ten hits. Each client
 * has a budget too, but when an owner stalls, hundreds of them spend theirs in the same moment.
 * Without this bound the deputy then falls behind as well, and its own keys are hedged in turn.
 */
public final class HedgeBudget {
  /** 1,000 keys a second take about a tenth of a loop. */
  private static final long NANOS_PER_KEY = 1_000_000;

  private static final long BURST_NANOS = 64 * NANOS_PER_KEY;

  private final long nanosPerKey;
  private long paidUntilNanos;

  public HedgeBudget(int loops, long nowNanos) {
    this.nanosPerKey = NANOS_PER_KEY / loops;
    this.paidUntilNanos = nowNanos;
  }

  /** Takes all of a request's keys or none, since a part of them would end no query. */
  public synchronized boolean tryTake(int keys, long nowNanos) {
    long owedNanos = Math.max(0, paidUntilNanos - nowNanos);
    if (owedNanos >= BURST_NANOS) {
      return false;
    }
    paidUntilNanos = nowNanos + owedNanos + keys * nanosPerKey;
    return true;
  }
}
