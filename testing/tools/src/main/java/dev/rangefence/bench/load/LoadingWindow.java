package dev.rangefence.bench.load;

/**
 * How many writes one process keeps open while it loads the data. A cluster that has just started
 * takes a tenth of what it will, and a fixed number would wait there for longer than their timeout.
 * So the number starts at one, and grows only while writes are quick. From any thread.
 */
final class LoadingWindow {
  private static final long QUICK_NANOS = Pacer.TIMEOUT_NANOS / 10;

  private final int most;
  private final int clients;
  private int limit = 1;
  private int open;

  LoadingWindow(int most, int clients) {
    this.clients = clients;
    this.most = Math.max(1, most);
  }

  /** A server puts a client with more than its share behind all others, until its writes fail. */
  synchronized boolean tryOpen(long openInClient) {
    boolean hasRoom = open < limit && openInClient * clients < limit;
    open += hasRoom ? 1 : 0;
    return hasRoom;
  }

  synchronized void settle(long tookNanos) {
    open--;
    limit = Math.clamp(limit + (tookNanos < QUICK_NANOS ? 1L : -1L), 1, most);
  }
}
