package dev.rangefence.node.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.net.Security;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HttpEndpointTest {
  @Test
  void idleConnectionsKeepNoProbeOut() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try (HttpEndpoint endpoint = new HttpEndpoint(Security.none())) {
      endpoint.serve("/live", HttpEndpoint.Audience.ANYONE, () -> Response.text(200, "yes"));
      Address address = endpoint.listen(Address.loopback(0));
      for (int i = 0; i < 300; i++) {
        sockets.add(new Socket(address.host(), address.port()));
      }

      Socket probe = sockets.getLast();
      probe.getOutputStream().write("GET /live HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
      assertThat(new String(probe.getInputStream().readAllBytes(), US_ASCII)).endsWith("yes");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
