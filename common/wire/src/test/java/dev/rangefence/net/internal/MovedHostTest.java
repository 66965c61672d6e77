package dev.rangefence.net.internal;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Caller;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.Echoes.Echo;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The server is at 127.0.0.7, while this JVM goes on taking its name for 127.0.0.1. */
class MovedHostTest {
  private static final String NEW_HOST = "127.0.0.7";

  @AutoClose private final Echoes echoes = new Echoes();

  @AutoClose
  private final NettyServer server =
      NettyServer.bind(
          new Address(NEW_HOST, 0), Echoes.NODE, new Affiliation(), Security.none(), echoes.loops);

  private final Address name = new Address("localhost", server.address().port());
  private final NettyNetwork network = new NettyNetwork(Echoes.CLIENT, Security.none());
  private final Caller<Echo> caller = new Caller<>(network, Echoes.ECHO, echoes.loops.next());

  @BeforeEach
  void serve() {
    server.answer(
        Echoes.ECHO,
        echoes.loops.next(),
        (peer, echo) -> completedFuture(new Echo("moved", echo.body())));
    network.alsoLookUpWith(address -> completedFuture(List.of("no address", NEW_HOST)));
  }

  @Test
  void afterARefusalTheSecondSourceLeadsToIt() {
    assertThatThrownBy(Echoes.ping(caller, name)::join).hasMessageContaining("localhost");

    assertThat(Echoes.ping(caller, name).join().text()).isEqualTo("moved");
  }

  /** A listener whose backlog is full drops packets. */
  @Test
  void anOldAddressThatDropsPacketsIsGivenUp() throws IOException {
    InetAddress old = InetAddress.getByName("127.0.0.1");
    try (ServerSocket full = new ServerSocket(name.port(), 1, old);
        Socket first = new Socket();
        Socket second = new Socket()) {
      first.connect(full.getLocalSocketAddress());
      second.connect(full.getLocalSocketAddress());

      assertThatThrownBy(Echoes.ping(caller, name)::join).hasMessageContaining("another address");
      assertThat(Echoes.ping(caller, name).join().text()).isEqualTo("moved");
    }
  }
}
