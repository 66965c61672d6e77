package dev.rangefence.net.internal;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.nio.NioIoOps;
import io.netty.channel.nio.NioSelectableChannelIoHandle;
import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;

/** The JDK's socket and selector, for comparison only: a paused link keeps its loop spinning. */
final class NioSocket implements Socket {
  private final Channel channel;
  private final SocketChannel socket;
  private IoRegistration registration;
  private boolean blocked;

  NioSocket(Channel channel) {
    this.channel = channel;
    this.socket = (SocketChannel) ((AbstractNioChannel) channel).unsafe().ch();
  }

  @Override
  public void start(Listener listener) {
    channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
      @Override
      public void close(ChannelHandlerContext context, ChannelPromise promise) {
        listener.onClosing();
        registration.cancel();
        context.close(promise);
      }
    });
    registration = ((IoEventLoop) channel.eventLoop()).register(new NioSelectableChannelIoHandle<>(socket) {
      @Override
      protected void handle(SocketChannel unused, SelectionKey key) {
        int ready = key.readyOps();
        if ((ready & SelectionKey.OP_WRITE) != 0) {
          listener.onWritable();
        }
        if ((ready & SelectionKey.OP_READ) != 0) {
          listener.onReadable(false);
        }
      }
    }).syncUninterruptibly().getNow();
    registration.submit(NioIoOps.READ);
  }

  @Override
  public boolean read(ByteBuf into) throws IOException {
    return into.writeBytes(socket, into.writableBytes()) >= 0;
  }

  @Override
  public void write(ByteBuf from) throws IOException {
    from.readBytes(socket, from.readableBytes());
    if (blocked != from.isReadable()) {
      blocked = !blocked;
      registration.submit(blocked ? NioIoOps.READ_AND_WRITE : NioIoOps.READ);
      channel.eventLoop().execute(() -> {});
    }
  }

  @Override
  public void await(int bytes) {}
}
