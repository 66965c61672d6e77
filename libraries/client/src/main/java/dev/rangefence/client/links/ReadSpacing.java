package dev.rangefence.client.links;

import dev.rangefence.core.time.Loop;

/**
 * Spaces one link's reads out while its server asks for that. A busy server spends most of its time
 * on messages and little on their keys, so each request waits for the next whole multiple of the
 * spacing, and takes on the queries that begin meanwhile.
 *
 * <p>That pays only if several do begin. And callers who wait for one answer before they ask again
 * must not be held to one query a turn. They show by falling quiet well before a request leaves,
 * which can be seen only if the spacing is much longer than a round trip.
 */
final class ReadSpacing {
  private static final int QUERIES_PER_TURN_TO_BEGIN = 5;
  private static final int QUERIES_PER_TURN_TO_GO_ON = 4;
  private static final int MIN_ROUND_TRIPS_PER_TURN = 4;

  /** Four queries that come at random leave the last quarter of a turn quiet, on average. */
  private static final double MAX_QUIET_SHARE = 0.4;

  private static final long REST_NANOS = 1_000_000_000;
  private static final long MAX_INTERVAL_NANOS = 4_000_000;
  private static final int SAMPLES = 16;

  private final Loop loop;
  private final Runnable sendDue;

  private long spacingNanos;
  private long sentNanos;
  private long restUntilNanos;
  private boolean timerSet;

  // Moving means: the time between requests, their queries, and the time from the last of those to
  // the turn.
  private double intervalNanos = MAX_INTERVAL_NANOS;
  private double queries;
  private double quietNanos;

  /** Takes what to run when a request that had to wait may leave. */
  ReadSpacing(Loop loop, Runnable sendDue) {
    this.loop = loop;
    this.sendDue = sendDue;
    this.sentNanos = loop.clock().nanos();
    this.restUntilNanos = sentNanos;
  }

  /** Takes the spacing that the server asks for, which is 0 or a power of two. */
  void asked(long nanos, long fastestReplyNanos) {
    boolean pays =
        (nanos == spacingNanos || queriesIn(nanos) >= QUERIES_PER_TURN_TO_BEGIN)
            && nanos >= MIN_ROUND_TRIPS_PER_TURN * fastestReplyNanos
            && sentNanos - restUntilNanos >= 0;
    spacingNanos = pays ? nanos : 0;
  }

  /** Whether a request with room for more keys must wait. */
  boolean holdsBack(long nowNanos) {
    long waitNanos = spacingNanos == 0 ? 0 : turnNanos() - nowNanos;
    if (waitNanos > 0 && !timerSet) {
      timerSet = true;
      loop.schedule(waitNanos, this::onTurn);
    }
    return waitNanos > 0;
  }

  private long turnNanos() {
    return (sentNanos & -spacingNanos) + spacingNanos;
  }

  private void onTurn() {
    timerSet = false;
    sendDue.run();
  }

  void sent(Call read) {
    intervalNanos = mean(intervalNanos, Math.min(read.sentNanos - sentNanos, MAX_INTERVAL_NANOS));
    queries = mean(queries, read.queries);
    if (spacingNanos > 0 && !read.full()) {
      // A query in a further round may have begun long ago.
      long sinceJoined = Math.min(turnNanos() - read.joinedNanos, spacingNanos);
      quietNanos = mean(quietNanos, Math.max(0, sinceJoined));
      if (queriesIn(spacingNanos) < QUERIES_PER_TURN_TO_GO_ON
          || quietNanos > MAX_QUIET_SHARE * spacingNanos) {
        restUntilNanos = read.sentNanos + REST_NANOS;
        spacingNanos = 0;
        quietNanos = 0;
      }
    }
    sentNanos = read.sentNanos;
  }

  private double queriesIn(long nanos) {
    return nanos * queries / intervalNanos;
  }

  private static double mean(double before, long sample) {
    return before + (sample - before) / SAMPLES;
  }
}
