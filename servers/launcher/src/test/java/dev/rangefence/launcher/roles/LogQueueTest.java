package dev.rangefence.launcher.roles;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

class LogQueueTest {
  private static final String ACT =
      "2027-01-05T10:01:20.869Z INFO Audit - act by user ada at 10.0.0.7 (program cli): Drain:"
          + " Done";
  private static final String DENIAL =
      "2027-01-05T10:01:20.869Z WARN Audit - denied to user eve at 10.0.0.8 (program cli): Drain";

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
  void aFloodOfOtherLinesPushesOutNoAuditLine() {
    LogQueue queue = new LogQueue(new PrintStream(pipe, true, UTF_8));
    queue.write(new byte[LogQueue.MAX_BYTES], 0, LogQueue.MAX_BYTES);
    queue.lines().println("act by user ada: Drain: Done");
    reading.complete(null);
    queue.drain();

    assertThat(pipe.toString(UTF_8).replace("\0", "")).contains("act by user ada");
  }

  @Test
  void aFloodOfOtherLinesPushesOutNoDenial() {
    LogQueue queue = new LogQueue(new PrintStream(pipe, true, UTF_8));
    queue.write(new byte[LogQueue.MAX_BYTES], 0, LogQueue.MAX_BYTES);
    queue.lines().println("lost");
    queue.lines().println(DENIAL);
    assertThat(queue.problem()).isPresent();

    assertThat(readAll(queue)).contains(DENIAL);
  }

  @Test
  void aStrangersDenialsTakeNoRoomFromActsThoughTheyQuoteOne() {
    LogQueue queue = new LogQueue(new PrintStream(pipe, true, UTF_8));
    PrintStream log = queue.lines();
    for (int i = 0; i <= LogQueue.MAX_BYTES / ACT.length(); i++) {
      log.println(DENIAL + ACT);
    }
    assertThat(queue.problem()).get().asString().contains("dropped");
    assertThat(queue.hasRoomForActs()).isTrue();
    log.println(ACT);

    assertThat(readAll(queue)).contains(ACT);
  }

  @Test
  void actsThatWereUnderWayAreKeptBeyondTheirRoom() {
    LogQueue queue = new LogQueue(new PrintStream(pipe, true, UTF_8));
    PrintStream log = queue.lines();
    int acts = LogQueue.MAX_BYTES / ACT.length() + 10;
    for (int i = 0; i < acts; i++) {
      log.println(ACT);
    }
    assertThat(queue.hasRoomForActs()).isFalse();
    assertThat(queue.problem()).get().asString().contains("refused");

    assertThat(readAll(queue)).hasSize(acts).containsOnly(ACT);
    assertThat(queue.hasRoomForActs()).isTrue();
    assertThat(queue.problem()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "denials cannot be refused, and memory has an end",
      withExceptions = AssertionError.class)
  void everyDenialIsKept() {
    LogQueue queue = new LogQueue(new PrintStream(pipe, true, UTF_8));
    PrintStream log = queue.lines();
    int denials = 2 * LogQueue.MAX_BYTES / DENIAL.length();
    for (int i = 0; i < denials; i++) {
      log.println(DENIAL);
    }

    assertThat(readAll(queue).stream().filter(DENIAL::equals).count()).isEqualTo(denials);
  }

  private List<String> readAll(LogQueue queue) {
    reading.complete(null);
    queue.written().join();
    return pipe.toString(UTF_8).replace("\0", "").lines().toList();
  }
}
