package dev.rangefence.client.reads;

import dev.rangefence.client.operations.OpenOperations;
import dev.rangefence.client.operations.Operation;
import java.time.Duration;

/**
 * How many keys may have a place in the {@link RetryWindow}, by their weight. The limit falls when
 * reads with a place meet a queue, and otherwise rises: by a step in each round, and after a while
 * ever faster. It keeps to the step while a server is shedding, or while answers are slow in a
 * lasting overload. Otherwise a client that had escaped some refusals would crowd out the others.
 *
 * <p>A slow answer alone does not lower it. On a machine that is short of CPU every answer is slow,
 * however few are asked for, and fewer at a time would only be fewer in all.
 */
final class PlaceLimit {
  private static final long FIRST_BYTES = 256L * Operation.BASE_WEIGHT_BYTES;

  /** So few keys are not the cause of a queue. */
  private static final long MIN_BYTES = 32L * Operation.BASE_WEIGHT_BYTES;

  /** A queue takes at least this long to show that the limit has fallen. */
  private static final long MIN_ROUND_NANOS = Duration.ofMillis(100).toNanos();

  /** So long after the last queue, each round of reads doubles the limit. */
  private static final long DOUBLING_NANOS = Duration.ofSeconds(4).toNanos();

  /** What a round adds at least. It is the same for any limit, so clients' shares become equal. */
  private static final double STEP_BYTES = 16.0 * Operation.BASE_WEIGHT_BYTES;

  private static final long QUICK_NANOS = Duration.ofMillis(50).toNanos();

  private long bytes = FIRST_BYTES;
  private long shrunkNanos;
  private long shedNanos;
  private long usualNanos;

  PlaceLimit(long nowNanos) {
    shrunkNanos = nowNanos - DOUBLING_NANOS;
    shedNanos = shrunkNanos;
  }

  long bytes() {
    return bytes;
  }

  /** A moving mean of the times for which reads have held their places. */
  long usualNanos() {
    return usualNanos;
  }

  /** A server has turned some read away, with or without a place. */
  void shed(long nowNanos) {
    shedNanos = nowNanos;
  }

  boolean isShed(long nowNanos) {
    return nowNanos - shedNanos < MIN_ROUND_NANOS;
  }

  void shrink(long nowNanos) {
    if (nowNanos - shrunkNanos >= Math.max(MIN_ROUND_NANOS, usualNanos)) {
      shrunkNanos = nowNanos;
      bytes = Math.max(MIN_BYTES, bytes - bytes / 4);
    }
  }

  /** Takes a read that ended in time, with its weight if places were scarce, and otherwise 0. */
  void ended(long scarceBytes, long tookNanos, boolean lasting, long nowNanos) {
    usualNanos += (tookNanos - usualNanos) / 16;
    double calm = Math.min(1, (double) (nowNanos - shrunkNanos) / DOUBLING_NANOS);
    boolean crowded = isShed(nowNanos) || (lasting && tookNanos > QUICK_NANOS);
    long growth = (long) (scarceBytes * Math.max(STEP_BYTES / bytes, crowded ? 0 : calm * calm));
    bytes = Math.min(OpenOperations.MAX_WEIGHT_BYTES, bytes + growth);
  }
}
