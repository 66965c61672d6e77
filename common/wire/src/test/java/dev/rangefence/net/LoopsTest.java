package dev.rangefence.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.time.Loop;
import dev.rangefence.net.internal.NettyLoop;
import dev.rangefence.net.internal.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.nio.channels.spi.SelectorProvider;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LoopsTest {
  /** Repeated, since the task and the shutdown race to wake the loop. */
  @RepeatedTest(100)
  void aTaskQueuedBeforeClosingStillFindsItsLinksOpen() throws InterruptedException {
    Channel channel = Sockets.newChannel();
    CompletableFuture<Boolean> wasOpen = new CompletableFuture<>();
    try (Loops loops = new Loops("closing", 1)) {
      Loop loop = loops.next();
      NettyLoop.unwrap(loop).register(channel).sync();
      Thread.sleep(2);
      loop.execute(() -> wasOpen.complete(channel.isOpen()));
    }

    assertThat(wasOpen).isCompletedWithValue(true);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void closedLoopsLeaveNothingBehindThoughNettysGlobalThreadIsGone() {
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    GlobalEventExecutor.INSTANCE.execute(over::join);
    try {
      Loops loops = Loops.oneWithSpares("orphaned");
      loops.close();

      assertThat(loops.group().terminationFuture().awaitUninterruptibly(30, TimeUnit.SECONDS))
          .as("its listeners have run, which free its buffers and threads")
          .isTrue();
    } finally {
      over.complete(true);
    }
  }

  /** Of the kind that {@link Sockets} makes on Netty 4.1. */
  @Test
  @ExpectedToFail(
      "on Netty 4.1, a full heap inside Netty's own loop ends that loop and its clients")
  @SuppressWarnings({"deprecation", "FutureReturnValueIgnored"})
  void aLoopOfTheOlderKindOutlivesAFullHeap() throws InterruptedException {
    CompletableFuture<Boolean> struck = new CompletableFuture<>();
    SelectStrategy failsOnce =
        (select, hasTasks) -> {
          if (struck.complete(true)) {
            throw new OutOfMemoryError("Java heap space");
          }
          return hasTasks ? select.get() : SelectStrategy.SELECT;
        };
    EventLoopGroup group =
        new NioEventLoopGroup(1, (Executor) null, SelectorProvider.provider(), () -> failsOnce);
    try {
      group.execute(() -> {});
      struck.join();

      assertThat(group.awaitTermination(5, TimeUnit.SECONDS)).as("it has ended").isFalse();
    } finally {
      group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }
}
