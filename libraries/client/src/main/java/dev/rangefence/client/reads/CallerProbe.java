package dev.rangefence.client.reads;

/**
 * Finds out, during a lasting overload, whether a client's callers each wait for one read before
 * they make the next. Such callers are few enough to queue, and their refusals only make them ask
 * again, which would pass for a surplus for ever.
 *
 * <p>In every third period reads are refused in half the time. Callers that wait then make nearly
 * twice as many, and any other load does not change. See journal/a-flood-of-refusals.md.
 */
final class CallerProbe {
  /** Refused any sooner, a caller that tries again at once would spin, and never get a turn. */
  private static final long BRIEF_NANOS = 20_000_000;

  private static final int BEFORE = 0;
  private static final int DURING = 1;
  private static final int PERIODS = 3;
  private static final double RISE = 1.4;

  /** With two in a row, a load that pulses each second does not pass for such callers. */
  private static final int RISES_FOR_PROOF = 2;

  private final double[] rates = new double[PERIODS];
  private int period;
  private int rises;

  /** How long a read may wait for its turn in this period. */
  long briefNanos() {
    return period == DURING ? BRIEF_NANOS / 2 : BRIEF_NANOS;
  }

  /** Takes the reads for each unit of time in the period that has ended. */
  void periodEnded(double rate) {
    rates[period] = rate;
    period = (period + 1) % PERIODS;
    if (period == BEFORE) {
      rises = rates[DURING] > RISE * Math.max(rates[BEFORE], rate) ? rises + 1 : 0;
    }
  }

  boolean doCallersWait() {
    return rises >= RISES_FOR_PROOF;
  }

  void restart() {
    period = BEFORE;
    rises = 0;
  }
}
