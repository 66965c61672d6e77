package dev.rangefence.client.reads;

import java.time.Duration;

/**
 * How many keys may have permits from {@link Admission}. The limit falls with each key that is
 * refused in spite of its permit. It rises by a step in each round of answers, and ever faster once
 * no server sheds. Otherwise a client that had escaped some refusals would crowd out the others.
 *
 * <p>A slow answer alone does not lower it. On a machine that is short of CPU every answer is slow,
 * however few are asked for, and fewer at a time would only be fewer in all.
 */
final class PermitLimit {
  private static final int FIRST_KEYS = 64;
  private static final int MAX_KEYS = 1 << 18;

  /** What a round adds at least. It is the same for any limit, so clients' shares become equal. */
  private static final double STEP_KEYS = 4;

  private static final double KEYS_PER_REFUSAL = 0.5;

  /** So long after the last refusal, each round of reads doubles the limit. */
  private static final long DOUBLING_NANOS = Duration.ofSeconds(4).toNanos();

  private static final long SHEDDING_NANOS = Duration.ofMillis(100).toNanos();

  /** While servers shed, a round adds this share of the limit at most. */
  private static final double CAREFUL_GROWTH = 1.0 / 16;

  private double keys = FIRST_KEYS;
  private long refusedNanos;
  private long shedNanos;
  private long usualNanos;

  PermitLimit(long nowNanos) {
    refusedNanos = nowNanos - DOUBLING_NANOS;
    shedNanos = refusedNanos;
  }

  int keys() {
    return (int) keys;
  }

  /** A moving mean of the times for which reads have held their permits. */
  long usualNanos() {
    return usualNanos;
  }

  /** Whether servers have shed so lately that it may be this limit which keeps them from it. */
  boolean isInUse(long nowNanos) {
    return nowNanos - shedNanos < DOUBLING_NANOS;
  }

  /** A server has turned some key away. What an earlier overload taught does not count. */
  void shed(long nowNanos) {
    if (nowNanos - shedNanos > 2 * DOUBLING_NANOS) {
      keys = FIRST_KEYS;
      usualNanos = 0;
    }
    shedNanos = nowNanos;
  }

  /** That key had a permit, as so many have in all. */
  void refused(int permittedKeys, long nowNanos) {
    refusedNanos = nowNanos;
    keys = Math.max(1, Math.min(keys, permittedKeys) - KEYS_PER_REFUSAL);
  }

  /** Takes a read that had a permit, with its keys if permits were scarce, and otherwise 0. */
  void answered(int scarceKeys, long tookNanos, long nowNanos) {
    usualNanos += (tookNanos - usualNanos) / 16;
    double calm = Math.min(1, (double) (nowNanos - refusedNanos) / DOUBLING_NANOS);
    double most = calm < 1 && nowNanos - shedNanos < SHEDDING_NANOS ? CAREFUL_GROWTH : 1;
    double growth = Math.max(STEP_KEYS / Math.max(keys, scarceKeys), Math.min(most, calm * calm));
    keys = Math.min(MAX_KEYS, keys + scarceKeys * growth);
  }
}
