package dev.rangefence.net.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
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

  @Test
  void whileAFrameIsHandledAndAgainAtEachStepOfEndingTheLink() {
    for (int failures = 0; failures < 4; failures++) {
      Starved handler = new Starved(new EmbeddedChannel(), failures);
      EmbeddedChannel starved = (EmbeddedChannel) handler.channel;
      starved.pipeline().addLast(new FailingWrites(), handler);

      handler.channelRead(starved.pipeline().lastContext(), frames(1, 2, 3));
      for (int later = 4; later < 9; later++) {
        handler.channelRead(starved.pipeline().lastContext(), frames(later));
      }

      assertThat(handler.delivered).containsExactly(1L);
      assertThat(handler.ends).isOne();
      assertThat(starved.isOpen()).isFalse();
    }
  }

  private static ByteBuf frames(long... calls) {
    ByteBuf frames = Unpooled.buffer();
    for (long call : calls) {
      frames.writeInt(0).writeLong(call);
    }
    return frames;
  }

  /** Has no memory for the second frame, for describing that failure, or for its first endings. */
  private static final class Starved extends FramedHandler {
    final List<Long> delivered = new ArrayList<>();
    int ends;
    private int failures;

    Starved(EmbeddedChannel channel, int failures) {
      super(channel);
      this.failures = failures;
    }

    @Override
    public int maxFrameBytes() {
      return 0;
    }

    @Override
    public void onFrame(long call, ByteBuf body) {
      if (call == 2) {
        throw new DecoderException() {
          @Override
          public synchronized Throwable getCause() {
            throw new OutOfMemoryError("planted");
          }
        };
      }
      delivered.add(call);
    }

    @Override
    void onEnd(Closure why) {
      if (failures-- > 0) {
        throw new OutOfMemoryError("planted");
      }
      ends++;
    }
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
