package dev.rangefence.protocol;

import dev.rangefence.core.codec.Lengths;
import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.internal.Limits;
import io.netty.buffer.ByteBuf;

/** The optional field with the encoded version of each absence in a message, in their order. */
final class AbsenceColumn {
  private static final int FIELD = 6;

  private AbsenceColumn() {}

  /** The caller then writes so many longs. */
  static void begin(int count, ByteBuf out) {
    Lengths.write(count * Long.BYTES, out.writeByte(FIELD));
  }

  static boolean isNext(ByteBuf in) {
    return OpenEndedCodec.isNext(FIELD, in);
  }

  /** Moves past the field's head. */
  static void enter(long count, ByteBuf in) {
    if (Lengths.read(in.skipBytes(1), Limits.MAX_FRAME_BYTES, 1) != count * Long.BYTES) {
      throw new MalformedException("each absence must have one version");
    }
  }

  static long read(ByteBuf in) {
    long encoded = in.readLong();
    if (encoded > 0) {
      throw new MalformedException("not the version of an absence: " + encoded);
    }
    return encoded;
  }
}
