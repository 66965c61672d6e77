package dev.rangefence.store.replicated;

import java.time.Duration;

/**
 * How many bytes of writes one store may have on their way to one group. It shrinks when replies
 * are slow and grows when they are quick, so an excess waits in the store, where it can still be
 * refused for certain. In a connection's buffers it could only time out, be resent, and add to the
 * excess. A cache server sends little beyond it but resends, which its own window cannot refuse.
 */
final class SendWindow {
  /** Idle storage may take half a second, so only a longer time shows a queue. */
  private static final long SLOW_NANOS = Duration.ofMillis(750).toNanos();

  private static final long QUICK_NANOS = SLOW_NANOS / 12;
  private static final long FIRST_BYTES = 256 << 10;
  private static final long MAX_BYTES = 2 << 20;
  private static final long STEP_BYTES = 16 << 10;

  private long limitBytes = FIRST_BYTES;
  private long openBytes;
  private long shrunkNanos;

  SendWindow(long nowNanos) {
    shrunkNanos = nowNanos;
  }

  /** There is always room for one write, of any size. */
  boolean hasRoom() {
    return openBytes < limitBytes;
  }

  void sent(int bytes) {
    openBytes += bytes;
  }

  /** The write is no longer on its way, whatever became of it. */
  void ended(int bytes, long sentNanos, long nowNanos) {
    long tookNanos = nowNanos - sentNanos;
    if (tookNanos > SLOW_NANOS) {
      // Once a round: the writes that were sent before the last change say nothing about it.
      if (sentNanos - shrunkNanos >= 0) {
        limitBytes = Math.max(STEP_BYTES, limitBytes / 2);
        shrunkNanos = nowNanos;
      }
    } else if (!hasRoom()) {
      long growth = tookNanos < QUICK_NANOS ? bytes : STEP_BYTES * bytes / openBytes;
      limitBytes = Math.min(MAX_BYTES, limitBytes + growth);
    }
    openBytes -= bytes;
  }
}
