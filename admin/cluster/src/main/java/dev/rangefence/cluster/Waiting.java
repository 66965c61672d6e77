package dev.rangefence.cluster;

import dev.rangefence.core.internal.Backoff;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for what can only be polled, such as another process. */
public final class Waiting {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(2);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(50);

  private Waiting() {}

  /** Returns whether {@code condition} came true within {@code limit}. */
  public static boolean until(Duration limit, BooleanSupplier condition) {
    long start = System.nanoTime();
    Backoff backoff = new Backoff(FIRST_PAUSE, LONGEST_PAUSE);
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start > limit.toNanos()) {
        return false;
      }
      sleep(Duration.ofNanos(backoff.nextNanos()));
    }
    return true;
  }

  public static void sleep(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ClusterException("interrupted", e);
    }
  }
}
