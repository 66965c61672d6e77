package dev.rangefence.net.internal;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A socket that any thread reads and writes with one system call, past Netty's pipeline. The loop's
 * epoll reports its edges. It needs Linux and Netty 4.2.
 *
 * <p>The channel has left its loop, so Netty does nothing with it unasked. Closing it is still the
 * only way to close the socket, and tells the listener first.
 */
final class NativeSocket implements Socket.Gathering {
  private final Channel channel;
  private final io.netty.channel.unix.Socket socket;
  private final LowWater lowWater;

  private NativeSocket(Channel channel) {
    this.channel = channel;
    this.socket = (io.netty.channel.unix.Socket) ((UnixChannel) channel).fd();
    this.lowWater = new LowWater(channel);
  }

  static Socket of(Channel deregistered) {
    return new NativeSocket(deregistered);
  }

  @Override
  public void start(Listener listener) {
    new Events(listener).register();
  }

  @Override
  public boolean read(ByteBuf into) throws IOException {
    int count = socket.recvAddress(Sockets.address(into), into.writerIndex(), into.capacity());
    into.writerIndex(into.writerIndex() + Math.max(0, count));
    return count >= 0;
  }

  /** The kernel promises an edge only once it has refused a write. */
  @Override
  public void write(ByteBuf from) throws IOException {
    for (int count = 1; count > 0 && from.isReadable(); ) {
      count = socket.sendAddress(Sockets.address(from), from.readerIndex(), from.writerIndex());
      from.skipBytes(count);
    }
  }

  @Override
  public long write(ByteBuffer[] direct) throws IOException {
    return socket.writev(direct, 0, direct.length, Integer.MAX_VALUE);
  }

  @Override
  public void await(int bytes) {
    lowWater.await(bytes);
  }

  private final class Events extends ChannelOutboundHandlerAdapter implements EpollIoHandle {
    private final Listener listener;
    private @Nullable IoRegistration registration;

    Events(Listener listener) {
      this.listener = listener;
    }

    void register() {
      channel.pipeline().addFirst(this);
      IoEventLoop loop = (IoEventLoop) channel.eventLoop();
      registration = loop.register(this).syncUninterruptibly().getNow();
      registration.submit(
          EpollIoOps.EPOLLIN
              .with(EpollIoOps.EPOLLOUT)
              .with(EpollIoOps.EPOLLRDHUP)
              .with(EpollIoOps.EPOLLET));
    }

    @Override
    public FileDescriptor fd() {
      return socket;
    }

    @Override
    public void handle(IoRegistration unused, IoEvent event) {
      EpollIoOps ready = ((EpollIoEvent) event).ops();
      boolean hungUp = ready.contains(EpollIoOps.EPOLLRDHUP) || ready.contains(EpollIoOps.EPOLLERR);
      if (ready.contains(EpollIoOps.EPOLLOUT)) {
        listener.onWritable();
      }
      if (hungUp || ready.contains(EpollIoOps.EPOLLIN)) {
        listener.onReadable(hungUp);
      }
    }

    /** The loop is shutting down. */
    @Override
    public void close() {
      channel.close();
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
      listener.onClosing();
      if (registration != null) {
        registration.cancel();
      }
      context.close(promise);
    }
  }
}
