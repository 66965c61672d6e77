package dev.rangefence.client.copies;

/**
 * Estimates how often keys that the client does not hold were read lately: a count-min sketch in
 * which old reads fade.
 *
 * <p>Nothing is ever halved. Instead the {@link #unit} that a read adds keeps growing, so all
 * counts fade together and smoothly, and copies can keep theirs in the same units. Time is counted
 * in misses: when the hot set drifts, misses rise and the past fades faster.
 */
final class Popularity {
  private static final int HALF_LIFE_MISSES_PER_COPY = 8;
  private static final int COUNTERS_PER_COPY = 16;

  /** With so many for each miss of a half-life, collisions seldom make a key seem to recur. */
  private static final int CLEAR_COUNTERS_PER_MISS = 8;

  private static final int STEPS_PER_HALF_LIFE = 64;
  private static final float GROWTH = (float) StrictMath.pow(2, 1.0 / STEPS_PER_HALF_LIFE);
  private static final float MAX_UNIT = 0x1p60f;

  /** A key's two counters share one block of a cache line's size. */
  private static final int BLOCK = 16;

  /** Past this size, growing or rescaling would hold up the loop for too long. */
  private static final long MAX_BYTES = 32 << 20;

  private final int maxCounters;
  private float[] counters;
  private volatile float unit = 1;
  private long missesThisStep;

  /** Starts small, at a size from which doubling reaches nearly all of {@code maxBytes}. */
  Popularity(long maxBytes) {
    int blocks = (int) (Math.min(maxBytes, MAX_BYTES) / Float.BYTES / BLOCK);
    this.maxCounters = blocks * BLOCK;
    while (blocks > 32) {
      blocks /= 2;
    }
    this.counters = new float[BLOCK * Math.max(1, blocks)];
  }

  long sizeBytes() {
    return (long) counters.length * Float.BYTES;
  }

  /** What one read counts for now. Any thread may ask. */
  float unit() {
    return unit;
  }

  /** Counts a read of a key, and returns the estimate from before it. */
  float countMiss(int keyHash) {
    return raise(keyHash, 0, unit);
  }

  /** Keeps the count of a key whose copy is leaving. */
  void remember(int keyHash, float popularity) {
    raise(keyHash, popularity, 0);
  }

  /** Raises only the counters that are below the new estimate, which keeps collisions small. */
  private float raise(int keyHash, float atLeast, float by) {
    long hash = spread(keyHash);
    int block = blockOf(hash);
    int first = block + first(hash);
    int second = block + second(hash);
    float before = Math.min(counters[first], counters[second]);
    float after = Math.max(before + by, atLeast);
    counters[first] = Math.max(counters[first], after);
    counters[second] = Math.max(counters[second], after);
    return before;
  }

  /** Loads a key's counters. */
  int touch(int keyHash) {
    long hash = spread(keyHash);
    int block = blockOf(hash);
    return Float.floatToRawIntBits(counters[block + first(hash)] + counters[block + second(hash)]);
  }

  private static int first(long hash) {
    return (int) hash & 7;
  }

  private static int second(long hash) {
    return 8 + ((int) hash >>> 3 & 7);
  }

  private static long spread(int keyHash) {
    long product = keyHash * 0x9E37_79B9_7F4A_7C15L;
    return product ^ (product >>> 29);
  }

  private int blockOf(long hash) {
    return BLOCK * (int) (((hash >>> 32) * (counters.length / BLOCK)) >>> 32);
  }

  /**
   * Moves time on by one miss, at a pace that suits a table of {@code copies}.
   *
   * @param possibleCopies how many it would hold if it grew all the way, or 0 if it need not or
   *     cannot. The keys that it would gain recur too seldom to be seen at its present pace.
   * @return the factor by which all counts kept elsewhere must now be scaled, which is seldom not 1
   */
  float age(int copies, long possibleCopies) {
    long halfLife =
        Math.min(
            Math.max(copies + 1, possibleCopies / 2) * HALF_LIFE_MISSES_PER_COPY,
            possibleCopies == 0 ? counters.length : counters.length / CLEAR_COUNTERS_PER_MISS);
    if (++missesThisStep * STEPS_PER_HALF_LIFE < halfLife) {
      return 1;
    }
    missesThisStep = 0;
    if (counters.length < Math.max(copies, 2 * possibleCopies) * COUNTERS_PER_COPY
        && 2 * counters.length <= maxCounters) {
      grow();
    }
    float next = unit * GROWTH;
    float scale = next < MAX_UNIT ? 1 : 1 / next;
    for (int i = 0; scale != 1 && i < counters.length; i++) {
      counters[i] *= scale;
    }
    unit = next * scale;
    return scale;
  }

  /** Each block becomes two, and a key of the old one is in one of them, so no count is lost. */
  private void grow() {
    float[] doubled = new float[2 * counters.length];
    for (int block = 0; block < counters.length; block += BLOCK) {
      System.arraycopy(counters, block, doubled, 2 * block, BLOCK);
      System.arraycopy(counters, block, doubled, 2 * block + BLOCK, BLOCK);
    }
    counters = doubled;
  }
}
