package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.raft.StateMachine;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;

/** The data of a log entry: one byte and then a command, or nothing at all for a marker. */
final class Commands {
  private static final byte NEEDS_ROOM = 1;
  private static final byte NEEDS_NO_ROOM = 2;

  private Commands() {}

  static <C> ByteBuffer encode(StateMachine<C, ?> machine, C command) {
    ByteBuf out = ByteBufAllocator.DEFAULT.heapBuffer();
    try {
      out.writeByte(machine.needsRoom(command) ? NEEDS_ROOM : NEEDS_NO_ROOM);
      machine.codec().write(command, out);
      return ByteBuffer.wrap(ByteBufUtil.getBytes(out));
    } finally {
      out.release();
    }
  }

  /** Whether {@code append} has a command that {@linkplain StateMachine#needsRoom needs room}. */
  static boolean needRoom(AppendEntriesRequest append) {
    int start = 0;
    for (EntryMeta entry : append.getEntriesList()) {
      if (entry.getDataLen() > 0 && append.getData().byteAt(start) == NEEDS_ROOM) {
        return true;
      }
      start += (int) entry.getDataLen();
    }
    return false;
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
