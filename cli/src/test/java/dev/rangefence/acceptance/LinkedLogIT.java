package dev.rangefence.acceptance;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.Key;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.node.ReservedPorts;
import java.io.IOException;
import java.io.PrintStream;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
@Timeout(180)
final class LinkedLogIT {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Test
  void aLoggerThatBlocksHoldsUpNoLoop() throws IOException {
    PrintStream usual = System.err;
    CompletableFuture<String> stuck = new CompletableFuture<>();
    CompletableFuture<Boolean> freed = new CompletableFuture<>();
    try (LocalCluster cluster = LinkedDrainIT.smallCluster();
        ReservedPorts ports = ReservedPorts.any(2);
        LinkedCache app = LinkedDrainIT.join(cluster, ports);
        Socket browser = new Socket("127.0.0.1", ports.port(0))) {
      System.setErr(
          new PrintStream(usual) {
            @Override
            public void println(String line) {
              stuck.complete(line);
              freed.join();
            }
          });
      try {
        browser.setSoTimeout((int) PATIENCE.toMillis());
        browser.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
        browser.getInputStream().readAllBytes(); // The loop logs a warning, and then hangs up.

        assertThat(stuck).succeedsWithin(PATIENCE);
        assertThat(app.getAllAsync(List.of(Key.of("key")), PATIENCE)).succeedsWithin(PATIENCE);
      } finally {
        System.setErr(usual);
        freed.complete(true);
      }
    }
  }
}
