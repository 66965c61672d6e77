package dev.rangefence.cache.keys;

import java.time.Duration;

/**
 * How many reads one server may have in flight at one storage group. It is a congestion window that
 * follows delay, and it changes once in a round, by the reads that were sent since its last change.
 *
 * <p>A round is judged by its quickest answer, so that only a standing queue counts, and by how far
 * that lies above the quickest known. The limit doubles while there is no queue, creeps up while
 * the queue is short, and halves when it is long or storage refuses a read.
 *
 * <p>Delay can also come from a slow link, or from a machine that is short of CPU, and fewer reads
 * at a time would then only be fewer in all. So if a quarter of the reads take half as long or
 * more, that delay counts as the quickest, and the cuts are undone.
 */
final class ReadLimit {
  static final int FIRST = 128;
  static final int MAX = 1024;

  private static final long LONG_QUEUE_NANOS = Duration.ofMillis(100).toNanos();
  private static final long NO_QUEUE_NANOS = LONG_QUEUE_NANOS / 4;

  /** Any longer delay is taken for a queue, which keeps reads far from their timeouts. */
  private static final long MAX_BASE_NANOS = Duration.ofMillis(500).toNanos();

  private static final int CUTS_TO_JUDGE = 2;

  private int limit = FIRST;
  private long baseNanos = MAX_BASE_NANOS;

  private long roundSinceNanos;
  private long quickestNanos = Long.MAX_VALUE;
  private int answers;
  private int mostInFlight;

  /** How many rounds in a row have cut the limit for delay, and how things stood before. */
  private int cuts;

  private int uncutLimit;
  private long uncutNanos;

  ReadLimit(long nowNanos) {
    roundSinceNanos = nowNanos;
  }

  int reads() {
    return limit;
  }

  void noteInFlight(int reads) {
    mostInFlight = Math.max(mostInFlight, reads);
  }

  /** Storage has refused a read for overload. */
  void refused(long sentNanos, long nowNanos) {
    if (sentNanos - roundSinceNanos >= 0) {
      limit = Math.max(1, Math.min(limit, mostInFlight) / 2);
      cuts = 0;
      beginRound(nowNanos);
    }
  }

  /** A read has ended in any other way. */
  void ended(long sentNanos, long nowNanos) {
    baseNanos = Math.min(baseNanos, nowNanos - sentNanos);
    if (sentNanos - roundSinceNanos >= 0) {
      quickestNanos = Math.min(quickestNanos, nowNanos - sentNanos);
      if (++answers >= limit / 4) {
        adjust(quickestNanos - baseNanos);
        beginRound(nowNanos);
      }
    }
  }

  private void adjust(long queueNanos) {
    if (queueNanos > LONG_QUEUE_NANOS && mostInFlight >= limit / 2) {
      cut();
      return;
    }
    cuts = 0;
    if (mostInFlight > limit / 2) {
      limit = Math.min(MAX, limit + (queueNanos < NO_QUEUE_NANOS ? limit : 1 + limit / 16));
    } else if (queueNanos < NO_QUEUE_NANOS) {
      limit = Math.clamp(FIRST, limit / 2, 2 * limit); // A limit that is not used proves nothing.
    }
  }

  private void cut() {
    boolean judged = cuts == CUTS_TO_JUDGE;
    if (judged && quickestNanos > uncutNanos / 2 && quickestNanos <= MAX_BASE_NANOS) {
      baseNanos = quickestNanos;
      limit = uncutLimit;
      cuts = 0;
      return;
    } else if (judged || cuts == 0) {
      uncutLimit = limit;
      uncutNanos = quickestNanos;
      cuts = 0;
    }
    cuts++;
    limit = Math.max(1, limit / 2);
  }

  private void beginRound(long nowNanos) {
    roundSinceNanos = nowNanos;
    quickestNanos = Long.MAX_VALUE;
    answers = 0;
    mostInFlight = 0;
  }
}
