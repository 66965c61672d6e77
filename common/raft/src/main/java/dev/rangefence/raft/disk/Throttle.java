package dev.rangefence.raft.disk;

import java.util.concurrent.locks.LockSupport;

/**
 * Holds the background work of several threads to one rate, so that commits keep their share of the
 * disk. It goes by the monotonic clock alone.
 */
public final class Throttle {
  private volatile long bytesPerSecond;
  private long freeAtNanos = System.nanoTime();

  public Throttle(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  public long bytesPerSecond() {
    return bytesPerSecond;
  }

  public void setBytesPerSecond(long rate) {
    bytesPerSecond = rate;
  }

  /** Sleeps until it is the turn of {@code bytes} more. */
  public void pass(long bytes) {
    long turnNanos = reserve(bytes);
    while (turnNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(turnNanos - System.nanoTime());
    }
  }

  private synchronized long reserve(long bytes) {
    long now = System.nanoTime();
    long turn = freeAtNanos - now > 0 ? freeAtNanos : now;
    freeAtNanos = turn + (long) (bytes * 1e9 / bytesPerSecond);
    return turn;
  }
}
