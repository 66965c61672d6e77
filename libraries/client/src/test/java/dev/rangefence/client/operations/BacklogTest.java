package dev.rangefence.client.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.time.Loop;
import dev.rangefence.net.internal.NettyLoop;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** On a real loop, a reply arrives just as the first of many operations starts. */
class BacklogTest {
  private static final int OPERATIONS = 4000;
  private static final int TWO_TURNS = 512;

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Loop loop = new NettyLoop(group.next());
  private final OpenOperations open = new OpenOperations(loop, new Ticker(loop, () -> false), 0);
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final CompletableFuture<Integer> startsBeforeReply = new CompletableFuture<>();
  private final CompletableFuture<Void> allStarted = new CompletableFuture<>();
  private final Channel client =
      new Bootstrap()
          .group(group)
          .channel(NioSocketChannel.class)
          .handler(
              new SimpleChannelInboundHandler<Object>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, Object reply) {
                  startsBeforeReply.complete(starts);
                }
              })
          .connect(listener.getLocalSocketAddress())
          .syncUninterruptibly()
          .channel();
  private final Socket server = listener.accept();
  private int starts;

  BacklogTest() throws IOException {}

  @AfterEach
  void end() throws IOException {
    open.close();
    CompletableFuture.runAsync(() -> open.failAll(Failure.CLOSED), loop).join();
    client.close().syncUninterruptibly();
    server.close();
    listener.close();
    group.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void theReplyDoesNotWaitForABacklog() {
    CompletableFuture<Void> allWaiting = new CompletableFuture<>();
    loop.execute(allWaiting::join);
    for (int i = 0; i < OPERATIONS; i++) {
      submit(() -> {});
    }
    allWaiting.complete(null);

    assertThat(startsBeforeReply.join()).isLessThanOrEqualTo(TWO_TURNS);
    allStarted.join();
  }

  /** Each drain empties the inbox, but the next call comes before the loop has run out of tasks. */
  @Test
  void theReplyDoesNotWaitForCallsThatKeepComing() {
    submitOneAfterAnother();

    assertThat(startsBeforeReply.join()).isLessThanOrEqualTo(TWO_TURNS);
    allStarted.join();
  }

  private void submitOneAfterAnother() {
    submit(() -> {
      if (starts < OPERATIONS) {
        loop.execute(() -> CompletableFuture.runAsync(this::submitOneAfterAnother).join());
      }
    });
  }

  private void submit(Runnable afterStart) {
    open.submit(
        new Operation<Void>(loop.clock().nanos() + TimeUnit.DAYS.toNanos(1), 1) {
          @Override
          public void start() {
            if (++starts == 1) {
              reply();
            } else if (starts == OPERATIONS) {
              allStarted.complete(null);
            }
            afterStart.run();
          }
        });
  }

  private void reply() {
    try {
      server.getOutputStream().write(1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
