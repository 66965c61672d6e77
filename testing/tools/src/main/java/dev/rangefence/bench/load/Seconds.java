package dev.rangefence.bench.load;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * One step's query latencies, by the second in which each query was due. The clients of a process
 * share it, since a histogram for each client and second would take hundreds of megabytes.
 */
final class Seconds {
  private static final int BATCH = 64;

  private final SortedMap<Integer, Latencies> latencies = new TreeMap<>();
  private final int firstSecond;

  Seconds(int firstSecond) {
    this.firstSecond = firstSecond;
  }

  synchronized void addTo(Tally tally) {
    tally.addSeconds(latencies);
  }

  /**
   * One client's latest queries, kept back so that it seldom takes the lock. One thread at a time.
   */
  final class Batch {
    private final long[] dueNanos = new long[BATCH];
    private final long[] tookNanos = new long[BATCH];
    private int size;

    /** Takes how far into the step the query was due, and how long it took. */
    void add(long due, long took) {
      dueNanos[size] = due;
      tookNanos[size++] = took;
      if (size == BATCH) {
        flush();
      }
    }

    void flush() {
      synchronized (Seconds.this) {
        for (int i = 0; i < size; i++) {
          int second = firstSecond + (int) TimeUnit.NANOSECONDS.toSeconds(dueNanos[i]);
          Pacer.record(latencies.computeIfAbsent(second, _ -> new Latencies()), tookNanos[i]);
        }
      }
      size = 0;
    }
  }
}
