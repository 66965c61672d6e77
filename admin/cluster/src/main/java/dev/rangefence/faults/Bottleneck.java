package dev.rangefence.faults;

/** The one line that all throttled bytes cross, in the order in which they were sent. */
final class Bottleneck {
  private long freeAtNanos = System.nanoTime();

  /** Returns when so many bytes, sent now, will have crossed. */
  synchronized long cross(int bytes, Rule throttle) {
    long nowNanos = System.nanoTime();
    long startNanos = freeAtNanos - nowNanos > 0 ? freeAtNanos : nowNanos;
    freeAtNanos = startNanos + bytes * throttle.delayNanos();
    return freeAtNanos;
  }
}
