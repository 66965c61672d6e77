package dev.rangefence.net.internal;

import dev.rangefence.core.link.Splices;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The bytes that a socket had no room for, or that must wait for their link's next turn. They are
 * packed tightly, so that their count is their cost.
 */
final class Unsent {
  private static final int MIN_CHUNK_BYTES = 4 << 10;

  private final Deque<ByteBuf> chunks = new ArrayDeque<>(0);
  private long keptBytes;
  private long leftBytes;
  private int allowedBytes;

  /** Begins a turn, in which the socket gets at most so many bytes. */
  void allow(int bytes) {
    allowedBytes = bytes;
  }

  /** Whether bytes wait that the socket has not refused, so that no event will call for them. */
  boolean needsAnotherTurn() {
    return allowedBytes == 0 && bytes() > 0;
  }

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
    boolean whole = bytes() == 0 && batch.readableBytes() + splices.bytes() <= allowedBytes;
    long taken = whole ? socket.write(pieces) : 0;
    allowedBytes -= (int) taken;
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
      write(bytes, socket);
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
      write(oldest, socket);
      leftBytes += before - oldest.readableBytes();
      if (oldest.isReadable()) {
        return;
      }
      chunks.removeFirst().release();
    }
  }

  private void write(ByteBuf from, Socket socket) throws IOException {
    int start = from.readerIndex();
    int end = from.writerIndex();
    socket.write(from.writerIndex(start + Math.min(allowedBytes, end - start)));
    allowedBytes -= from.writerIndex(end).readerIndex() - start;
  }

  void release() {
    leftBytes = keptBytes;
    while (!chunks.isEmpty()) {
      chunks.removeFirst().release();
    }
  }
}
