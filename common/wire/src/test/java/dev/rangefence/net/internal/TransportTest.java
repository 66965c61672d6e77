package dev.rangefence.net.internal;

import static dev.rangefence.net.internal.Echoes.CLIENT;
import static dev.rangefence.net.internal.Echoes.ECHO;
import static dev.rangefence.net.internal.Echoes.NODE;
import static dev.rangefence.net.internal.Echoes.PATIENCE;
import static dev.rangefence.net.internal.Echoes.ping;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.CallFailure;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.Echoes.Echo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TransportTest {
  @AutoClose private final Echoes echoes = new Echoes();

  private final Caller<Echo> client = echoes.caller(CLIENT, Security.none());

  @Test
  void messagesOfEverySizeArriveWholeUnderBackpressure() {
    Address server = echoes.start(NODE, Security.none());
    Random random = new Random(1);
    List<Bytes> bodies = new ArrayList<>();
    List<CompletableFuture<Echo>> replies = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      byte[] body = new byte[i % 1000 == 7 ? Limits.MAX_VALUE_BYTES : random.nextInt(1 << i % 18)];
      random.nextBytes(body);
      bodies.add(Bytes.wrap(body));
      replies.add(client.call(server, new Echo("", Bytes.wrap(body)), PATIENCE));
    }
    assertThat(replies.stream().map(reply -> reply.join().body()).toList()).isEqualTo(bodies);
  }

  @Test
  void aLargeReplyWithNothingBehindItWakesItsReader() throws InterruptedException {
    echoes.assertLargeRepliesArrive(echoes.start(NODE, Security.none()), CLIENT, Security.none());
  }

  @Test
  void aSlowReplyDoesNotDelayTheOneBehindIt() {
    NettyServer server = echoes.bind(NODE, Security.none());
    CompletableFuture<Echo> slow = new CompletableFuture<>();
    server.answer(
        ECHO,
        echoes.loops.next(),
        (peer, echo) -> echo.text().equals("slow") ? slow : completedFuture(echo));
    CompletableFuture<Echo> first =
        client.call(server.address(), new Echo("slow", Bytes.EMPTY), PATIENCE);
    ping(client, server.address()).join();
    assertThat(first).isNotDone();
    slow.complete(new Echo("at last", Bytes.EMPTY));
    assertThat(first.join().text()).isEqualTo("at last");
  }

  @Test
  void manyLinksMoveToTheirLoopAndWork() {
    Address server = echoes.start(NODE, Security.none());
    List<CompletableFuture<Echo>> replies = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      replies.add(ping(echoes.caller(CLIENT, Security.none()), server));
    }
    assertThat(replies).allSatisfy(reply -> assertThat(reply.join().text()).contains("READ"));
  }

  @Test
  void neitherUsersNorSilentStrangersLeaveAPeerWithoutRoom() throws IOException {
    NettyServer server = echoes.bind(NODE, Security.none());
    server.limitConnectionsTo(8);
    Protocol<Echo> amongPeers = Protocol.of("peers", 1, Echo.class, Role.STORAGE);
    server.answer(ECHO, echoes.loops.next(), (peer, echo) -> completedFuture(echo));
    server.answer(amongPeers, echoes.loops.next(), (peer, echo) -> completedFuture(echo));
    for (int i = 0; i < 7; i++) {
      ping(echoes.caller(CLIENT, Security.none()), server.address()).join();
    }

    assertThatThrownBy(ping(client, server.address())::join).hasMessageContaining("no room");
    try (Socket stranger = new Socket(server.address().host(), server.address().port())) {
      Identity other = new Identity("alpha", "storage-2", Role.STORAGE);
      Caller<Echo> peer =
          new Caller<>(new NettyNetwork(other, Security.none()), amongPeers, echoes.loops.next());
      // Two loops accept them, so the stranger may count as the later one, but only once.
      ping(peer, server.address())
          .exceptionallyCompose(first -> ping(peer, server.address()))
          .join();
      assertThat(stranger.getInputStream().read()).isNegative();
    }
  }

  @Test
  void aRequestToAClosedPortIsCertainlyNotSent() {
    NettyServer server = echoes.bind(NODE, Security.none());
    server.close();
    Throwable failure = ping(client, server.address()).handle((echo, thrown) -> thrown).join();
    assertThat(CallFailure.mayHaveArrived(failure)).isFalse();
  }

  @Test
  void aRequestWhoseServerDiesIsInDoubt() {
    NettyServer server = echoes.bind(NODE, Security.none());
    CompletableFuture<Void> arrived = new CompletableFuture<>();
    server.answer(
        ECHO,
        echoes.loops.next(),
        (peer, echo) -> {
          arrived.complete(null);
          return new CompletableFuture<>();
        });
    CompletableFuture<Echo> reply = ping(client, server.address());
    arrived.join();
    server.close();
    assertThat(CallFailure.mayHaveArrived(reply.handle((echo, thrown) -> thrown).join())).isTrue();
  }

  @Test
  void anOversizedMessageIsRefusedAndTheLinkGoesOn() {
    Address server = echoes.start(NODE, Security.none());
    Echo huge = new Echo("", Bytes.wrap(new byte[Limits.MAX_FRAME_BYTES]));
    assertThatThrownBy(client.call(server, huge, PATIENCE)::join)
        .hasMessageContaining("past the limit");
    assertThat(ping(client, server).join().body()).isEqualTo(Bytes.EMPTY);
  }

  @Test
  void aNodeOfAnotherClusterIsToldSo() {
    Address server = echoes.start(NODE, Security.none());
    Caller<Echo> stranger =
        echoes.caller(new Identity("beta", "cache-9", Role.CACHE), Security.none());
    assertThatThrownBy(ping(stranger, server)::join)
        .hasMessageContaining("cache-9 belongs to cluster 'beta'");
  }

  @Test
  void aClientStaysWithTheFirstClusterThatAnswered() {
    ping(client, echoes.start(NODE, Security.none())).join();
    Address other = echoes.start(new Identity("beta", "storage-1", Role.STORAGE), Security.none());
    assertThatThrownBy(ping(client, other)::join).hasMessageContaining("cluster 'beta'");
  }

  @Test
  void anotherVersionOrRoleIsRejected() {
    Address server = echoes.start(NODE, Security.none());
    Caller<Echo> newer =
        new Caller<>(
            new NettyNetwork(CLIENT, Security.none()),
            Protocol.of("echo", 2, Echo.class, Role.CLIENT),
            echoes.loops.next());
    assertThatThrownBy(ping(newer, server)::join).hasMessageContaining("speaks version 1");
    Caller<Echo> gateway =
        echoes.caller(new Identity("alpha", "gateway-1", Role.GATEWAY), Security.none());
    assertThatThrownBy(ping(gateway, server)::join).hasMessageContaining("may not speak");
  }

  @Test
  void anotherProtocolGetsAnExplanation() throws IOException {
    Address server = echoes.start(NODE, Security.none());
    try (Socket socket = new Socket(server.host(), server.port())) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(ISO_8859_1));
      assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
          .contains("speaks the Rangefence protocol only");
    }
  }

  @Test
  void aBusyPortIsNamed() {
    Address taken = echoes.start(NODE, Security.none());
    assertThatThrownBy(
            () -> NettyServer.bind(taken, NODE, new Affiliation(), Security.none(), echoes.loops))
        .hasMessageContaining("cannot listen on " + taken);
  }

  /** An address on a missing interface does not resolve either, and asks no name server. */
  @Test
  void anAddressThatDoesNotResolveYetIsNoWrongUsage() {
    Address unknown = new Address("fe80::1%absent", 0);
    assertThatThrownBy(
            () -> NettyServer.bind(unknown, NODE, new Affiliation(), Security.none(), echoes.loops))
        .hasMessageContaining("unknown host")
        .isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void withoutCertificatesOnlyLoopbackIsAllowed() {
    assertThatThrownBy(() ->
            NettyServer.bind(
                new Address("0.0.0.0", 0), NODE, new Affiliation(), Security.none(), echoes.loops))
        .hasMessageContaining("without certificates");
  }
}
