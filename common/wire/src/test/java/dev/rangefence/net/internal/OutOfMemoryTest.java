package dev.rangefence.net.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A link that has lost a message for want of memory ends, so that no later one follows the gap. */
class OutOfMemoryTest {
  private static final Codec<String> UNAFFORDABLE =
      Codec.of(
          (text, out) -> {
            throw new OutOfMemoryError("direct memory");
          },
          in -> "");

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final NettyLink<String> link =
      new NettyLink<>(
          channel,
          new Protocol<>(
              "test", 1, UNAFFORDABLE, Set.of(Role.CLIENT), Set.of(), Protocol.Audience.ANYONE, 99),
          new NettyLoop(channel.eventLoop()),
          new Affiliation(),
          false);
  private int writes;

  @Test
  void whileAMessageIsEncoded() {
    channel.pipeline().addLast(link);

    assertThatThrownBy(() -> link.send("a recall")).isInstanceOf(OutOfMemoryError.class);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void whileABatchIsWrittenAndAgainForTheGoodbye() {
    channel.pipeline().addLast(new FailingWrites(), link);

    channel.writeAndFlush(Unpooled.EMPTY_BUFFER, channel.voidPromise());
    assertThat(writes).isEqualTo(2);
    assertThat(channel.isOpen()).isFalse();
  }

  private final class FailingWrites extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      writes++;
      ReferenceCountUtil.release(message);
      throw new OutOfMemoryError("direct memory");
    }
  }
}
