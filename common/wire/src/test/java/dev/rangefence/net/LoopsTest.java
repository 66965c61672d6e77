package dev.rangefence.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.time.Loop;
import dev.rangefence.net.internal.NettyLoop;
import dev.rangefence.net.internal.OlderLoops;
import dev.rangefence.net.internal.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.nio.channels.spi.SelectorProvider;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

class LoopsTest {
  private final Queue<Error> striking = new ConcurrentLinkedQueue<>();
  private final BlockingQueue<Throwable> reported = new LinkedBlockingQueue<>();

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

  @Test
  void aLoopOfTheOlderKindOutlivesAFullHeap() throws InterruptedException {
    EventLoopGroup group = olderLoop();
    try {
      for (int time = 0; time < 3; time++) {
        Error full = new OutOfMemoryError("Java heap space");
        group.execute(() -> striking.add(full));

        assertThat(reported.poll(30, TimeUnit.SECONDS)).isSameAs(full);
        assertThat(group.schedule(() -> true, 1, TimeUnit.MILLISECONDS).await(30, TimeUnit.SECONDS))
            .isTrue();
      }
      assertThat(group.isShuttingDown()).isFalse();
    } finally {
      assertThat(group.shutdownGracefully(0, 0, TimeUnit.SECONDS).await(30, TimeUnit.SECONDS))
          .isTrue();
    }
  }

  @Test
  void aLoopOfTheOlderKindOutlivesNoErrorButAFullHeap() throws InterruptedException {
    EventLoopGroup group = olderLoop();
    group.execute(() -> striking.add(new InternalError()));

    assertThat(group.awaitTermination(30, TimeUnit.SECONDS)).isTrue();
    assertThat(reported.remove()).hasCauseInstanceOf(InternalError.class);
  }

  /** Of the kind that {@link Sockets} makes on Netty 4.1. Errors strike inside Netty's own code. */
  @SuppressWarnings("deprecation")
  private EventLoopGroup olderLoop() {
    SelectStrategy failing =
        (select, hasTasks) -> {
          if (!striking.isEmpty()) {
            throw striking.remove();
          }
          return hasTasks ? select.get() : SelectStrategy.SELECT;
        };
    ThreadFactory threads =
        life -> {
          Thread thread = new Thread(life);
          thread.setUncaughtExceptionHandler((same, thrown) -> reported.add(thrown));
          return thread;
        };
    return OlderLoops.makeLasting(
        new NioEventLoopGroup(1, threads, SelectorProvider.provider(), () -> failing));
  }
}
