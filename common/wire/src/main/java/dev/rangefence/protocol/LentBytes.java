package dev.rangefence.protocol;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Payload;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/**
 * A value where it lies in a received frame. It is valid only until the receiver's {@code
 * onMessage} returns, which spares a reader that keeps nothing from copying it to the heap. Once
 * the loan has {@linkplain AnswerBatch#endLoans ended}, any use throws.
 */
public final class LentBytes implements Payload.OffHeap {
  private final AnswerBatch lender;
  private final int offset;
  private final int length;

  LentBytes(AnswerBatch lender, int offset, int length) {
    this.lender = lender;
    this.offset = offset;
    this.length = length;
  }

  @Override
  public int length() {
    return length;
  }

  @Override
  public void writeTo(ByteBuf out) {
    out.writeBytes(lender.lentFrame(), offset, length);
  }

  /** Read-only. */
  public ByteBuffer view() {
    return lender.lentFrame().nioBuffer(offset, length).asReadOnlyBuffer();
  }

  /** Returns a copy, which may be kept. */
  public Bytes copy() {
    byte[] bytes = new byte[length];
    lender.lentFrame().getBytes(offset, bytes);
    return Bytes.wrap(bytes);
  }
}
