package dev.rangefence.cache.keys.flow;

import java.time.Duration;

/**
 * How many reads one server may have in flight at one storage group. Each 100 ms of the group's
 * delay halves it, from 1,024 reads with no delay to one read at a second. So all servers get equal
 * shares, and a fleet of a thousand times the size adds one second to storage's queue at most.
 *
 * <p>A read counts as one for each 4 KiB that values have lately had, up to eight. Large values
 * would otherwise fill a slow link with seconds of replies before the first late one arrives.
 *
 * <p>It aims at no fixed delay. A slow link, or a machine that is short of CPU, is as slow however
 * few reads it gets, and a limit that fell until the delay did would only leave storage idle.
 *
 * <p>The limit changes once in a round, by the reads that were sent since its last change. A round
 * is judged by its quickest answer, so that only a standing queue counts.
 */
final class ReadLimit {
  /** A limit that is not used grows no further than this, as it has proved nothing. */
  static final int FIRST = 128;

  static final int MAX = 1024;

  private static final double HALVING_NANOS = Duration.ofMillis(100).toNanos();

  /** The delay follows the limit, so a round that went all the way would overshoot. */
  private static final double STEP = 0.25;

  /** A round takes as long as the queue, so one very late answer must cut the limit by itself. */
  private static final int MAX_EXCESS = 8;

  private static final double BYTES_PER_READ = 4096;
  private static final int MAX_WEIGHT = 8;

  private double limit = FIRST;
  private double weight = 1;
  private long roundSinceNanos;
  private long quickestNanos = Long.MAX_VALUE;
  private int answers;
  private int mostInFlight;

  ReadLimit(long nowNanos) {
    roundSinceNanos = nowNanos;
  }

  int reads() {
    return (int) Math.max(1, Math.round(limit / weight));
  }

  void found(int valueBytes) {
    weight += (Math.clamp(valueBytes / BYTES_PER_READ, 1, MAX_WEIGHT) - weight) / 8;
  }

  /** Storage has refused a read for overload, which was one of {@code inFlight}. */
  void refused(int inFlight, long sentNanos, long nowNanos) {
    if (sentNanos - roundSinceNanos >= 0) {
      beginRound(Math.min(limit, weight * Math.max(mostInFlight, inFlight)) / 2, nowNanos);
    }
  }

  /** A read has ended in any other way, and storage took {@code tookNanos} of its time. */
  void ended(int inFlight, long sentNanos, long tookNanos, long nowNanos) {
    mostInFlight = Math.max(mostInFlight, inFlight);
    limit = Math.clamp(MAX_EXCESS * fitting(tookNanos), 1, limit);
    if (sentNanos - roundSinceNanos >= 0) {
      quickestNanos = Math.min(quickestNanos, tookNanos);
      answers++;
      if (answers >= limit / weight / 4) {
        beginRound(nextLimit(), nowNanos);
      }
    }
  }

  private static double fitting(long delayNanos) {
    return MAX * Math.exp(-Math.log(2) * delayNanos / HALVING_NANOS);
  }

  private double nextLimit() {
    double next = limit * Math.clamp(Math.pow(fitting(quickestNanos) / limit, STEP), 0.5, 2);
    return 2 * mostInFlight > reads() ? next : Math.min(next, Math.max(FIRST, limit / 2));
  }

  private void beginRound(double nextLimit, long nowNanos) {
    limit = Math.max(1, nextLimit);
    roundSinceNanos = nowNanos;
    quickestNanos = Long.MAX_VALUE;
    answers = 0;
    mostInFlight = 0;
  }
}
