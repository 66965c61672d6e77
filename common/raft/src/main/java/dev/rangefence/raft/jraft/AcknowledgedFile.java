package dev.rangefence.raft.jraft;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.raft.LogPosition;
import dev.rangefence.raft.admission.Boot;
import dev.rangefence.raft.admission.LocalReplica;
import dev.rangefence.raft.disk.CheckedFile;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * Keeps {@link LocalReplica#acknowledged}. The first such entry after a leap of the term names the
 * history, so the file is written only once for each leap. Any thread may call.
 */
final class AcknowledgedFile {
  private static final Logger LOG = System.getLogger(AcknowledgedFile.class.getName());
  private static final Codec<LogPosition> CODEC = Codec.of(LogPosition.class);

  private final CheckedFile<LogPosition> file;
  private final Executor workers;
  private final Semaphore writing = new Semaphore(1);
  private volatile LogPosition stored;

  AcknowledgedFile(Path path, Executor workers) throws IOException {
    this.file = new CheckedFile<>(path, CODEC);
    this.workers = workers;
    this.stored = file.read().orElse(LogPosition.START);
  }

  LogPosition position() {
    return stored;
  }

  /** {@code entry} must be in this replica's log. */
  void note(LogPosition entry) {
    if (Boot.isLeap(stored.term(), entry.term()) && writing.tryAcquire()) {
      workers.execute(() -> write(entry));
    }
  }

  /** Blocks until the file is left alone for good. */
  void close() throws InterruptedException {
    writing.acquire();
  }

  private void write(LogPosition entry) {
    try {
      file.write(entry);
      stored = entry;
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "an acknowledged position was not stored, so the next one will be", e);
    } finally {
      writing.release();
    }
  }
}
