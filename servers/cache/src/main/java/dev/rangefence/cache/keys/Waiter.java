package dev.rangefence.cache.keys;

import dev.rangefence.protocol.Deadline;
import org.jspecify.annotations.Nullable;

/** Somebody who may have to wait for storage, as the {@link StorageQueues} see it. */
public interface Waiter {
  /** Those that give the same object share one turn. By default, all within this process do. */
  default Object link() {
    return Waiter.class;
  }

  default @Nullable Deadline deadline() {
    return null;
  }

  /** Whether it has passed no flow control yet, because its client hoped for a hit. */
  default boolean isFirstAttempt() {
    return false;
  }

  void declined(Decline why);
}
