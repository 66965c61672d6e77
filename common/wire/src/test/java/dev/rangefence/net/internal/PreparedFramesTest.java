package dev.rangefence.net.internal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.link.Receiver;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class PreparedFramesTest implements Receiver.Preparing<String> {
  private static final Codec<String> CODEC = Codec.of(String.class);

  private final PreparedFrames<String> prepared = new PreparedFrames<>();
  private final ByteBuf stream = Unpooled.buffer();

  @Override
  public boolean wantsToPrepare() {
    return true;
  }

  @Override
  public void prepare(String message) {
    if ("too large".equals(message)) {
      throw new OutOfMemoryError();
    }
  }

  @Override
  public void onMessage(long call, String message) {}

  private void append(String... messages) {
    for (String message : messages) {
      FrameWriter.append(stream, 1, CODEC, message, Integer.MAX_VALUE);
    }
  }

  private String takeNext() {
    int end = stream.writerIndex();
    int frameEnd = stream.readInt() + stream.skipBytes(Long.BYTES).readerIndex();
    String message = prepared.take(stream.writerIndex(frameEnd));
    stream.setIndex(frameEnd, end);
    return message;
  }

  @Test
  void wholeFramesArePreparedAndTheStreamIsLeftAsItWas() {
    append("a", "b", "cut short");
    int bytes = stream.writerIndex(stream.writerIndex() - 1).readableBytes();

    prepared.prepare(stream, CODEC, this);

    assertThat(stream.readableBytes()).isEqualTo(bytes);
    assertThat(takeNext()).isEqualTo("a");
    assertThat(takeNext()).isEqualTo("b");
    assertThat(prepared.take(stream)).isNull();
  }

  @Test
  void aFullHeapLeavesTheRestToTheLoop() {
    append("a", "too large", "b");

    prepared.prepare(stream, CODEC, this);

    assertThat(takeNext()).isEqualTo("a");
    assertThat(takeNext()).isNull();
    assertThat(takeNext()).isNull();
  }

  @Test
  void aMalformedFrameLeavesTheRestToTheLoop() {
    append("a");
    stream.writeInt(1).writeLong(1).writeByte(100);
    append("b");

    prepared.prepare(stream, CODEC, this);

    assertThat(takeNext()).isEqualTo("a");
    assertThat(takeNext()).isNull();
    assertThat(takeNext()).isNull();
  }

  @Test
  void aMessageStandsInOnlyForItsOwnBytes() {
    append("a", "b");
    prepared.prepare(stream, CODEC, this);
    stream.skipBytes(stream.readableBytes() / 2);

    assertThat(takeNext()).isNull();
  }
}
