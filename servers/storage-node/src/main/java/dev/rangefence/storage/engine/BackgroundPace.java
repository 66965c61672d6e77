package dev.rangefence.storage.engine;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.RateLimiter;

/**
 * Spreads a node's flushes and compactions over time. At the disk's full speed they come in bursts,
 * behind which the log's syncs wait. They get a few times the rate at which data arrives, which is
 * what they need, and no limit while any of them has fallen behind.
 */
final class BackgroundPace implements AutoCloseable {
  private static final long LEAST_BYTES_PER_SECOND = 64L << 20;
  private static final long UNLIMITED_BYTES_PER_SECOND = 64L << 30;
  private static final long REFILL_MICROS = 4000;

  /** A value is flushed once, and collected about one and a half times. */
  private static final int BYTES_PER_ARRIVING_BYTE = 4;

  final RateLimiter limiter = new RateLimiter(LEAST_BYTES_PER_SECOND, REFILL_MICROS);
  private final LongAdder arrivedBytes = new LongAdder();
  private double arrivingPerSecond;

  /** Any thread. */
  void noteArrived(long bytes) {
    arrivedBytes.add(bytes);
  }

  /** Call it {@code pause} apart. */
  void adjust(Duration pause, boolean behind) {
    double latest = arrivedBytes.sumThenReset() * 1000.0 / pause.toMillis();
    arrivingPerSecond = (latest + 3 * arrivingPerSecond) / 4;
    limiter.setBytesPerSecond(
        behind
            ? UNLIMITED_BYTES_PER_SECOND
            : Math.max(
                LEAST_BYTES_PER_SECOND, (long) (BYTES_PER_ARRIVING_BYTE * arrivingPerSecond)));
  }

  @Override
  public void close() {
    limiter.close();
  }
}
