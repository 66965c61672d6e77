package dev.rangefence.raft.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Gives large files' blocks back a few at a time. Deleting hundreds of megabytes at once has the
 * file system discard them at once, and every sync of the log waits for that.
 */
public final class Shrinker {
  private static final long STEP_BYTES = 2 << 20;
  private static final long PAUSE_NANOS = Duration.ofMillis(20).toNanos();

  /** Steps come closer together where needed, so that dead files cannot pile up. */
  private static final long MOST_PAUSED_NANOS = Duration.ofSeconds(3).toNanos();

  private Shrinker() {}

  /** Leaves little of each file. None may have another name, or ever be read again. */
  public static void shrink(List<Path> files) throws IOException {
    long steps = 1;
    for (Path file : files) {
      steps += Files.size(file) / STEP_BYTES;
    }
    long pauseNanos = Math.min(PAUSE_NANOS, MOST_PAUSED_NANOS / steps);
    for (Path file : files) {
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        for (long size = channel.size() - STEP_BYTES; size >= 0; size -= STEP_BYTES) {
          channel.truncate(size);
          LockSupport.parkNanos(pauseNanos);
        }
      }
    }
  }
}
