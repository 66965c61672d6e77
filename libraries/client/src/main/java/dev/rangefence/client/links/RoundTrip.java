package dev.rangefence.client.links;

/**
 * How long a link takes of late: its fastest reply in the last three rounds. A round begins with
 * the reply to a call that left after the round before it had begun.
 *
 * <p>So however many replies one pause of the server delays, they make one round, and a single fast
 * reply shows that the link is not slow.
 */
final class RoundTrip {
  private long fastestNanos;
  private long lastFastestNanos;
  private long earlierFastestNanos;
  private long roundBeganNanos;

  RoundTrip(long dialedNanos) {
    roundBeganNanos = dialedNanos;
  }

  /** Opening took a round trip at least, and stands in for the rounds that have not been. */
  void opened(long nowNanos) {
    fastestNanos = nowNanos - roundBeganNanos;
    lastFastestNanos = fastestNanos;
    roundBeganNanos = nowNanos;
  }

  void replied(long sentNanos, long nowNanos) {
    if (sentNanos - roundBeganNanos >= 0) {
      earlierFastestNanos = lastFastestNanos;
      lastFastestNanos = fastestNanos;
      fastestNanos = Long.MAX_VALUE;
      roundBeganNanos = nowNanos;
    }
    fastestNanos = Math.min(fastestNanos, nowNanos - sentNanos);
  }

  long nanos() {
    return Math.min(fastestNanos, Math.min(lastFastestNanos, earlierFastestNanos));
  }
}
