package dev.rangefence.storage.tablet;

import java.util.Optional;
import java.util.function.Function;

/**
 * Records that stay open for long, as a backup's do. The machine closes them before it restores or
 * closes its engine, which would otherwise wait for them. Any thread may call it.
 */
public final class KeptRecords {
  private final Records records;
  private boolean closed;

  KeptRecords(Records records) {
    this.records = records;
  }

  /** Yields nothing once they are closed. */
  public synchronized <T> Optional<T> read(Function<Records, T> job) {
    return closed ? Optional.empty() : Optional.of(job.apply(records));
  }

  synchronized void close() {
    if (!closed) {
      closed = true;
      records.close();
    }
  }
}
