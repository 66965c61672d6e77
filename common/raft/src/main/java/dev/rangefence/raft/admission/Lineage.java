package dev.rangefence.raft.admission;

import java.util.random.RandomGenerator;

/**
 * The number that tells one history of a group from any other. A group that is founded again, after
 * its rosters were deleted, draws one close to its last. So its number shows that they are related,
 * while that of an unrelated group does so with odds of 1 in 2^30. Their terms show which is later.
 */
final class Lineage {
  private static final long STEP = 1L << 26;

  /** At least 64 foundings. */
  private static final long REACH = 1L << 32;

  private Lineage() {}

  /** {@code former} is 0 if none is known. */
  static long draw(long former, RandomGenerator random) {
    return former == 0 ? random.nextLong(1, Long.MAX_VALUE) : former + random.nextLong(1, STEP);
  }

  static boolean areRelated(long one, long other) {
    long distance = one - other;
    return one != 0 && other != 0 && distance > -REACH && distance < REACH;
  }
}
