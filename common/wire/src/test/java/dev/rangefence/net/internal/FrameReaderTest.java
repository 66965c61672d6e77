package dev.rangefence.net.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.internal.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;

class FrameReaderTest implements FrameReader.Sink {
  private static final int BUDGET_BYTES = 100_000;
  private static final Bytes DROPPED = Bytes.utf8("dropped");

  private FrameBudget budget = new FrameBudget.Pool(BUDGET_BYTES);
  private final UnpooledByteBufAllocator memory = new UnpooledByteBufAllocator(true);
  private final FrameReader reader = new FrameReader(this);
  private final List<Bytes> frames = new ArrayList<>();

  @Override
  public int maxFrameBytes() {
    return Limits.MAX_FRAME_BYTES;
  }

  @Override
  public void onFrame(long call, ByteBuf body) {
    assertThat(call).isEqualTo(frames.size());
    frames.add(Bytes.wrap(ByteBufUtil.getBytes(body)));
  }

  @Override
  public FrameBudget budget() {
    return budget;
  }

  @Override
  public void onDropped(long call) {
    assertThat(call).isEqualTo(frames.size());
    frames.add(DROPPED);
  }

  @Property(tries = 50)
  void aFrameThatDoesNotFitIsDroppedAndThoseAroundItArrive(@ForAll Random random) {
    frames.clear();
    ByteBuf stream = memory.heapBuffer();
    int[] lengths = {10, 2 * BUDGET_BYTES, 10, BUDGET_BYTES / 2, 3 * BUDGET_BYTES, 10};
    for (int i = 0; i < lengths.length; i++) {
      stream.writeInt(lengths[i]).writeLong(i).writeZero(lengths[i]);
    }

    while (stream.isReadable()) {
      int most = Math.min(stream.readableBytes(), 1 << random.nextInt(17));
      reader.read(stream.readSlice(1 + random.nextInt(most)));
    }

    int dropped = DROPPED.length();
    assertThat(frames)
        .extracting(Bytes::length)
        .containsExactly(10, dropped, 10, BUDGET_BYTES / 2, dropped, 10);
    assertThat(memory.metric().usedDirectMemory()).isZero();
    assertThat(budget.tryTake(BUDGET_BYTES)).isTrue();
    budget.release(BUDGET_BYTES);
  }

  @Example
  void aBelievedPeersFramesAreFinishedInTheirOwnBuffers() {
    budget = FrameBudget.UNLIMITED;
    Random random = new Random(1);
    List<Bytes> bodies = new ArrayList<>();
    ByteBuf stream = memory.heapBuffer();
    for (int i = 0; i < 200; i++) {
      byte[] body = new byte[random.nextInt(1 << i % 19)];
      random.nextBytes(body);
      bodies.add(Bytes.wrap(body));
      stream.writeInt(body.length).writeLong(i).writeBytes(body);
    }
    int loans = 0;
    while (stream.isReadable()) {
      ByteBuf lent = reader.lendUnfinished();
      loans += lent == null ? 0 : 1;
      ByteBuf into = lent == null ? memory.directBuffer(1 << 16) : lent;
      int most = Math.min(stream.readableBytes(), into.writableBytes());
      reader.read(into.writeBytes(stream, Math.min(most, 1 + random.nextInt(1 << 17))));
      into.release();
    }
    assertThat(frames).isEqualTo(bodies);
    assertThat(loans).isPositive();
    assertThat(memory.metric().usedDirectMemory()).isZero();
  }

  @Property
  void framesComeOutTheSameWhereverTheStreamIsCut(
      @ForAll @Size(max = 12) List<byte[]> bodies, @ForAll Random random) {
    frames.clear();
    ByteBuf stream = memory.heapBuffer();
    for (int i = 0; i < bodies.size(); i++) {
      stream.writeInt(bodies.get(i).length).writeLong(i).writeBytes(bodies.get(i));
    }
    while (stream.isReadable()) {
      int most = Math.min(stream.readableBytes(), 1 << random.nextInt(10));
      reader.read(stream.readSlice(1 + random.nextInt(most)));
    }
    assertThat(frames).isEqualTo(bodies.stream().map(Bytes::wrap).toList());
    assertThat(memory.metric().usedDirectMemory()).isZero();
  }

  @Example
  void aHeaderAloneCannotClaimMuchMemory() {
    reader.read(memory.heapBuffer().writeInt(Limits.MAX_FRAME_BYTES).writeLong(0));
    assertThat(memory.metric().usedDirectMemory()).isBetween(1L, 300_000L);
    reader.release();
    assertThat(memory.metric().usedDirectMemory()).isZero();
  }

  @Example
  void aFramePastTheLimitIsRefusedOnItsHeader() {
    for (int length : new int[] {Limits.MAX_FRAME_BYTES + 1, -1}) {
      assertThatThrownBy(() -> reader.read(memory.heapBuffer().writeInt(length).writeLong(0)))
          .isInstanceOf(MalformedException.class);
    }
  }
}
