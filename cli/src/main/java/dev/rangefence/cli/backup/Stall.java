package dev.rangefence.cli.backup;

import java.time.Duration;

/**
 * How long a backup has been kept waiting since it last finished a new part. Time in which storage
 * answered does not count, however long a part takes. The time around each failure does, so a part
 * that fails again and again still ends the backup.
 */
final class Stall {
  private long sinceNanos;
  private long stalledNanos;
  private int parts;

  Stall(long nowNanos) {
    sinceNanos = nowNanos;
  }

  /** Storage answered from {@code fromNanos} to {@code toNanos}, its last answer of an attempt. */
  void noteAnswers(long fromNanos, long toNanos) {
    stalledNanos += fromNanos - sinceNanos;
    sinceNanos = toNanos;
  }

  /** Call it when an attempt has failed. */
  Duration atFailure(long nowNanos, int partsCopied) {
    if (partsCopied > parts) {
      parts = partsCopied;
      stalledNanos = 0;
    }
    return Duration.ofNanos(stalledNanos + nowNanos - sinceNanos);
  }
}
