package dev.rangefence.cache.owner;

import dev.rangefence.cache.memory.Slices;
import dev.rangefence.core.Interval;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Where tenures serve, as one flat array for each slice. A hit finds its tenure's id here with two
 * waits for memory, where the tenure itself takes seven. One thread changes it, and any reads.
 */
final class ServingRuns {
  private static final int FIRST = 0;
  private static final int LAST = 1;
  private static final int ID = 2;
  private static final int RUN = 3;

  /** Each is replaced, never changed. A run counts only within the slice that lists it. */
  private final AtomicReferenceArray<long @Nullable []> bySlice =
      new AtomicReferenceArray<>(Slices.COUNT);

  /** Zero if no run has the position. */
  long idAt(long position) {
    long[] runs = bySlice.get(Slices.of(position));
    long id = 0;
    for (int at = 0; runs != null && at < runs.length; at += RUN) {
      id |= position >= runs[at + FIRST] && position <= runs[at + LAST] ? runs[at + ID] : 0;
    }
    return id;
  }

  void put(Interval interval, long id) {
    replace(interval, new long[] {interval.first(), interval.last(), id});
  }

  void remove(Interval interval) {
    replace(interval, null);
  }

  private void replace(Interval interval, long @Nullable [] run) {
    int firstSlice = Slices.of(interval.first());
    int lastSlice = Slices.of(interval.last());
    for (int slice = firstSlice; slice <= lastSlice; slice++) {
      boolean covered = slice > firstSlice && slice < lastSlice;
      bySlice.set(slice, covered ? run : replaceIn(slice, interval, run));
    }
  }

  private long[] replaceIn(int slice, Interval interval, long @Nullable [] run) {
    long[] runs = bySlice.get(slice);
    LongStream.Builder next = LongStream.builder();
    for (int at = 0; runs != null && at < runs.length; at += RUN) {
      for (Interval rest : new Interval(runs[at + FIRST], runs[at + LAST]).minus(interval)) {
        if (rest.intersection(Slices.bounds(slice)) != null) {
          next.add(rest.first()).add(rest.last()).add(runs[at + ID]);
        }
      }
    }
    if (run != null) {
      next.add(run[FIRST]).add(run[LAST]).add(run[ID]);
    }
    return next.build().toArray();
  }
}
