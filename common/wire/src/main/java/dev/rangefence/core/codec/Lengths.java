package dev.rangefence.core.codec;

import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Raw;
import io.netty.buffer.ByteBuf;

/**
 * Lengths, at seven bits a byte, and the bytes that follow them. For codecs written by hand too.
 */
public final class Lengths {
  private Lengths() {}

  public static void write(int length, ByteBuf out) {
    int rest = length;
    while ((rest & ~0x7f) != 0) {
      out.writeByte(rest | 0x80);
      rest >>>= 7;
    }
    out.writeByte(rest);
  }

  /** Reads a count of things that follow, each of at least {@code bytesEach}. */
  public static int read(ByteBuf in, int limit, int bytesEach) {
    long length = 0;
    int shift = 0;
    byte next;
    do {
      next = in.readByte();
      length |= (next & 0x7fL) << shift;
      shift += 7;
    } while (next < 0 && shift < 35);
    return check(next < 0 ? Long.MAX_VALUE : length, in, limit, bytesEach);
  }

  static int check(long length, ByteBuf in, int limit, int bytesEach) {
    if (length > limit) {
      throw new MalformedException("a length of " + length + " is past the limit of " + limit);
    }
    if (length * bytesEach > in.readableBytes()) {
      throw new MalformedException("a length of " + length + " runs past the end");
    }
    return (int) length;
  }

  public static void writePayload(Payload payload, ByteBuf out) {
    write(payload.length(), out);
    Raw.write(payload, out);
  }

  public static byte[] readBytes(ByteBuf in, int limit) {
    byte[] bytes = new byte[read(in, limit, 1)];
    in.readBytes(bytes);
    return bytes;
  }
}
