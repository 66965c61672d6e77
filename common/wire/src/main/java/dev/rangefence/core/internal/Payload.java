package dev.rangefence.core.internal;

import dev.rangefence.core.Bytes;
import io.netty.buffer.ByteBuf;

/**
 * Bytes that a message carries, wherever they live. A sender may pass memory off the heap that is
 * valid only during the send; a receiver always gets {@link Bytes}.
 */
public interface Payload {
  int length();

  /** Any payload that is not a key or {@link Bytes}. {@link Raw#write} sends all three. */
  interface OffHeap extends Payload {
    /** Appends exactly {@link #length} bytes to {@code out}. */
    void writeTo(ByteBuf out);

    /** See {@link Compression#header}. */
    default int header() {
      return length();
    }

    /** Appends what is stored under that header. */
    default void writeStoredTo(ByteBuf out) {
      writeTo(out);
    }
  }
}
