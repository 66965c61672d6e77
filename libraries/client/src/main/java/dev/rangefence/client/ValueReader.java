package dev.rangefence.client;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Version;
import java.nio.ByteBuffer;

/**
 * Takes the answers of {@link RangefenceClient#readInPlace}, once all are known to be of one
 * instant. It is called once for each key, in their order, on the caller's thread or the client's
 * loop. It must not block. Values that arrive early are copied meanwhile, which a {@link
 * ProvisionalReader} avoids.
 */
public interface ValueReader {
  /**
   * The key at {@code index} has a value.
   *
   * @param value read-only, and for this call alone. If it is kept, it or a slice of it may refuse
   *     use, but never shows other bytes.
   */
  void found(int index, Version version, ByteBuffer value);

  /**
   * Is called in place of {@link #found} for a value in memory that the client will use again.
   * Override it to copy the value straight to its place, and not to the heap first.
   */
  default void foundInPlace(int index, Version version, LentValue value) {
    ByteBuffer copy = value.copy().asBuffer();
    try {
      found(index, version, copy);
    } finally {
      copy.limit(0); // As in linked mode, so that a reader that keeps it fails in both.
    }
  }

  /**
   * Is called in place of {@link #found} for a value that never changes, such as most large copies.
   * Override it to keep such a value without copying it.
   */
  default void foundToKeep(int index, Version version, Bytes value) {
    found(index, version, value.asBuffer());
  }

  /** The key at {@code index} has no value. */
  void missing(int index);
}
