package dev.rangefence.raft.jraft;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.admission.Boot;
import dev.rangefence.raft.admission.LocalReplica;
import dev.rangefence.raft.disk.CheckedFile;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Keeps {@link LocalReplica#acknowledged}. The file follows it within a second, and at once after a
 * leap of the term, after a quiet second, and at the close. Any thread may call.
 */
final class AcknowledgedFile {
  private static final Logger LOG = System.getLogger(AcknowledgedFile.class.getName());
  private static final Codec<LogPoint> CODEC = Codec.of(LogPoint.class);
  private static final long PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private final CheckedFile<LogPoint> file;
  private final Executor workers;
  private final Semaphore writing = new Semaphore(1);
  private final AtomicReference<LogPoint> latest;
  private volatile LogPoint stored;
  private volatile long dueNanos = System.nanoTime();

  /** Opens the file of the replica whose {@linkplain Group#data data} is in {@code folder}. */
  AcknowledgedFile(Path folder, Executor workers) throws IOException {
    this.file = new CheckedFile<>(folder.resolve("acknowledged"), CODEC);
    this.workers = workers;
    this.stored = file.read().orElse(LogPoint.START);
    this.latest = new AtomicReference<>(stored);
  }

  LogPoint point() {
    return requireNonNull(latest.get());
  }

  /** {@code entry} must be in this replica's log. */
  void note(LogPoint entry) {
    if (Boot.isLeap(latest.getAndAccumulate(entry, LogPoint::max).term(), entry.term())) {
      dueNanos = System.nanoTime();
    }
    storeIfDue();
  }

  void storeIfDue() {
    if (System.nanoTime() - dueNanos >= 0 && !isStored() && writing.tryAcquire()) {
      dueNanos = System.nanoTime() + PAUSE_NANOS;
      workers.execute(() -> {
        write();
        writing.release();
      });
    }
  }

  /** Blocks until the file has the last point, and is left alone for good. */
  void close() throws InterruptedException {
    writing.acquire();
    if (!isStored()) {
      write();
    }
  }

  private boolean isStored() {
    return stored.equals(point());
  }

  private void write() {
    LogPoint entry = point();
    try {
      file.write(entry);
      stored = entry;
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "an acknowledged position was not stored, so the next one will be", e);
    }
  }
}
