package dev.rangefence.net.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.codec.Codec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import org.junit.jupiter.api.Test;

/** A link that has lost a message for want of memory ends, so that no later one follows the gap. */
class OutOfMemoryTest {
  private static final Codec<String> EMPTY = Codec.of((text, out) -> {}, in -> "");
  private static final Codec<String> UNAFFORDABLE =
      Codec.of(
          (text, out) -> {
            throw new OutOfMemoryError("direct memory");
          },
          in -> "");

  private int writes;
  private int failuresLeft;
  private int ends;

  @Test
  void whileAMessageIsEncoded() {
    HeldLink<String> held = new HeldLink<>(UNAFFORDABLE, new HeldSocket(), null, null);

    assertThatThrownBy(() -> held.link.send("a recall")).isInstanceOf(OutOfMemoryError.class);

    assertThat(held.channel.isOpen()).isFalse();
  }

  /** Not even a goodbye may follow, since the batch may have left in part. */
  @Test
  void whileABatchIsWritten() {
    HeldLink<String> held = new HeldLink<>(EMPTY, new FailingWrites(), null, null);

    held.link.send("a recall");
    held.loop.runPendingTasks();
    held.link.send("a later one");
    held.loop.runPendingTasks();

    assertThat(writes).isOne();
    assertThat(held.closures).hasSize(1);
    assertThat(held.channel.isOpen()).isFalse();
  }

  @Test
  void whileTheGoodbyeIsWritten() {
    HeldLink<String> held = new HeldLink<>(EMPTY, new FailingWrites(), null, null);

    held.receive(Unpooled.buffer().writeInt(-1).writeLong(1));

    assertThat(writes).isOne();
    assertThat(held.closures).hasSize(1);
    assertThat(held.channel.isOpen()).isFalse();
  }

  @Test
  void whileAFrameIsHandledAndAgainWhileThatIsDescribed() {
    HeldLink<String> held =
        new HeldLink<>(EMPTY, new FailingWrites(), null, null) {
          @Override
          public void onMessage(long call, String message) {
            if (call == 2) {
              throw indescribable();
            }
            super.onMessage(call, message);
          }
        };

    held.receive(frames(1, 2, 3));
    for (int later = 4; later < 9; later++) {
      held.receive(frames(later));
    }

    assertThat(held.calls).containsExactly(1L);
    assertThat(held.closures).hasSize(1);
    assertThat(held.channel.isOpen()).isFalse();
  }

  @Test
  void atEachStepOfEndingTheLink() {
    for (int failures = 0; failures < 4; failures++) {
      failuresLeft = failures;
      ends = 0;
      EmbeddedChannel channel = new EmbeddedChannel();
      Ending ending = new Ending(channel, goodbye -> {}, why -> endIfAffordable());

      for (int use = 0; use < 6; use++) {
        ending.fail(indescribable());
        assertThat(ending.ended()).isTrue();
        assertThat(channel.isOpen()).isFalse();
      }

      assertThat(ends).isOne();
    }
  }

  private void endIfAffordable() {
    if (failuresLeft-- > 0) {
      throw new OutOfMemoryError("planted");
    }
    ends++;
  }

  private static RuntimeException indescribable() {
    return new DecoderException() {
      @Override
      public synchronized Throwable getCause() {
        throw new OutOfMemoryError("planted");
      }
    };
  }

  static ByteBuf frames(long... calls) {
    ByteBuf frames = Unpooled.buffer();
    for (long call : calls) {
      frames.writeInt(0).writeLong(call);
    }
    return frames;
  }

  private final class FailingWrites extends HeldSocket {
    @Override
    public void write(ByteBuf from) {
      writes++;
      throw new OutOfMemoryError("direct memory");
    }
  }
}
