package dev.rangefence.front;

import java.sql.SQLException;
import java.time.Duration;

/**
 * Gives the standbys a moment to get the log that a fill has flushed, so that a first miss can be
 * kept (F5). Only a position that the database reports counts, however long the wait has been.
 */
final class StandbyWait {
  static final Duration USUAL_LIMIT = Duration.ofMillis(20);

  private static final String POSITION =
      "select replicated from pg_catalog.pg_sleep(?::int / 1000.0), rangefence_front.probe('{}')";

  private static final int MOST_DOUBLINGS = 8;

  /** Asks the session whose committed probe gave a fill's positions. */
  interface Position {
    long after(int millis) throws SQLException;
  }

  private final long limitNanos;

  /**
   * A distant standby always comes too late, so each wait in vain doubles the fills that skip it.
   */
  private int waitsInVain;

  private int skips;

  /** No fill waits until the standbys have this, so one that stalls slows few misses. */
  private volatile long gaveUpOn;

  StandbyWait(Duration limit) {
    this.limitNanos = limit.toNanos();
  }

  static Position at(Session session) {
    return millis -> Long.parseLong(session.text(POSITION, millis).orElseThrow());
  }

  /** Returns how much of the log a fail-over would keep. */
  long await(Position position, long written, long replicated) throws SQLException {
    long missed = gaveUpOn;
    // A database that has written less has been restored since.
    if (replicated >= written || (replicated < missed && missed <= written) || skipsThisOne()) {
      return replicated;
    }
    long startNanos = System.nanoTime();
    long reached = position.after(0);
    while (reached < written && System.nanoTime() - startNanos < limitNanos) {
      reached = position.after(1);
    }
    gaveUpOn = reached < written ? written : 0;
    noteWait(reached < written);
    return reached;
  }

  private synchronized boolean skipsThisOne() {
    skips = Math.max(0, skips - 1);
    return skips > 0;
  }

  private synchronized void noteWait(boolean inVain) {
    skips = inVain ? 1 << waitsInVain : 0;
    waitsInVain = inVain ? Math.min(waitsInVain + 1, MOST_DOUBLINGS) : 0;
  }
}
