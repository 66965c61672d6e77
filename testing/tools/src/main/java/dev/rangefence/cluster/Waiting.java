package dev.rangefence.cluster;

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
    long pauseNanos = FIRST_PAUSE.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start > limit.toNanos()) {
        return false;
      }
      sleep(Duration.ofNanos(pauseNanos));
      pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE.toNanos());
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
