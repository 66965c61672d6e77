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

  private final long limitNanos;

  /** No fill waits until the standbys have this, so one that stalls slows few misses. */
  private volatile long gaveUpOn;

  StandbyWait(Duration limit) {
    this.limitNanos = limit.toNanos();
  }

  /**
   * Returns how much of the log a fail-over would keep.
   *
   * @param session the one whose committed probe gave the two positions
   */
  long await(Session session, long written, long replicated) throws SQLException {
    long missed = gaveUpOn;
    // A database that has written less has been restored since.
    if (replicated >= written || (replicated < missed && missed <= written)) {
      return replicated;
    }
    long startNanos = System.nanoTime();
    long reached = position(session, 0);
    while (reached < written && System.nanoTime() - startNanos < limitNanos) {
      reached = position(session, 1);
    }
    gaveUpOn = reached < written ? written : 0;
    return reached;
  }

  private static long position(Session session, int afterMillis) throws SQLException {
    return Long.parseLong(session.text(POSITION, afterMillis).orElseThrow());
  }
}
