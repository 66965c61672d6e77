package dev.rangefence.cache.memory;

import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Keeps memory from being used again while a reader may still be looking at it, with no count on
 * the entries themselves.
 *
 * <p>A reader raises one of its stripe's two counters for the length of a query. Memory that the
 * index no longer leads to is free once every counter has since been seen at zero, because whoever
 * pinned later cannot have found it. The epoch only chooses between the two counters, so that the
 * other one drains even under readers that overlap for ever. Two advances cover both.
 */
final class Pins {
  private static final int STRIPES = 64;

  /** Two cache lines, as processors fetch them in pairs. */
  private static final int STRIDE = 128 / Integer.BYTES;

  private final AtomicIntegerArray counters = new AtomicIntegerArray((STRIPES + 1) * STRIDE);
  private volatile long epoch;

  int pin() {
    int stripe = (int) Thread.currentThread().threadId() & (STRIPES - 1);
    int counter = counter(stripe, epoch);
    counters.getAndIncrement(counter);
    return counter;
  }

  void unpin(int counter) {
    counters.getAndDecrement(counter);
  }

  /** Call it after unlinking memory. Returns the epoch in which that memory is free. */
  synchronized long graceEpoch() {
    return epoch + 2;
  }

  /** Advances towards {@code wanted} as far as the readers allow, without waiting for them. */
  synchronized boolean reach(long wanted) {
    while (epoch < wanted) {
      long next = epoch + 1;
      for (int stripe = 0; stripe < STRIPES; stripe++) {
        if (counters.get(counter(stripe, next)) != 0) {
          return false;
        }
      }
      epoch = next;
    }
    return true;
  }

  /** Skips one stride, since every reader loads the array's length from the line before it. */
  private static int counter(int stripe, long epoch) {
    return (stripe + 1) * STRIDE + (int) (epoch & 1);
  }
}
