package dev.rangefence.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.time.Loop;
import dev.rangefence.net.internal.NettyLoop;
import dev.rangefence.net.internal.Sockets;
import io.netty.channel.Channel;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;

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
}
