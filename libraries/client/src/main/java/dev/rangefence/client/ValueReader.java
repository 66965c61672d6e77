package dev.rangefence.client;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Raw;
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
   * @param value the client's own memory, lent until this returns: don't keep it or write to it. It
   *     is not marked read-only, because checksums and parsers copy such buffers before reading.
   */
  void found(int index, Version version, ByteBuffer value);

  /**
   * Is called in place of {@link #found} for a value that never changes, such as most large copies.
   * Override it to keep such a value without copying it.
   */
  default void foundToKeep(int index, Version version, Bytes value) {
    found(index, version, ByteBuffer.wrap(Raw.array(value)));
  }

  /** The key at {@code index} has no value. */
  void missing(int index);
}
