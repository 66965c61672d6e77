package dev.rangefence.raft.jraft;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds a log whose entries come faster than snapshots can cut it. While it is reached, a leader
 * refuses commands and a follower declines appends. {@link SnapshotPolicy} moves it on, and any
 * thread may ask.
 */
final class LogLimit {
  private final AtomicLong takenBytes = new AtomicLong();
  private final Stopwatch reached = new Stopwatch();
  private volatile long limitBytes = Long.MAX_VALUE;
  private boolean timing;

  /** Counts entries' data as it is let in, and their headers and padding once they are written. */
  void take(int bytes) {
    takenBytes.addAndGet(bytes);
  }

  /** A running total of what has been let into the log. */
  long takenBytes() {
    return takenBytes.get();
  }

  boolean isReached() {
    return takenBytes.get() >= limitBytes;
  }

  boolean isReachedFor(Duration time) {
    return reached.exceeds(time);
  }

  /** Call it often, and from one thread. */
  void set(long totalBytes) {
    limitBytes = totalBytes;
    if (!isReached()) {
      timing = false;
      reached.stop();
    } else if (!timing) {
      timing = true;
      reached.start();
    }
  }
}
