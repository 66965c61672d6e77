package dev.rangefence.cli.common;

import java.time.Duration;

/**
 * How long a job has been kept waiting since it last got further than before. Time in which storage
 * answered does not count, however long that was. The time around each failure does, so a part that
 * fails again and again still ends the job.
 */
public final class Stall {
  private long sinceNanos;
  private long stalledNanos;
  private long furthest;

  public Stall(long nowNanos) {
    sinceNanos = nowNanos;
  }

  /** Storage answered from {@code fromNanos} to {@code toNanos}, its last answer of an attempt. */
  public void noteAnswers(long fromNanos, long toNanos) {
    stalledNanos += fromNanos - sinceNanos;
    sinceNanos = toNanos;
  }

  /** Call it when an attempt has failed, with how many parts or lines were {@code done}. */
  public Duration atFailure(long nowNanos, long done) {
    if (done > furthest) {
      furthest = done;
      stalledNanos = 0;
    }
    return Duration.ofNanos(stalledNanos + nowNanos - sinceNanos);
  }
}
