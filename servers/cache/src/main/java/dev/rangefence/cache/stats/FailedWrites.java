package dev.rangefence.cache.stats;

import dev.rangefence.protocol.CacheStats.Count;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** Tells a server's health of writes that ended badly in the last minute. Any thread. */
public final class FailedWrites {
  public static final Duration SAMPLE_PAUSE = Duration.ofSeconds(5);

  private static final long SAMPLES_KEPT = Duration.ofMinutes(1).dividedBy(SAMPLE_PAUSE);

  private record Totals(long all, long refused, long stalled, long unknown) {}

  private final ToLongFunction<Count> counts;
  private final Deque<Totals> samples = new ArrayDeque<>();

  public FailedWrites(ToLongFunction<Count> counts) {
    this.counts = counts;
    samples.add(new Totals(0, 0, 0, 0));
  }

  /** Call it every {@link #SAMPLE_PAUSE}. */
  public synchronized void sample() {
    samples.addLast(totals());
    if (samples.size() > SAMPLES_KEPT) {
      samples.removeFirst();
    }
  }

  /**
   * Empty unless they are over 0.1%. Writers that wait send little, so an outage's first seconds
   * have few failures beside the rest of the minute's successes.
   */
  public synchronized Optional<String> problem() {
    Totals now = totals();
    Totals then = samples.getFirst();
    long all = now.all() - then.all();
    long refused = now.refused() - then.refused();
    long stalled = now.stalled() - then.stalled();
    long unknown = now.unknown() - then.unknown();
    return 1000 * (refused + stalled + unknown) <= all
        ? Optional.empty()
        : Optional.of(
            "of "
                + all
                + " in the last minute, "
                + refused
                + " were refused, "
                + stalled
                + " stalled and "
                + unknown
                + " ended unknown");
  }

  private Totals totals() {
    return new Totals(
        counts.applyAsLong(Count.WRITES),
        counts.applyAsLong(Count.REFUSED_WRITES),
        counts.applyAsLong(Count.STALLED_WRITES),
        counts.applyAsLong(Count.UNKNOWN_WRITES));
  }
}
