package dev.rangefence.bench.workload;

import java.util.SplittableRandom;

/** Random numbers that depend only on a seed, on what they are for, and on an index. */
record Draws(long seed) {
  double between(String purpose, long index, double lowest, double highest) {
    long stream = new SplittableRandom(seed ^ purpose.hashCode()).nextLong();
    return new SplittableRandom(stream + index).nextDouble(lowest, highest);
  }

  /** As likely from 1 to 10 as from 10 to 100. */
  double inRatio(String purpose, long index, double lowest, double highest) {
    return Math.exp(between(purpose, index, Math.log(lowest), Math.log(highest)));
  }
}
