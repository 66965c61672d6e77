package dev.rangefence.net.internal;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/**
 * Loops that outlive an {@link Error} in Netty's own code, such as a full heap, which would end
 * their threads for good. Only Netty 4.2 allows this.
 */
final class LastingLoops extends MultiThreadIoEventLoopGroup {
  private LastingLoops(int count, ThreadFactory threads, IoHandlerFactory io) {
    super(count, threads, io);
  }

  static EventLoopGroup of(int count, ThreadFactory threads, boolean epoll) {
    return new LastingLoops(
        count, threads, epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  @Override
  protected IoEventLoop newChild(Executor executor, IoHandlerFactory io, Object... unused) {
    return new SingleThreadIoEventLoop(this, executor, io) {
      @Override
      protected void run() {
        while (true) {
          try {
            super.run();
            return;
          } catch (OutOfMemoryError full) {
            NettyLoop.report(full);
          }
        }
      }
    };
  }
}
