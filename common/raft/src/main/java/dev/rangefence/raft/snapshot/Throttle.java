package dev.rangefence.raft.snapshot;

import java.util.concurrent.locks.LockSupport;

/** Holds all of a node's snapshot traffic to one rate, so that commits keep their share. */
public final class Throttle {
  private final double nanosPerByte;
  private long freeAtNanos = System.nanoTime();

  public Throttle(long bytesPerSecond) {
    nanosPerByte = 1e9 / bytesPerSecond;
  }

  /** Sleeps until it is the turn of {@code bytes} more. */
  void pass(long bytes) {
    long turnNanos = reserve(bytes);
    while (turnNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(turnNanos - System.nanoTime());
    }
  }

  private synchronized long reserve(long bytes) {
    long now = System.nanoTime();
    long turn = freeAtNanos - now > 0 ? freeAtNanos : now;
    freeAtNanos = turn + (long) (bytes * nanosPerByte);
    return turn;
  }
}
