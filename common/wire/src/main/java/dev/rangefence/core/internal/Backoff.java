package dev.rangefence.core.internal;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** The pauses between the attempts of one caller, which double from a first up to a longest. */
public final class Backoff {
  private final long firstNanos;
  private final long longestNanos;
  private long nextNanos;

  public Backoff(Duration first, Duration longest) {
    firstNanos = first.toNanos();
    longestNanos = longest.toNanos();
    nextNanos = firstNanos;
  }

  public long nextNanos() {
    long nanos = nextNanos;
    nextNanos = Math.min(2 * nanos, longestNanos);
    return nanos;
  }

  /** Half of the pause or more, so that callers that failed together do not return together. */
  public long nextNanos(RandomGenerator random) {
    long nanos = nextNanos();
    return random.nextLong(nanos / 2, nanos + 1);
  }

  /** An attempt has succeeded. */
  public void reset() {
    nextNanos = firstNanos;
  }

  /** For a caller that keeps only the count of its earlier attempts. */
  public Backoff after(int attempts) {
    for (int i = 0; i < attempts && nextNanos < longestNanos; i++) {
      nextNanos();
    }
    return this;
  }
}
