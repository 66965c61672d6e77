package dev.rangefence.raft.jraft;

import dev.rangefence.core.codec.Codec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;

/** The data of a log entry: one byte and then a command, or nothing at all for a marker. */
final class Commands {
  private static final byte COMMAND = 1;

  private Commands() {}

  static <C> ByteBuffer encode(Codec<C> codec, C command) {
    ByteBuf out = ByteBufAllocator.DEFAULT.heapBuffer();
    try {
      codec.write(command, out.writeByte(COMMAND));
      return ByteBuffer.wrap(ByteBufUtil.getBytes(out));
    } finally {
      out.release();
    }
  }

  static ByteBuffer marker() {
    return ByteBuffer.allocate(0);
  }

  static boolean isMarker(ByteBuffer data) {
    return !data.hasRemaining();
  }

  static <C> C decode(Codec<C> codec, ByteBuffer data) {
    return codec.decode(data.slice(data.position() + 1, data.remaining() - 1));
  }
}
