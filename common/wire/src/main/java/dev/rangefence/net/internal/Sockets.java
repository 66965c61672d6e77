package dev.rangefence.net.internal;

import dev.rangefence.core.Address;
import dev.rangefence.net.Loops;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollEventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.Buffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;

/** How every socket is made and set up: epoll on Linux, NIO elsewhere. */
public final class Sockets {
  static final int HIGH_WATER_BYTES = 2 << 20;

  private static final boolean EPOLL = Epoll.isAvailable();
  private static final boolean NETTY_4_2 =
      EventLoopGroup.class.getResource("IoEventLoop.class") != null;
  private static final int KEEPALIVE_IDLE_SECONDS = 60;

  private Sockets() {}

  /** Netty 4.2 deprecates these groups, but frameworks that hold Netty at 4.1 have no others. */
  @SuppressWarnings("deprecation")
  public static EventLoopGroup newLoops(int count, ThreadFactory threads) {
    if (NETTY_4_2) {
      return LastingLoops.of(count, threads, EPOLL);
    }
    // A conditional expression would name their common superclass, which 4.1 lacks.
    if (EPOLL) {
      return OlderLoops.makeLasting(new EpollEventLoopGroup(count, threads));
    }
    return OlderLoops.makeLasting(new NioEventLoopGroup(count, threads));
  }

  /** Whether links on this loop get a {@link NativeSocket}. */
  static boolean isNative(EventLoop loop) {
    return EPOLL && loop instanceof Crew.Driver;
  }

  /** Where a direct buffer's memory begins, until it next grows. Only where epoll is. */
  static long address(ByteBuf buffer) {
    if (buffer.hasMemoryAddress()) {
      return buffer.memoryAddress();
    }
    ByteBuffer view = buffer.internalNioBuffer(0, buffer.capacity());
    return Buffer.memoryAddress(view) + view.position();
  }

  /** The other end's IP address, for a log. It never looks a name up. */
  public static String remoteHost(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress remote
        ? remote.getHostString()
        : "an unknown address";
  }

  /** Returns a socket that is set up, but neither registered nor connected. */
  public static SocketChannel newChannel() {
    SocketChannel channel = EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    configure(channel);
    return channel;
  }

  /**
   * Listens on {@code address}, and hands each new socket to {@code accept} on one of the loops.
   *
   * @param secured whether those sockets will use TLS, without which only loopback is allowed
   * @throws IllegalArgumentException if the address is not allowed
   * @throws UncheckedIOException if the name does not resolve, or the port cannot be had
   */
  public static Channel listen(
      Address address, boolean secured, Loops loops, Consumer<SocketChannel> accept) {
    return listen(address, secured, loops.group(), accept);
  }

  /** The same, on Netty's own form of the loops. */
  public static Channel listen(
      Address address, boolean secured, EventLoopGroup loops, Consumer<SocketChannel> accept) {
    InetSocketAddress local = new InetSocketAddress(address.host(), address.port());
    if (local.isUnresolved()) {
      throw new UncheckedIOException(
          "cannot listen on " + address + ": unknown host",
          new UnknownHostException(address.host()));
    }
    if (!secured && !local.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "refusing to listen on " + address + " without certificates: it is not loopback");
    }
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    configure(channel);
                    accept.accept(channel);
                  }
                })
            .bind(local)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen on " + address + ": " + bound.cause().getMessage(),
          new IOException(bound.cause()));
    }
    return bound.channel();
  }

  private static void configure(SocketChannel channel) {
    channel
        .config()
        .setTcpNoDelay(true)
        .setKeepAlive(true)
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2 << 10, 16 << 10, 512 << 10))
        .setWriteBufferWaterMark(new WriteBufferWaterMark(HIGH_WATER_BYTES / 2, HIGH_WATER_BYTES));
    if (EPOLL) {
      channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
    }
  }
}
