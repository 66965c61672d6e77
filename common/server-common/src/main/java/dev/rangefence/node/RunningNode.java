package dev.rangefence.node;

import java.util.concurrent.CompletableFuture;

/** A role that has started on a {@link Host}. Starting it never waits for another node. */
public interface RunningNode extends AutoCloseable {
  /**
   * Hands this node's work to others before a planned stop: its ranges, its leaderships or its open
   * requests. The node keeps its data and may come back. The caller waits for a bounded time only.
   */
  CompletableFuture<?> drain();

  /** A count that rises while a drain moves data, for which the caller then waits longer. */
  default long drainProgress() {
    return 0;
  }

  /** Stops, and returns once files and ports are released. */
  @Override
  void close();
}
