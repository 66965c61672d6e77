package dev.rangefence.gateway;

import java.time.Duration;

/**
 * Recognises the rest of a transaction whose beginning was lost with an earlier connection, where
 * that left no mark for {@link LostMulti} to find.
 *
 * <p>Some clients reconnect by themselves and go on where they were. The writes that they take to
 * be queued would then be applied one by one. Only the {@code EXEC} or {@code DISCARD} at their end
 * gives them away, by coming before any {@code MULTI}.
 *
 * <p>That end follows at once, but often in a packet of its own. So shortly after the gateway's
 * start, when such clients come back, a connection's first write waits a moment for it.
 */
final class CutTransaction {
  static final Duration WAIT = Duration.ofMillis(50);
  static final String WHY =
      "an EXEC or DISCARD with no MULTI follows this write, so it is taken for the rest of a"
          + " transaction that lost its connection";

  /** A pipeline this long is taken for a load, which should not wait. */
  private static final int MOST_HELD = 100;

  /** What the arrival of a command calls for. */
  enum Step {
    NOTHING,
    /** Call {@link #stopWaiting} after {@link #WAIT}. */
    START_TIMER,
    /** Turn down the writes that have not started. */
    REFUSE_WRITES
  }

  private boolean possible = true;
  private boolean mayWait;
  private boolean waiting;

  CutTransaction(Duration ageOfGateway) {
    this.mayWait = ageOfGateway.compareTo(Caller.RECONNECT_TIME) < 0;
  }

  Step onArrival(Verb verb, Command command) {
    if (!possible || verb.kind() == Verb.Kind.READ) {
      return Step.NOTHING;
    } else if (verb.kind() == Verb.Kind.WRITE) {
      boolean first = mayWait;
      waiting |= first;
      mayWait = false;
      return first ? Step.START_TIMER : Step.NOTHING;
    }
    String name = command.keyword(0);
    boolean ends = name.equals("EXEC") || name.equals("DISCARD");
    possible = !ends && !name.equals("MULTI");
    return ends ? Step.REFUSE_WRITES : Step.NOTHING;
  }

  boolean holdsWrites(int queued) {
    waiting &= possible && queued <= MOST_HELD;
    return waiting;
  }

  void stopWaiting() {
    waiting = false;
  }
}
