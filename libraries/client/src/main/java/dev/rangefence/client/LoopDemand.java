package dev.rangefence.client;

/**
 * How many loops a client needs, judged by their CPU time. Queries queue on a loop that is more
 * than half busy, while each further loop costs wake-ups. See journal/as-many-loops-as-needed.md.
 *
 * <p>A client that is starved of CPU, or waits for slow servers, uses little and gets no more.
 */
final class LoopDemand {
  private static final double MOST_BUSY = 0.5;

  /** A loop goes once the rest would be less busy than this. */
  private static final double LEAST_BUSY = 0.35;

  /** A short spell, such as a burst or the opening of connections, changes nothing. */
  private static final int REVIEWS_TO_GROW = 2;

  private static final int REVIEWS_TO_SHRINK = 10;

  private final int maxLoops;
  private int loops = 1;
  private int busyReviews;
  private int idleReviews;

  LoopDemand(int maxLoops) {
    this.maxLoops = maxLoops;
  }

  /** Takes the cores that the loops in use have kept busy since the last review. */
  int review(double busyCores) {
    busyReviews = busyCores > MOST_BUSY * loops ? busyReviews + 1 : 0;
    idleReviews = busyCores < LEAST_BUSY * (loops - 1) ? idleReviews + 1 : 0;
    if (busyReviews == REVIEWS_TO_GROW || idleReviews == REVIEWS_TO_SHRINK) {
      double share = busyReviews > 0 ? MOST_BUSY : LEAST_BUSY;
      loops = Math.max(1, Math.min(maxLoops, (int) Math.ceil(busyCores / share)));
      busyReviews = 0;
      idleReviews = 0;
    }
    return loops;
  }
}
