package dev.rangefence.net.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HostLookupTest {
  @Test
  void ofSeveralAddressesOneThatListensIsTaken() throws IOException {
    InetAddress down = InetAddress.getByName("127.0.0.2");
    InetAddress up = InetAddress.getByName("127.0.0.3");
    try (ServerSocket server = new ServerSocket(0, 50, up)) {
      assertThat(
              Stream.generate(() -> HostLookup.choose(List.of(down, up), server.getLocalPort()))
                  .limit(20))
          .allMatch(chosen -> chosen.getAddress().equals(up));
    }
  }
}
