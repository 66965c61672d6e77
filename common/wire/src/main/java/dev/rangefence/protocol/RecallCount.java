package dev.rangefence.protocol;

import io.netty.buffer.ByteBuf;

/** The optional field that says how many recalls a link has carried before a reply (R6). */
final class RecallCount {
  private static final int FIELD = 2;

  private RecallCount() {}

  static void write(long recalls, ByteBuf out) {
    if (recalls > 0) {
      out.writeByte(FIELD).writeByte(Long.BYTES).writeLong(recalls);
    }
  }

  static long read(ByteBuf in) {
    return OpenEndedCodec.enterField(FIELD, Long.BYTES, in) ? in.readLong() : 0;
  }
}
