package dev.rangefence.protocol;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Raw;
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
  private final int header;
  private final int length;

  LentBytes(AnswerBatch lender, ByteBuf frame, int offset, int header) {
    this.lender = lender;
    this.offset = offset;
    this.header = header;
    this.length = Compression.writtenLength(header, frame, offset);
  }

  @Override
  public int length() {
    return length;
  }

  @Override
  public int header() {
    return header;
  }

  @Override
  public void writeTo(ByteBuf out) {
    if (Compression.isFlagged(header)) {
      Raw.write(copy(), out);
    } else {
      writeStoredTo(out);
    }
  }

  @Override
  public void writeStoredTo(ByteBuf out) {
    out.writeBytes(lender.lentFrame(), offset, Compression.storedLength(header));
  }

  /** The bytes that were written, read-only. */
  public ByteBuffer view() {
    return Compression.isFlagged(header) ? copy().asBuffer() : storedView();
  }

  /** What lies under the {@link #header}, read-only. */
  public ByteBuffer storedView() {
    return lender
        .lentFrame()
        .nioBuffer(offset, Compression.storedLength(header))
        .asReadOnlyBuffer();
  }

  /** Returns a copy, which may be kept. It is expanded only when it is read. */
  public Bytes copy() {
    byte[] bytes = new byte[Compression.storedLength(header)];
    lender.lentFrame().getBytes(offset, bytes);
    return Compression.restore(header, bytes);
  }
}
