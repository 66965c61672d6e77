package dev.rangefence.net.internal;

import dev.rangefence.core.link.Splices;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** The bytes that a socket had no room for, packed tightly so that their count is their cost. */
final class Unsent {
  private static final int MIN_CHUNK_BYTES = 4 << 10;

  private final Deque<ByteBuf> chunks = new ArrayDeque<>(0);
  private long keptBytes;
  private long leftBytes;

  long bytes() {
    return keptBytes - leftBytes;
  }

  /** How many have ever left after a wait. It stands still while the peer does not read. */
  long progress() {
    return leftBytes;
  }

  /** Takes all of {@code bytes}, behind those that wait. */
  void send(ByteBuf bytes, Socket socket) throws IOException {
    send(bytes, socket, bytes.alloc());
  }

  /** The same for a batch with gaps. Only what has to wait is copied. */
  void send(ByteBuf batch, Splices splices, Socket.Gathering socket) throws IOException {
    ByteBuffer[] pieces = splices.splicedInto(batch);
    long taken = bytes() == 0 ? socket.write(pieces) : 0;
    for (ByteBuffer piece : pieces) {
      int skipped = (int) Math.min(taken, piece.remaining());
      taken -= skipped;
      if (skipped < piece.remaining()) {
        send(Unpooled.wrappedBuffer(piece).skipBytes(skipped), socket, batch.alloc());
      }
    }
  }

  private void send(ByteBuf bytes, Socket socket, ByteBufAllocator allocator) throws IOException {
    if (bytes() == 0) {
      socket.write(bytes);
    }
    while (bytes.isReadable()) {
      if (chunks.isEmpty() || !chunks.getLast().isWritable()) {
        int size = Math.min(Buffers.PIECE_BYTES, Math.max(MIN_CHUNK_BYTES, bytes.readableBytes()));
        chunks.addLast(allocator.directBuffer(size));
      }
      int count = Math.min(bytes.readableBytes(), chunks.getLast().writableBytes());
      chunks.getLast().writeBytes(bytes, count);
      keptBytes += count;
    }
  }

  void retry(Socket socket) throws IOException {
    while (bytes() > 0) {
      ByteBuf oldest = chunks.getFirst();
      int before = oldest.readableBytes();
      socket.write(oldest);
      leftBytes += before - oldest.readableBytes();
      if (oldest.isReadable()) {
        return;
      }
      chunks.removeFirst().release();
    }
  }

  void release() {
    leftBytes = keptBytes;
    while (!chunks.isEmpty()) {
      chunks.removeFirst().release();
    }
  }
}
