package dev.rangefence.cache.keys.flow;

/**
 * The order in which one server's writes get room. They go as they arrived, except that a light
 * writer has a head start, and so passes a flood.
 *
 * <p>A link is light if it has lately offered less than half as much as the link of a typical byte.
 * Among the others, differences are mostly chance. To rank them would leave some links waiting for
 * as long as any queue stands, since a resend counts as offered too.
 */
final class Ranks {
  /** Offered bytes count for less by a factor of e after this time. */
  private static final double MEMORY_NANOS = 4e9;

  private static final double LIGHT_SHARE = 0.5;

  /** What one link has offered. */
  static final class Offers {
    private double bytes;
    private long atNanos;
    private long headStartNanos;
  }

  /** Over all links, of their offered bytes and of the squares of those. */
  private double sum;

  private double sumOfSquares;
  private long summedNanos;

  /** Counts a write, and returns its rank. The lowest goes first, and one link's never fall. */
  long next(Offers link, long bytes, long nowNanos) {
    double kept = keptAfter(nowNanos - summedNanos);
    long sinceNanos = Math.abs(nowNanos - link.atNanos);
    double before = link.bytes * keptAfter(sinceNanos);
    boolean isFirst = link.bytes == 0;
    link.bytes = before + bytes;
    link.atNanos = nowNanos;
    sum = sum * kept + bytes;
    sumOfSquares = sumOfSquares * kept * kept + link.bytes * link.bytes - before * before;
    summedNanos = nowNanos;

    double timesLighter = Math.max(1, LIGHT_SHARE * sumOfSquares / sum / link.bytes);
    long earnedNanos = (long) (MEMORY_NANOS * StrictMath.log(timesLighter));
    link.headStartNanos =
        isFirst ? earnedNanos : Math.min(earnedNanos, link.headStartNanos + sinceNanos);
    return nowNanos - link.headStartNanos;
  }

  /** How many times less a link has offered than another, if its rank is so far ahead. */
  static double timesLighter(long leadNanos) {
    return StrictMath.exp(leadNanos / MEMORY_NANOS);
  }

  private static double keptAfter(long nanos) {
    return StrictMath.exp(-Math.abs(nanos / MEMORY_NANOS));
  }
}
