package dev.rangefence.net.internal;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A socket that Netty reads and writes, where there is no {@link NativeSocket}. It costs a copy
 * each way, and only Netty's thread may use it.
 */
final class ChannelSocket extends ChannelInboundHandlerAdapter implements Socket {
  /** Netty holds about one piece. The rest of a backlog stays where it is counted. */
  private static final WriteBufferWaterMark ONE_PIECE = new WriteBufferWaterMark(8 << 10, 64 << 10);

  private final Channel channel;
  private final LowWater lowWater;
  private final Queue<ByteBuf> unread = new ArrayDeque<>();
  private @Nullable Listener listener;
  private boolean torn;

  ChannelSocket(Channel channel) {
    this.channel = channel;
    this.lowWater = new LowWater(channel);
  }

  @Override
  public void start(Listener listener) {
    this.listener = listener;
    channel.pipeline().addLast(this);
    channel.config().setWriteBufferWaterMark(ONE_PIECE);
  }

  @Override
  public boolean read(ByteBuf into) {
    while (into.isWritable() && !unread.isEmpty()) {
      ByteBuf oldest = unread.element();
      into.writeBytes(oldest, Math.min(oldest.readableBytes(), into.writableBytes()));
      if (!oldest.isReadable()) {
        unread.remove().release();
      }
    }
    channel.config().setAutoRead(unread.isEmpty());
    return true;
  }

  @Override
  public void write(ByteBuf from) {
    while (from.isReadable() && channel.isWritable() && !torn) {
      int count = Math.min(from.readableBytes(), Buffers.PIECE_BYTES);
      ByteBuf copy = channel.alloc().directBuffer(count).writeBytes(from, count);
      channel.writeAndFlush(copy, channel.voidPromise());
    }
  }

  @Override
  public void await(int bytes) {
    lowWater.await(unread.isEmpty() ? bytes : 0);
  }

  /** It never throws: Netty would take that for a failed read, and release the buffer again. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (torn) {
        ((ByteBuf) message).release();
        channel.close();
      } else {
        unread.add((ByteBuf) message);
        offerUnread(false);
        channel.config().setAutoRead(unread.isEmpty());
      }
    } catch (Throwable thrown) {
      exceptionCaught(context, thrown);
    }
  }

  /** Goes on for as long as the listener takes any. */
  private void offerUnread(boolean hungUp) {
    for (long before = -1; !unread.isEmpty() && before != progress(); ) {
      before = progress();
      requireNonNull(listener).onReadable(hungUp);
    }
  }

  private long progress() {
    return ((long) unread.size() << Integer.SIZE) + unread.element().readableBytes();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      requireNonNull(listener).onWritable();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    offerUnread(true);
    requireNonNull(listener).onClosing();
    while (!unread.isEmpty()) {
      unread.remove().release();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
    torn = true;
    try {
      channel.close();
    } catch (Throwable again) {
      NettyLoop.report(again);
    }
    NettyLoop.reportIfFullHeap(thrown);
  }
}
