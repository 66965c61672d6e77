package dev.rangefence.faults;

import dev.rangefence.core.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/** One relayed connection: two pipes, which live until both have delivered their end. */
final class Connection {
  private static final int CONNECT_MILLIS = 5_000;
  private static final int READ_BYTES = 64 << 10;

  private final SocketChannel near;
  private final SocketChannel far = new NioSocketChannel();
  private final Pipe forth;
  private final Pipe back;

  /** Call it on the event loop of {@code accepted}. */
  Connection(Party caller, SocketChannel accepted, Party node, AtomicLong queuedInAllBytes) {
    near = accepted;
    fixReadSize(far);
    near.eventLoop().register(far);
    forth = new Pipe(caller, near, node, far, queuedInAllBytes);
    back = new Pipe(node, far, caller, near, queuedInAllBytes);
  }

  /**
   * Call it before the first read. Netty's usual buffer shrinks on a quiet link, and would split a
   * message and its marker.
   */
  static void fixReadSize(SocketChannel socket) {
    socket.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(READ_BYTES));
  }

  List<Pipe> pipes() {
    return List.of(forth, back);
  }

  /** Completes once both sides have finished, and the sockets are closed. */
  CompletableFuture<Void> relay(Address target, BiConsumer<Pipe, byte[]> inspector) {
    feed(forth, near, inspector);
    feed(back, far, inspector);
    far.connect(new InetSocketAddress(target.host(), target.port()))
        .addListener(connected -> {
          if (!connected.isSuccess()) {
            // The caller learns of it through the pipe, and so not across a cut.
            far.close();
          }
          pipes().forEach(Pipe::onSinkReady);
        });
    return forth.finished.runAfterBothAsync(back.finished, this::close, near.eventLoop());
  }

  private static void feed(Pipe pipe, SocketChannel source, BiConsumer<Pipe, byte[]> inspector) {
    source
        .config()
        .setTcpNoDelay(true)
        .setAllowHalfClosure(true)
        .setAutoClose(false)
        .setConnectTimeoutMillis(CONNECT_MILLIS);
    Runnable end = () -> pipe.accept(new byte[0]);
    source.closeFuture().addListener(_ -> end.run());
    source
        .pipeline()
        .addLast(
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf chunk) {
                byte[] bytes = ByteBufUtil.getBytes(chunk);
                inspector.accept(pipe, bytes);
                pipe.accept(bytes);
              }

              @Override
              public void userEventTriggered(ChannelHandlerContext context, Object event) {
                if (event instanceof ChannelInputShutdownEvent) {
                  end.run();
                }
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
                end.run();
              }
            });
  }

  void close() {
    near.close();
    far.close();
  }
}
