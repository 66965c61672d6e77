package dev.rangefence.controller.witness;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.ExternalStorage;
import dev.rangefence.store.Store;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds out whose storage the controllers have before them. It works before they have an id. */
@FunctionalInterface
public interface StorageSurvey {
  /**
   * @param cluster the id that storage has, if any
   * @param used whether it has ever served a cluster. Known only to a survey without an id.
   */
  record Finding(@Nullable ClusterId cluster, boolean used) {}

  /**
   * Call it on the controller's loop. The future completes on any thread, and fails, with a message
   * for an operator, while storage gives no clear answer.
   *
   * @param ours the id in the controllers' state
   */
  CompletableFuture<Finding> survey(@Nullable ClusterId ours);

  /** Whether storage is known to have two histories (G18). Empty while that cannot be said. */
  default Optional<Boolean> disputed() {
    return Optional.of(false);
  }

  /** Hears whether the cluster is open to applications (I9), before any node can have joined it. */
  default void noteOpen(boolean open) {}

  /** Has every tablet refuse loaders from now on (I11). The future completes on any thread. */
  default CompletableFuture<Void> endLoads() {
    return completedFuture(null);
  }

  /** Whether storage is a copy that still has its original's id (H12). Like {@link #survey}. */
  default CompletableFuture<Boolean> isACopy() {
    return completedFuture(false);
  }

  /**
   * Yields the id for a recovery: {@code found}, unless storage is a copy and takes a fresh one.
   */
  default CompletableFuture<ClusterId> idToRecover(ClusterId found, Supplier<ClusterId> fresh) {
    return completedFuture(found);
  }

  /** For a database, which {@code store} must have been opened on. */
  static StorageSurvey of(ExternalStorage database, Store store, Loop loop) {
    return new DatabaseSurvey(database, store, loop);
  }
}
