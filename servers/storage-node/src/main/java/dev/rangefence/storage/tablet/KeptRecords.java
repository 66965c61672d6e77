package dev.rangefence.storage.tablet;

import dev.rangefence.storage.engine.Engine;
import java.util.Optional;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;

/**
 * Records that stay open for long, as a backup's do. The machine closes them before it restores or
 * closes its engine, which would otherwise wait for them. Any threads may read them at once.
 */
public final class KeptRecords {
  private final Engine.View view;
  private final ReadWriteLock inUse = new ReentrantReadWriteLock();
  private boolean closed;

  KeptRecords(Engine.View view) {
    this.view = view;
  }

  /** Yields nothing once they are closed. */
  public <T> Optional<T> read(Function<Records, T> job) {
    inUse.readLock().lock();
    try {
      return closed ? Optional.empty() : Optional.of(job.apply(new Records(view)));
    } finally {
      inUse.readLock().unlock();
    }
  }

  void close() {
    inUse.writeLock().lock();
    try {
      if (!closed) {
        closed = true;
        view.close();
      }
    } finally {
      inUse.writeLock().unlock();
    }
  }
}
