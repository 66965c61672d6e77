package dev.rangefence.client;

import java.util.random.RandomGenerator;

/**
 * Decides whether a new read is sent with no permit, in the hope that it is all hits. A refusal
 * costs both sides nearly as much as an answer, so a flood of misses would use up the CPU that its
 * answers need. While this client asks for many keys and next to none of its reads get through
 * unrefused, only a sample is sent so. Nothing older than two periods counts.
 */
final class FirstAttempts {
  private static final long PERIOD_NANOS = 100_000_000;

  /** To refuse so few keys in a period takes a small share of a core. */
  private static final int FEW_KEYS = 1000;

  /** The sample is one read in so many, and so is "next to none". */
  private static final int ONE_IN = 16;

  private long periodNanos;
  private int keys;
  private int served;
  private int refused;
  private boolean futile;

  FirstAttempts(long nowNanos) {
    periodNanos = nowNanos;
  }

  /**
   * Takes each new read's number of keys. Every 16th read, in a regular load, may never be a hit.
   */
  boolean mayTry(int newKeys, long nowNanos, RandomGenerator random) {
    long elapsedNanos = nowNanos - periodNanos;
    if (elapsedNanos >= PERIOD_NANOS) {
      futile = elapsedNanos < 2 * PERIOD_NANOS && keys > FEW_KEYS && refused > ONE_IN * served;
      periodNanos = nowNanos;
      keys = 0;
      served = 0;
      refused = 0;
    }
    keys += newKeys;
    return !futile || random.nextInt(ONE_IN) == 0;
  }

  void served() {
    served++;
  }

  void refused() {
    refused++;
  }
}
