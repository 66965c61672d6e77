package dev.rangefence.cache.owner;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;

/**
 * Keeps the latest of the positions that many threads report, in fixed space. A sample that races
 * with {@link #take} may be lost or counted in the wrong period, which an estimate can bear.
 */
final class Sampler {
  /** Positions in ascending order, and the operations that they stand for together. */
  record Samples(long[] positions, long operations) {}

  private final AtomicLongArray ring;
  private final AtomicLong count = new AtomicLong();
  private final LongAdder operations = new LongAdder();

  Sampler(int capacity) {
    ring = new AtomicLongArray(capacity);
  }

  void add(long position, int weight) {
    ring.setOpaque((int) (count.getAndIncrement() % ring.length()), position);
    operations.add(weight);
  }

  /** Returns what was added since the last call. */
  Samples take() {
    long[] positions = new long[(int) Math.min(count.getAndSet(0), ring.length())];
    Arrays.setAll(positions, ring::getOpaque);
    Arrays.sort(positions);
    return new Samples(positions, operations.sumThenReset());
  }
}
