package dev.rangefence.gateway;

import java.util.concurrent.TimeUnit;

/**
 * Judges whether one connection's client has kept memory from the others for too long, by not
 * reading its replies or by not finishing what it began to send. Nobody is judged while at least
 * half of the memory is free.
 */
final class Stalls {
  /** A reader loses its connection, so this must outlast an application's longer pauses. */
  private static final long READER_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * For a sender, which only gets an error, while others are being turned down. It leaves a read
   * that waits for memory most of its time.
   */
  private static final long SHORT_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** For a sender otherwise. The strictest stock client has given up by now. */
  private static final long LONG_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final MemoryPool pool;
  private long refusalsSeen;
  private boolean memoryIsShort;
  private long senderPatienceNanos;
  private long nowNanos;
  private long progressSeen;
  private long lastOutputNanos;
  private long lastInputNanos;
  private boolean hadInput;

  Stalls(MemoryPool pool) {
    this.pool = pool;
  }

  void noteInput() {
    hadInput = true;
  }

  /**
   * Takes a sample. It is due several times within the patience, while the connection holds much.
   *
   * @param outputProgress a number that changes whenever the socket has taken more
   */
  void look(long nanos, boolean hasUnsent, long outputProgress) {
    nowNanos = nanos;
    if (!hasUnsent || outputProgress != progressSeen) {
      lastOutputNanos = nanos;
    }
    if (hadInput || hasUnsent) {
      lastInputNanos = nanos;
    }
    long refusals = pool.refusals();
    senderPatienceNanos = refusals == refusalsSeen ? LONG_PATIENCE_NANOS : SHORT_PATIENCE_NANOS;
    memoryIsShort = !pool.hasPlenty();
    refusalsSeen = refusals;
    progressSeen = outputProgress;
    hadInput = false;
  }

  /** Whether, as of the last look, it has left replies unread for too long. */
  boolean stoppedReading() {
    return memoryIsShort && nowNanos - lastOutputNanos >= READER_PATIENCE_NANOS;
  }

  /** Whether, as of the last look, it has all its replies and has sent nothing for too long. */
  boolean stoppedSending() {
    return memoryIsShort && nowNanos - lastInputNanos >= senderPatienceNanos;
  }
}
