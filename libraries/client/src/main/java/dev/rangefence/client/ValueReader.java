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
   * @param value a read-only view of the client's own memory, lent until this returns, and then
   *     emptied. Don't keep any slice of it.
   */
  void found(int index, Version version, ByteBuffer value);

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
