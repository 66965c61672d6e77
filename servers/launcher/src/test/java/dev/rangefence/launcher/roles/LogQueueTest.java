package dev.rangefence.launcher.roles;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

class LogQueueTest {
  private final CompletableFuture<Void> reading = new CompletableFuture<>();
  private final ByteArrayOutputStream pipe =
      new ByteArrayOutputStream() {
        @Override
        public synchronized void write(byte[] bytes, int offset, int length) {
          reading.join();
          super.write(bytes, offset, length);
        }
      };

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aReaderThatStopsHoldsUpNobodyAndIsToldOfTheGap() {
    LogQueue queue = new LogQueue(new PrintStream(pipe, true, UTF_8));
    PrintStream log = queue.lines();
    log.println("first");
    for (int i = 0; i <= LogQueue.MAX_BYTES / 1024; i++) {
      log.println("x".repeat(1023));
    }
    assertThat(queue.problem()).get().asString().contains("dropped");

    reading.complete(null);
    queue.drain();
    log.println("last");
    queue.drain();
    assertThat(pipe.toString(UTF_8)).startsWith("first\n").contains("dropped").endsWith("last\n");
    assertThat(queue.problem()).isEmpty();
  }

  @Test
  @ExpectedToFail("audit lines share the queue, which drops what finds no room")
  void aFloodOfOtherLinesPushesOutNoAuditLine() {
    LogQueue queue = new LogQueue(new PrintStream(pipe, true, UTF_8));
    queue.write(new byte[LogQueue.MAX_BYTES], 0, LogQueue.MAX_BYTES);
    queue.lines().println("act by user ada: Drain: Done");
    reading.complete(null);
    queue.drain();

    assertThat(pipe.toString(UTF_8).replace("\0", "")).contains("act by user ada");
  }
}
