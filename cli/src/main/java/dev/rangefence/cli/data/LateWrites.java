package dev.rangefence.cli.data;

import dev.rangefence.cluster.Waiting;
import java.time.Duration;

/** A run that was killed may have left writes in the network, which land until they time out. */
public final class LateWrites {
  private LateWrites() {}

  /** Returns once no owner starts a write of a run that ended before {@code startNanos} (C10). */
  public static void outlast(Duration timeout, long startNanos) {
    Duration left = timeout.minusNanos(System.nanoTime() - startNanos);
    if (left.isPositive()) {
      System.err.println(
          "waiting " + (left.toSeconds() + 1) + " s, until no write of the earlier run can land");
      Waiting.sleep(left);
    }
  }
}
