package dev.rangefence.net.internal;

import static dev.rangefence.net.internal.Echoes.CLIENT;
import static dev.rangefence.net.internal.Echoes.NODE;
import static dev.rangefence.net.internal.Echoes.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.link.Splices;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Frames whose long values the socket takes from memory that is overwritten right afterwards. */
class SplicesTest {
  private static final int LONG = Splices.MIN_BYTES;

  private final Random random = new Random(1);
  private final Splices splices = new Splices();
  private final ByteBuffer memory = ByteBuffer.allocateDirect(2 << 20);
  private final Codec<List<ByteBuffer>> codec = Codec.of(this::write, SplicesTest::read);
  private int spliced;

  @Test
  void theStreamIsWholeWhereverTheSocketRunsOutOfRoom() {
    List<ByteBuffer> first = values(3);
    List<ByteBuffer> second = values(LONG, 5, LONG, LONG + 1);
    List<ByteBuffer> third = values(LONG, 7);
    HeldLink<List<ByteBuffer>> plain = new HeldLink<>(codec, new HeldSocket(), null, null);
    List.of(first, second, third).forEach(frame -> send(plain.link, frame));
    plain.loop.runPendingTasks();
    assertThat(spliced).isZero();

    ByteBuf whole = plain.socket.written;
    for (int room = 0; room <= whole.readableBytes(); room += room % LONG < 120 ? 1 : LONG - 120) {
      HeldLink<List<ByteBuffer>> held = new HeldLink<>(codec, new GatheringSocket(), null, null);
      held.socket.roomBytes = room;
      spliced = 0;
      List.of(first, second, third).forEach(frame -> send(held.link, frame));
      held.socket.roomBytes = Long.MAX_VALUE;
      held.socket.listener.onWritable();
      held.loop.runPendingTasks();

      assertThat(spliced).isEqualTo(4);
      assertThat(held.socket.written).as("with room for %d", room).isEqualTo(whole);
    }
  }

  @Test
  void aFrameThatIsTooLargeWithItsValuesLeavesNothingBehind() {
    HeldLink<List<ByteBuffer>> held = new HeldLink<>(codec, new GatheringSocket(), null, null);
    List<ByteBuffer> tooLarge = Stream.generate(memory::duplicate).limit(13).toList();
    List<ByteBuffer> next = values(LONG);

    assertThatThrownBy(() -> held.link.send(1, tooLarge, splices))
        .isInstanceOf(IllegalArgumentException.class);
    send(held.link, next);

    held.receive(held.socket.written);
    assertThat(held.messages).containsExactly(next);
  }

  @Test
  void aSocketThatFailsEndsTheLinkAndGetsNothingMore() {
    HeldSocket failing =
        new GatheringSocket() {
          @Override
          public long write(ByteBuffer[] direct) throws IOException {
            throw new IOException("reset");
          }
        };
    HeldLink<List<ByteBuffer>> held = new HeldLink<>(codec, failing, null, null);

    send(held.link, values(LONG));
    send(held.link, values(1));
    held.loop.runPendingTasks();

    assertThat(held.closures).hasSize(1);
    assertThat(failing.written.readableBytes()).isZero();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aRealPeerThatReadsLateGetsEveryValue() throws InterruptedException {
    Protocol<List<ByteBuffer>> protocol =
        new Protocol<>(
            "spliced",
            1,
            codec,
            Set.of(Role.CLIENT),
            Set.of(Role.STORAGE),
            Protocol.Audience.ANYONE,
            4 << 20);
    List<List<ByteBuffer>> frames =
        Stream.generate(() -> values(random.ints(20, 0, 60_000).toArray())).limit(40).toList();
    BlockingQueue<List<ByteBuffer>> arrived = new LinkedBlockingQueue<>();
    try (Echoes echoes = new Echoes()) {
      NettyServer server = echoes.bind(NODE, Security.none());
      // On one loop, so that nothing is read before all is sent.
      Loop loop = echoes.loops.next();
      server.serve(
          protocol,
          List.of(loop),
          link -> (call, ask) -> frames.forEach(frame -> send(link, frame)));
      CompletableFuture.runAsync(
              () ->
                  new NettyNetwork(CLIENT, Security.none())
                      .connect(server.address(), protocol, loop, (call, it) -> arrived.add(it))
                      .send(List.of()),
              loop)
          .join();

      for (List<ByteBuffer> frame : frames) {
        assertThat(arrived.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isEqualTo(frame);
      }
    }
    assertThat(spliced).isGreaterThan(frames.size());
  }

  private List<ByteBuffer> values(int... lengths) {
    List<ByteBuffer> values = new ArrayList<>();
    for (int length : lengths) {
      byte[] bytes = new byte[length];
      random.nextBytes(bytes);
      values.add(ByteBuffer.wrap(bytes));
    }
    return values;
  }

  private void send(Link<List<ByteBuffer>> link, List<ByteBuffer> values) {
    List<ByteBuffer> inMemory = new ArrayList<>();
    memory.clear();
    for (ByteBuffer value : values) {
      inMemory.add(memory.slice(memory.position(), value.remaining()));
      memory.put(value.duplicate());
    }
    link.send(1, inMemory, splices);
    memory.put(0, new byte[memory.position()]);
  }

  private void write(List<ByteBuffer> values, ByteBuf out) {
    out.writeInt(values.size());
    for (ByteBuffer value : values) {
      out.writeInt(value.remaining());
      if (splices.takes(value.remaining())) {
        splices.add(value, out);
        spliced++;
      } else {
        out.writeBytes(value.duplicate());
      }
    }
  }

  private static List<ByteBuffer> read(ByteBuf in) {
    List<ByteBuffer> values = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      byte[] bytes = new byte[in.readInt()];
      in.readBytes(bytes);
      values.add(ByteBuffer.wrap(bytes));
    }
    return values;
  }

  private static class GatheringSocket extends HeldSocket implements Socket.Gathering {
    @Override
    public long write(ByteBuffer[] direct) throws IOException {
      long before = written.writerIndex();
      for (ByteBuffer piece : direct) {
        write(Unpooled.wrappedBuffer(piece));
      }
      return written.writerIndex() - before;
    }
  }
}
