package dev.rangefence.protocol;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Payload;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/**
 * A value where it lies in a received frame. It is valid only until the receiver's {@code
 * onMessage} returns, which spares a reader that keeps nothing from copying it to the heap.
 */
public final class LentBytes implements Payload.OffHeap {
  private final ByteBuf frame;
  private final int offset;
  private final int length;

  LentBytes(ByteBuf frame, int offset, int length) {
    this.frame = frame;
    this.offset = offset;
    this.length = length;
  }

  @Override
  public int length() {
    return length;
  }

  @Override
  public void writeTo(ByteBuf out) {
    out.writeBytes(frame, offset, length);
  }

  public ByteBuffer view() {
    return frame.nioBuffer(offset, length);
  }

  /** Returns a copy, which may be kept. */
  public Bytes copy() {
    byte[] bytes = new byte[length];
    frame.getBytes(offset, bytes);
    return Bytes.wrap(bytes);
  }
}
