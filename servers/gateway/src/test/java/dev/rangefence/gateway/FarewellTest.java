package dev.rangefence.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.net.Loops;
import dev.rangefence.net.internal.Sockets;
import io.netty.channel.Channel;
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
}
