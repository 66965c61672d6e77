package dev.rangefence.postgres.internal;

import static jdk.net.ExtendedSocketOptions.TCP_KEEPCOUNT;
import static jdk.net.ExtendedSocketOptions.TCP_KEEPIDLE;
import static jdk.net.ExtendedSocketOptions.TCP_KEEPINTERVAL;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class TimedSocketTest {
  @Test
  void theKernelGivesADeadHostUpWithinHalfAMinute() throws IOException {
    try (Socket socket = new TimedSocket()) {
      socket.setKeepAlive(true);

      int probing = socket.getOption(TCP_KEEPINTERVAL) * socket.getOption(TCP_KEEPCOUNT);
      assertThat(socket.getOption(TCP_KEEPIDLE) + probing).isLessThanOrEqualTo(30);
    }
  }
}
