package dev.rangefence.net.internal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Loops;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HandOverTest {
  @AutoClose private final Loops loops = new Loops("test", 1);
  private final Loop loop = loops.next();
  private final Channel channel = Sockets.newChannel();
  private final CompletableFuture<Closure> ended = new CompletableFuture<>();
  private final Handshake handshake =
      new Handshake(channel) {
        @Override
        void onControl(Control message) {
          handOver(new SocketLink<>(channel, Echoes.ECHO, loop, new Affiliation(), null), () -> {});
        }

        @Override
        void onEnd(Closure why) {
          ended.complete(why);
        }
      };

  /** Netty frees the session at once, although the socket is still open. */
  @Test
  void aPeerThatClosesItsSessionRightBehindItsFrameHasSimplyLeft() throws Exception {
    Sessions session = Sessions.between(Sessions.Kind.JDK_ENGINE, Sessions.Kind.NATIVE);
    byte[] welcome = Control.CODEC.encode(new Control.Welcome(Echoes.NODE, null));
    ByteBuffer frame =
        ByteBuffer.allocate(1 << 10)
            .putInt(welcome.length)
            .putLong(Control.callFor(ClusterVersion.CURRENT));
    ByteBuffer records = ByteBuffer.allocate(1 << 16);
    session.dialing().wrap(frame.put(welcome).flip(), records);
    session.dialing().closeOutbound();
    session.dialing().wrap(frame, records);

    try (ServerSocket peer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      channel.pipeline().addLast(handshake);
      NettyLoop.unwrap(loop).register(channel).sync();
      channel.connect(peer.getLocalSocketAddress()).sync();
      loop.execute(() ->
          channel
              .pipeline()
              .addFirst(new SslHandler(session.accepting()))
              .fireChannelRead(Unpooled.wrappedBuffer(records.flip())));

      assertThat(ended).succeedsWithin(Echoes.PATIENCE).isEqualTo(Ending.BY_PEER);
    }
  }
}
