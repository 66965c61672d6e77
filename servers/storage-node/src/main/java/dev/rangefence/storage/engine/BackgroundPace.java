package dev.rangefence.storage.engine;

import dev.rangefence.raft.disk.Throttle;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.FileOperationInfo;

/**
 * Spreads a node's flushes and compactions over time. At the disk's full speed they come in bursts,
 * behind which the log's syncs wait. They get a few times the rate at which data arrives, which is
 * what they need, and no limit while any of them has fallen behind.
 *
 * <p>RocksDB calls this on the writing thread after about each megabyte, and the thread sleeps
 * here. RocksDB's own rate limiter waits for a time of day, so a backward step of the wall clock
 * would stop all flushes for the length of the step.
 */
final class BackgroundPace extends AbstractEventListener {
  private static final long LEAST_BYTES_PER_SECOND = 64L << 20;
  private static final long UNLIMITED_BYTES_PER_SECOND = 64L << 30;

  /** A value is flushed once, and collected about one and a half times. */
  private static final int BYTES_PER_ARRIVING_BYTE = 4;

  final Throttle throttle = new Throttle(LEAST_BYTES_PER_SECOND);
  private final LongAdder arrivedBytes = new LongAdder();
  private double arrivingPerSecond;

  BackgroundPace() {
    super(
        EnabledEventCallback.SHOULD_BE_NOTIFIED_ON_FILE_IO,
        EnabledEventCallback.ON_FILE_RANGE_SYNC_FINISH);
  }

  /** Any thread. */
  void noteArrived(long bytes) {
    arrivedBytes.add(bytes);
  }

  /** Call it {@code pause} apart. */
  void adjust(Duration pause, boolean behind) {
    double latest = arrivedBytes.sumThenReset() * 1000.0 / pause.toMillis();
    arrivingPerSecond = (latest + 3 * arrivingPerSecond) / 4;
    throttle.setBytesPerSecond(
        behind
            ? UNLIMITED_BYTES_PER_SECOND
            : Math.max(
                LEAST_BYTES_PER_SECOND, (long) (BYTES_PER_ARRIVING_BYTE * arrivingPerSecond)));
  }

  @Override
  public boolean shouldBeNotifiedOnFileIO() {
    return true;
  }

  @Override
  public void onFileRangeSyncFinish(FileOperationInfo written) {
    throttle.pass(written.getLength());
  }
}
