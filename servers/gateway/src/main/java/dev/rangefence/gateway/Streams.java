package dev.rangefence.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.stream.ChunkedInput;
import io.netty.handler.stream.ChunkedWriteHandler;
import org.jspecify.annotations.Nullable;

/**
 * Writes one connection's large values from the heap, a piece at a time while the socket has room.
 * Copying all of a reply at once could hold the thread, and its other connections, for seconds. It
 * needs a {@link ChunkedWriteHandler} in the pipeline.
 */
final class Streams {
  private final Channel channel;
  private long offeredBytes;

  Streams(Channel channel) {
    this.channel = channel;
  }

  /** Takes over {@code value}. What is written to the channel afterwards waits for it. */
  void write(ByteBuf value) {
    channel.write(new Pieces(value)).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  /** How much has been handed on towards the socket so far. */
  long offeredBytes() {
    return offeredBytes;
  }

  private final class Pieces implements ChunkedInput<ByteBuf> {
    private final ByteBuf value;

    Pieces(ByteBuf value) {
      this.value = value;
    }

    @Override
    public @Nullable ByteBuf readChunk(ByteBufAllocator buffers) {
      int length = Math.min(Resp.STREAMED_BYTES, value.readableBytes());
      offeredBytes += length;
      return length == 0 ? null : buffers.ioBuffer(length).writeBytes(value, length);
    }

    @Override
    @Deprecated
    @SuppressWarnings("InlineMeSuggester") // Netty's interface still demands it.
    public @Nullable ByteBuf readChunk(ChannelHandlerContext context) {
      return readChunk(context.alloc());
    }

    @Override
    public boolean isEndOfInput() {
      return !value.isReadable();
    }

    @Override
    public long length() {
      return value.writerIndex();
    }

    @Override
    public long progress() {
      return value.readerIndex();
    }

    @Override
    public void close() {
      if (value.refCnt() > 0) {
        value.release();
      }
    }
  }
}
