package dev.rangefence.net.internal;

import static dev.rangefence.net.internal.Echoes.CLIENT;
import static dev.rangefence.net.internal.Echoes.NODE;
import static dev.rangefence.net.internal.Echoes.PATIENCE;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A bare socket plays the release without compression. */
class CompressedLinksTest {
  private static final Protocol<Change> CHANGES =
      Protocol.of("changes", 1, Change.class, Role.CLIENT).servedBy(Role.STORAGE);
  private static final Change PLAIN = new Change(Key.of("key"), Bytes.utf8("read ".repeat(500)));
  private static final Change COMPRESSED =
      new Change(PLAIN.key(), Compression.compress(PLAIN.value()));
  private static final Control REFUSAL = new Control.Goodbye(Closure.TOO_OLD);

  @AutoClose private final Echoes echoes = new Echoes();
  private final Caller<Change> caller =
      new Caller<>(new NettyNetwork(CLIENT, Security.none()), CHANGES, echoes.loops.next());

  @Test
  void aValueStaysCompressedBothWaysBetweenEndsThatReadIt() {
    NettyServer server = echoes.bind(NODE, Security.none());
    server.answer(CHANGES, echoes.loops.next(), (peer, change) -> completedFuture(change));

    caller.call(server.address(), PLAIN, PATIENCE).join(); // Opens the link.
    Change back = caller.call(server.address(), COMPRESSED, PATIENCE).join();

    assertThat(back.value()).isEqualTo(PLAIN.value()).matches(Compression::isCompressed);
  }

  @Test
  void anOldDialerIsToldWhyItIsRefused() throws IOException {
    NettyServer server = echoes.bind(NODE, Security.none());
    server.answer(CHANGES, echoes.loops.next(), (peer, change) -> completedFuture(COMPRESSED));
    try (Socket socket = new Socket(server.address().host(), server.address().port())) {
      socket.getOutputStream().write(preamble());
      Control hello = new Control.Hello(CLIENT, null, false, CHANGES.name(), 1, null);
      send(socket, Control.CALL, Control.CODEC.encode(hello));

      assertThat(Control.CODEC.decode(receive(socket))).isEqualTo(REFUSAL);
    }
  }

  @Test
  void anOldServerGetsNoRequest() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Address address = Address.loopback(listener.getLocalPort());
      var call = caller.call(address, COMPRESSED, PATIENCE);
      try (Socket socket = listener.accept()) {
        socket.getInputStream().skipNBytes(preamble().length);
        assertThat(Control.CODEC.decode(receive(socket))).isInstanceOf(Control.Hello.class);

        send(socket, Control.CALL, Control.CODEC.encode(new Control.Welcome(NODE, null)));

        assertThat(socket.getInputStream().read()).isEqualTo(-1);
        assertThat(call)
            .failsWithin(PATIENCE)
            .withThrowableThat()
            .withMessageContaining(Closure.TOO_OLD.reason());
      }
    }
  }

  private static byte[] preamble() {
    return ByteBufUtil.getBytes(
        new Preamble(CLIENT.name(), Role.CLIENT, Preamble.Encryption.NONE)
            .writeTo(Unpooled.buffer()));
  }

  private static void send(Socket socket, long call, byte[] body) throws IOException {
    DataOutputStream out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(body.length);
    out.writeLong(call);
    out.write(body);
  }

  private static byte[] receive(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    int length = in.readInt();
    in.readLong();
    return in.readNBytes(length);
  }
}
