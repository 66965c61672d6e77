package dev.rangefence.cache.keys.flow;

/**
 * The mean length of one loop's turns over a period, weighted by time, so that quick turns and idle
 * time count as none (L14). From any thread.
 */
public final class Lag {
  /** A shorter turn is a burst. */
  private static final long SHORTEST_NANOS = 20_000_000;

  /** A longer turn counts as this long, so the tail of one stall cannot spoil a second period. */
  private static final long LONGEST_NANOS = 500_000_000;

  private long periodBeganNanos;
  private long turnBeganNanos;
  private boolean inTurn;

  /** The sum of each turn's length times its part of this period. */
  private double weightedNanos;

  Lag(long nowNanos) {
    periodBeganNanos = nowNanos;
  }

  synchronized void onTurnBegun(long nowNanos) {
    turnBeganNanos = nowNanos;
    inTurn = true;
  }

  synchronized void onTurnEnded(long nowNanos) {
    countTurn(nowNanos);
    inTurn = false;
  }

  /** Ends the period. A turn that is still going on counts as far as it has come. */
  public synchronized long takeNanos(long nowNanos) {
    countTurn(nowNanos);
    long lagNanos = (long) (weightedNanos / Math.max(1, nowNanos - periodBeganNanos));
    weightedNanos = 0;
    periodBeganNanos = nowNanos;
    return lagNanos;
  }

  private void countTurn(long nowNanos) {
    long turnNanos = nowNanos - turnBeganNanos;
    if (inTurn && turnNanos >= SHORTEST_NANOS) {
      long partNanos = Math.clamp(nowNanos - periodBeganNanos, 0, turnNanos);
      weightedNanos += (double) Math.min(turnNanos, LONGEST_NANOS) * partNanos;
    }
  }
}
