package dev.rangefence.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Versioned;
import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.net.Loops;
import dev.rangefence.net.internal.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FarewellTest {
  private static final String PADDING = "x".repeat(8000);

  @Test
  @Timeout(30)
  void aClientThatIsStillSendingWhenTheGatewayStopsGetsEveryReply() throws Exception {
    CompletableFuture<Channel> accepted = new CompletableFuture<>();
    LoopContext shard = new Rig().shard;
    try (Loops loops = new Loops("test", 1);
        Socket client = new Socket()) {
      Channel listener =
          Sockets.listen(
              Address.loopback(0),
              false,
              loops,
              channel -> {
                RedisSession.attach(channel, shard, 1);
                accepted.complete(channel);
              });
      // So small that the write's reply has to wait in the gateway's kernel.
      client.setReceiveBufferSize(1024);
      client.connect(listener.localAddress());
      String pipeline = Rig.encode("ECHO", PADDING) + Rig.encode("SET", "k", "v");
      client.getOutputStream().write(pipeline.getBytes(US_ASCII));
      assertThat(client.getInputStream().read()).isEqualTo('$');

      Channel channel = accepted.join();
      channel.pipeline().fireUserEventTriggered(RedisSession.Event.DRAIN);
      while (channel.isWritable()) {
        Thread.sleep(1);
      }
      client.getOutputStream().write(Rig.encode("SET", "late", "v").getBytes(US_ASCII));

      assertThat(new String(client.getInputStream().readAllBytes(), US_ASCII))
          .isEqualTo("8000\r\n" + PADDING + "\r\n+OK\r\n");
    }
  }

  @Test
  @Timeout(30)
  void aClientThatClosesItsSendingSideAfterALongPipelineGetsEveryReply() throws Exception {
    Rig rig = new Rig();
    rig.client.holding = true;
    rig.client.table.put(
        Key.of("k"), new Versioned(Bytes.utf8("x".repeat(8 << 20)), new Version(1)));
    CompletableFuture<Channel> accepted = new CompletableFuture<>();
    CompletableFuture<Void> inputEnded = new CompletableFuture<>();
    try (Loops loops = new Loops("test", 1);
        Socket client = new Socket()) {
      Channel listener =
          Sockets.listen(
              Address.loopback(0),
              false,
              loops,
              channel -> {
                channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
                channel
                    .pipeline()
                    .addLast(
                        onInputEnd(() -> {
                          rig.client.holding = false;
                          rig.client.held.getFirst().finish().run();
                          channel.eventLoop().execute(() -> inputEnded.complete(null));
                        }));
                RedisSession.attach(channel, rig.shard, 1);
                accepted.complete(channel);
              });
      client.setReceiveBufferSize(1024);
      client.connect(listener.localAddress());
      // The gateway has stopped reading when the input ends, and the last reply waits for room.
      String pipeline = "SET a v\r\n".repeat(4500) + "GET k\r\n";
      client.getOutputStream().write(pipeline.getBytes(US_ASCII));
      while (accepted.join().config().isAutoRead()) {
        Thread.sleep(1);
      }
      client.shutdownOutput();
      inputEnded.join();

      assertThat(client.getInputStream().readAllBytes().length)
          .isEqualTo(4500 * 5 + 12 + (8 << 20));
    }
  }

  private static ChannelHandler onInputEnd(Runnable afterwards) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void userEventTriggered(ChannelHandlerContext context, Object event) {
        context.fireUserEventTriggered(event);
        if (event instanceof ChannelInputShutdownEvent) {
          context.executor().execute(afterwards);
        }
      }
    };
  }
}
