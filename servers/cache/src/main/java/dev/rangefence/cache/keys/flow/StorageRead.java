package dev.rangefence.cache.keys.flow;

import dev.rangefence.store.Stored;

/** A read of one key's value from storage, from its place in a {@link ReadQueues queue} on. */
public interface StorageRead {
  void found(Stored stored);

  void declined(Decline why);

  /** For how much longer somebody waits for it. */
  long nanosLeft(long nowNanos);

  /** Called just before the read is sent. */
  default void sending() {}

  /** False once it has been answered in another way. It is then dropped if it is still queued. */
  default boolean isWanted() {
    return true;
  }
}
