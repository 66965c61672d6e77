package dev.rangefence.raft.admission;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One start of one node, which is what a voter really is. A later start of that name has a higher
 * number, by a random step, so two starts from copies of one folder differ too.
 */
public record Boot(String name, long number) {
  private static final long LEAP = 1 << 30;

  /** Elections raise a term by less than this while a replica is not looking. */
  public static final long SMALLEST_LEAP = 1000;

  /** A clock that is later than this, in the year 2106, still leaves room for 2^31 leaps. */
  private static final long LAST_SECOND = 1L << 32;

  /**
   * Rises by a leap each second, which is faster than a group's own terms do. If the clock is
   * right, an abandoned history therefore has the lower terms, so that the witnesses, who keep the
   * highest point, keep that of its successor.
   */
  static long termAt(long wallMillis) {
    return Math.clamp(wallMillis / 1000, 0, LAST_SECOND) * LEAP;
  }

  static long leapFrom(long highest, RandomGenerator random) {
    return Math.addExact(highest, random.nextLong(LEAP, 2 * LEAP));
  }

  /**
   * Whether a term rose by a bid, and not by elections. Two bids from one term are too close to be
   * told apart twice in a million times.
   */
  public static boolean isLeap(long fromTerm, long toTerm) {
    return toTerm - fromTerm > SMALLEST_LEAP;
  }

  /** The number under {@code name}, or 0. */
  static long numberOf(String name, List<Boot> boots) {
    for (Boot boot : boots) {
      if (boot.name.equals(name)) {
        return boot.number;
      }
    }
    return 0;
  }
}
