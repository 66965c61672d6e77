package dev.rangefence.bench.workload;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A run's keys, numbered from 0, and what each client does with them. */
public interface Traffic {
  int keys();

  /** Keys below this number may be written. Those from here up are only ever read. */
  int writableKeys();

  /** The size of the value that a writable key is loaded with, or 0 if it starts out absent. */
  int loadedBytes(int key);

  /** Whether the key is loaded and never deleted, so that not finding it is always wrong. */
  boolean permanent(int key);

  byte[] name(int key);

  /**
   * One client's endless operations, when all clients together offer this load.
   *
   * @param queriesSoFar how many queries earlier steps offered, from where a recording goes on
   * @param fromSecond the time at which they begin, on the clock that surges keep to
   */
  Iterator<Operation> operations(
      int client, double queriesPerSecond, double queriesSoFar, int fromSecond);

  /** What a client does in a spell of writes to the most read keys, if this traffic has any. */
  default Iterator<Operation> inSpell(int client, double queriesPerSecond) {
    throw new UnsupportedOperationException("this traffic has no spell to order");
  }

  /** Whether values are JSON, which compresses as metadata does, instead of random bytes. */
  default boolean hasJsonValues() {
    return false;
  }

  /** What every value of the key holds, whatever size a write names. Null if it is generated. */
  default byte @Nullable [] content(int key) {
    return null;
  }

  default long totalBytes() {
    long total = 0;
    for (int key = 0; key < writableKeys(); key++) {
      total += loadedBytes(key);
    }
    return total;
  }
}
