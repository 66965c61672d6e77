package dev.rangefence.acceptance.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import dev.rangefence.net.internal.Preamble;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Condition;
import dev.rangefence.protocol.Fingerprint;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.ServerTime;
import dev.rangefence.protocol.Transaction;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** A cache server's port, as docs/internals/transport.md describes it. */
record CacheWire(Address address) implements Wire {
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;
  private static final long CONTROL_CALL = Long.MIN_VALUE + 1; // Names release 0.4.
  private static final ServerTime DISTANT = new ServerTime(Long.MAX_VALUE / 2, Long.MAX_VALUE);
  private static final int HELLO = 1;
  private static final int WELCOME = 2;

  @Override
  public byte[] handshake() {
    ByteBuf hello = Unpooled.buffer().writeByte(HELLO);
    Codec.of(Identity.class).write(Identity.client("fuzzer"), hello);
    hello.writeBoolean(false).writeBoolean(true); // No cluster id yet: it takes the node's.
    Codec.of(String.class).write(CacheMessage.PROTOCOL.name(), hello);
    hello.writeInt(CacheMessage.PROTOCOL.version()).writeBoolean(false);
    ByteBuf out =
        new Preamble("fuzzer", Role.CLIENT, Preamble.Encryption.NONE).writeTo(Unpooled.buffer());
    out.writeInt(hello.readableBytes()).writeLong(CONTROL_CALL).writeBytes(hello);
    return ByteBufUtil.getBytes(out);
  }

  @Override
  public void awaitWelcome(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    int length = in.readInt();
    assertThat(in.readLong()).isEqualTo(CONTROL_CALL);
    assertThat(in.readNBytes(length)).as("a welcome").startsWith(WELCOME);
  }

  @Override
  public List<byte[]> requests() {
    Key key = Key.of("fuzz:{tag}:a");
    Prefix prefix = Prefix.of("fuzz:{tag}:");
    Key other = Key.of("fuzz:{tag}:b");
    Transaction batch =
        new Transaction(
            List.of(
                new Transaction.KeyCheck(key, Condition.IF_ABSENT),
                new Transaction.KeyCheck(other, Condition.IF_PRESENT)),
            List.of(new Transaction.PrefixCheck(prefix, Fingerprint.EMPTY)),
            List.of(new Change(key, Bytes.EMPTY), new Change(other, null)),
            true);
    return Stream.<CacheMessage>of(
            new Request.Read(
                1,
                false,
                new AskBatch(3).add(key, 0, false).add(other, 0, true).add(key, 7, false)),
            new Request.Read(0, true, new AskBatch(1).add(other, 0, true)),
            new Request.Pause(1, 0, new long[] {key.position()}),
            new Request.RelayPause(new Request.Pause(1, 0, new long[] {key.position()})),
            new Request.Resume(1),
            new Request.Reserve(2 << 20),
            new Request.Write(1, Transaction.of(key, Bytes.utf8("value")), DISTANT, false),
            new Request.Write(1, Transaction.of(key, null), DISTANT, false),
            new Request.Write(1, batch, DISTANT, false),
            new Request.ReadWithPages(
                7,
                true,
                List.of(new Request.PageAsk(0, key, 10)),
                new Request.Read(1, false, new AskBatch(1).add(prefix.asKey(), 0, true))),
            new Request.Ping(),
            new Request.Recalled(1),
            new Request.Scan(new Interval(Long.MIN_VALUE, Long.MAX_VALUE), key),
            new Request.Stats(),
            new Request.AwaitMap(0),
            new Reply.Pong(1, 0, DISTANT, 0))
        .map(CacheMessage.PROTOCOL.codec()::encode)
        .toList();
  }

  @Override
  public byte[] frame(byte[] request) {
    return ByteBuffer.allocate(HEADER_BYTES + request.length)
        .put(claim(request.length))
        .put(request)
        .array();
  }

  @Override
  public byte[] claim(long bytes) {
    return ByteBuffer.allocate(HEADER_BYTES).putInt((int) bytes).putLong(1).array();
  }
}
