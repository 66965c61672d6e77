package dev.rangefence.net.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.net.internal.Sessions.Kind;
import io.netty.buffer.ByteBuf;
import io.netty.channel.epoll.Epoll;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two links, with each pair of ciphers or with none. A seed decides the messages' sizes, how much
 * each socket takes, where the stream is cut, when reading pauses and when the keys change.
 */
class FramingFuzzTest {
  private static final Codec<Bytes> BODIES = Codec.of(Bytes.class);
  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final int PAIRS_OF_CIPHERS = KINDS.size() * KINDS.size();

  private final List<End> ends = new ArrayList<>();
  private Random random;

  private final class End extends HeldLink<Bytes> {
    final List<Bytes> sent = new ArrayList<>();
    private final SSLEngine jdkEngine;

    End(Kind kind, SSLEngine engine) {
      super(BODIES, new HeldSocket(), kind == null ? null : kind.cipher(engine), null);
      jdkEngine = kind == Kind.JDK_ENGINE ? engine : null;
    }

    void send() {
      byte[] body = new byte[anySize()];
      random.nextBytes(body);
      sent.add(Bytes.wrap(body));
      link.send(sent.size(), Bytes.wrap(body));
    }

    void makeRoom(long bytes) {
      socket.roomBytes = bytes;
      socket.listener.onWritable();
      loop.runPendingTasks();
    }

    void passTo(End other, int bytes) {
      other.receive(socket.written.readSlice(Math.min(bytes, socket.written.readableBytes())));
    }

    void act(End other) throws Exception {
      switch (random.nextInt(10)) {
        case 0, 1 -> send();
        case 2, 3 -> makeRoom(anySize());
        case 4 -> link.pauseReads(random.nextInt(3) == 0);
        case 5 -> {
          if (jdkEngine != null && random.nextInt(8) == 0) {
            jdkEngine.beginHandshake(); // In TLS 1.3, this changes the keys.
            send();
            loop.runPendingTasks();
          }
        }
        default -> passTo(other, anySize());
      }
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("rangefence.fuzz.seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyMessageArrivesWholeAndInOrder(int seed) throws Exception {
    connect(seed, seed % (PAIRS_OF_CIPHERS + 1));

    actAtRandom();
    settle();

    for (int i = 0; i < 2; i++) {
      assertThat(ends.get(i).closures).isEmpty();
      assertThat(ends.get(i).messages).isNotEmpty().isEqualTo(ends.get(1 - i).sent);
      assertThat(ends.get(i).link.writable()).isTrue();
    }
    ends.forEach(end -> end.link.close());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aDamagedRecordEndsTheLinkAndNothingFollowsIt(int seed) throws Exception {
    connect(seed, seed % PAIRS_OF_CIPHERS);
    End sender = ends.get(0);
    End receiver = ends.get(1);
    actAtRandom();
    sender.send();
    sender.makeRoom(Long.MAX_VALUE);
    ByteBuf stream = sender.socket.written;
    int at = stream.readerIndex() + random.nextInt(stream.readableBytes());
    stream.setByte(at, stream.getByte(at) ^ (1 << random.nextInt(Byte.SIZE)));
    int sentBefore = sender.sent.size();

    sender.link.send(Bytes.wrap(new byte[1 << 16])); // A damaged length may call for more.
    settle();

    assertThat(receiver.closures).singleElement().asString().contains("TLS failed");
    assertThat(receiver.messages)
        .hasSizeLessThan(sentBefore)
        .isEqualTo(sender.sent.subList(0, receiver.messages.size()));
    sender.link.close();
  }

  private void connect(int seed, int pair) throws Exception {
    random = new Random(seed);
    if (pair == PAIRS_OF_CIPHERS) {
      ends.addAll(List.of(new End(null, null), new End(null, null)));
      return;
    }
    Kind dialer = KINDS.get(pair / KINDS.size());
    Kind server = KINDS.get(pair % KINDS.size());
    assumeTrue(Epoll.isAvailable() || (dialer != Kind.NATIVE && server != Kind.NATIVE));
    Sessions session = Sessions.between(dialer, server);
    ends.addAll(List.of(new End(dialer, session.dialing()), new End(server, session.accepting())));
  }

  private void actAtRandom() throws Exception {
    for (int step = 0; step < 300; step++) {
      int actor = random.nextInt(2);
      ends.get(actor).act(ends.get(1 - actor));
    }
  }

  private void settle() {
    for (int i = 0; i < 2; i++) {
      ends.get(1 - i).link.pauseReads(false);
      ends.get(i).makeRoom(Long.MAX_VALUE);
      ends.get(i).passTo(ends.get(1 - i), Integer.MAX_VALUE);
    }
  }

  private int anySize() {
    return random.nextInt(1 << random.nextInt(21));
  }
}
