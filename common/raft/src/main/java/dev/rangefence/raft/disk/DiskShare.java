package dev.rangefence.raft.disk;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Holds the bulk work of several threads to half of a disk's time, so that commits keep the other
 * half, however quick or slow the disk is. After each turn of work, all of them rest for as long as
 * the turn took. Steps that overlap count once.
 */
public final class DiskShare {
  /** A little work, such as the copy of a small state, never rests. */
  static final long TURN_NANOS = Duration.ofMillis(20).toNanos();

  /** A step that took longer met a stall, which says nothing of the disk's speed. */
  static final long LONGEST_REST_NANOS = Duration.ofMillis(500).toNanos();

  /** Reads or writes a few megabytes. */
  @FunctionalInterface
  public interface Step {
    void run() throws IOException;
  }

  private int running;
  private long busySinceNanos;
  private long workedNanos;
  private long restNanos;
  private long restingSinceNanos;

  /** Sleeps until it is the turn of bulk work, and then runs {@code step}. */
  public void run(Step step) throws IOException {
    for (long wait = tryBegin(System.nanoTime()); wait > 0; wait = tryBegin(System.nanoTime())) {
      LockSupport.parkNanos(wait);
    }
    try {
      step.run();
    } finally {
      end(System.nanoTime());
    }
  }

  /** Returns how long to wait before asking again, or zero if the step has begun. */
  synchronized long tryBegin(long now) {
    if (restNanos > 0 && now - restingSinceNanos < restNanos) {
      return restingSinceNanos + restNanos - now;
    } else if (running == 0) {
      busySinceNanos = now;
    } else if (workedNanos + now - busySinceNanos >= TURN_NANOS) {
      return TURN_NANOS;
    }
    running++;
    return 0;
  }

  synchronized void end(long now) {
    if (--running == 0) {
      workedNanos += now - busySinceNanos;
      if (workedNanos >= TURN_NANOS) {
        restNanos = Math.min(workedNanos, LONGEST_REST_NANOS);
        restingSinceNanos = now;
        workedNanos = 0;
      }
    }
  }
}
