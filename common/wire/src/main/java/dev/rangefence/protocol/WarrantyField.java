package dev.rangefence.protocol;

import io.netty.buffer.ByteBuf;

/** The optional field with the term of a warranty (S8), as it is asked for or as it is given. */
public final class WarrantyField {
  /** The longest that a server gives, and so the longest that a write waits for one. */
  public static final int MAX_NANOS = 100_000_000;

  private static final int FIELD = 8;

  private WarrantyField() {}

  static void write(int termNanos, ByteBuf out) {
    if (termNanos > 0) {
      out.writeByte(FIELD).writeByte(Integer.BYTES).writeInt(termNanos);
    }
  }

  static int read(ByteBuf in) {
    return OpenEndedCodec.enterField(FIELD, Integer.BYTES, in) ? Math.max(0, in.readInt()) : 0;
  }
}
