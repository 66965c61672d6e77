package dev.rangefence.bench.load;

/**
 * How many writes one process keeps open while it loads the data. A cluster that has just started
 * takes a tenth of what it will, and a fixed number would wait there for longer than their timeout.
 * So the number starts at one, and grows only while writes are quick. From any thread.
 */
final class LoadingWindow {
  private static final long QUICK_NANOS = Pacer.TIMEOUT_NANOS / 10;

  private final int most;
  private int limit = 1;
  private int open;

  LoadingWindow(int most) {
    this.most = Math.max(1, most);
  }

  synchronized boolean tryOpen() {
    boolean hasRoom = open < limit;
    open += hasRoom ? 1 : 0;
    return hasRoom;
  }

  synchronized void settle(long tookNanos) {
    open--;
    limit = Math.clamp(limit + (tookNanos < QUICK_NANOS ? 1L : -1L), 1, most);
  }
}
