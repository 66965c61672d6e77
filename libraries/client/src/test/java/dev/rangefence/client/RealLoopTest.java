package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.net.Loops;
import dev.rangefence.testkit.HeldTimer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What other threads see of a client whose real loop is held up. Its server never answers. */
class RealLoopTest {
  private static final Key X = Key.of("x");

  private final ServerSocket silent = new ServerSocket(0, 0, InetAddress.getByName("127.0.0.1"));
  private final Address address = Address.parse("127.0.0.1:" + silent.getLocalPort());
  private final Loops loops = new Loops("held", 1);
  private final CompletableFuture<Boolean> released = new CompletableFuture<>();
  private final RangefenceClient client =
      RangefenceClient.builder(List.of(address))
          .loop(loops.next())
          .readTimeout(ofMillis(50))
          .writeTimeout(ofMillis(50))
          .build();

  RealLoopTest() throws IOException {}

  /** So that no later limit is spent on loading classes. */
  @BeforeEach
  void failOnce() {
    reasonOf(client.snapshotAsync(view -> view.getAsync(X))).join();
    client.write(X, Bytes.EMPTY, Condition.always()).join();
  }

  @AfterEach
  void end() throws IOException {
    released.complete(true);
    client.close();
    loops.close();
    silent.close();
  }

  private void holdTheLoop() {
    loops.next().execute(released::join);
  }

  private static CompletableFuture<Reason> reasonOf(CompletableFuture<?> read) {
    return read.handle((answer, failure) -> failure)
        .thenApply(failure -> ((ReadException) Causes.unwrap(failure)).reason());
  }

  @Test
  void aFutureEndsByItsTimeoutThoughTheLoopStandsStill() {
    holdTheLoop();

    assertThat(reasonOf(client.getAsync(X)))
        .succeedsWithin(ofMillis(300))
        .isEqualTo(Reason.TIMEOUT);
    assertThat(reasonOf(client.snapshotAsync(view -> view.getAsync(X))))
        .succeedsWithin(ofMillis(300))
        .isEqualTo(Reason.TIMEOUT);
    assertThat(client.write(X, Bytes.EMPTY, Condition.always()))
        .succeedsWithin(ofMillis(300))
        .isInstanceOf(WriteOutcome.Refused.class);
  }

  @Test
  void aFutureThatTheLoopHadBegunEndsByItsTimeoutThoughTheLoopStandsStill() {
    CompletableFuture<?> read = client.getAllAsync(List.of(X), ofMillis(300));
    CompletableFuture<WriteOutcome> write =
        client.write(X, Bytes.EMPTY, Condition.always(), ofMillis(300));
    holdTheLoop();

    assertThat(reasonOf(read)).succeedsWithin(ofMillis(550));
    assertThat(write).succeedsWithin(ofMillis(550)).isInstanceOf(WriteOutcome.Refused.class);
  }

  @Test
  void theWatchdogNeedsNoTimerOfTheJdk() {
    holdTheLoop();
    HeldTimer timer = new HeldTimer();
    try (timer) {
      assertThat(reasonOf(client.getAsync(X)))
          .succeedsWithin(Duration.ofSeconds(20))
          .isEqualTo(Reason.TIMEOUT);
    }
  }

  @Test
  void theLimitOfCloseNeedsNoTimerOfTheJdk() {
    holdTheLoop();
    HeldTimer timer = new HeldTimer();
    try (timer) {
      assertThat(CompletableFuture.runAsync(client::close, task -> new Thread(task).start()))
          .succeedsWithin(Duration.ofSeconds(20));
    }
  }

  @Test
  void aClosedClientWhoseLoopNeverGoesOnIsWatchedNoLonger() throws InterruptedException {
    CompletableFuture<?> read = client.getAllAsync(List.of(X), Duration.ofHours(1));
    CompletableFuture<Boolean> held = new CompletableFuture<>();
    loops
        .next()
        .execute(() -> {
          held.complete(true);
          released.join();
        });
    held.join();
    read.cancel(false);
    List<Thread> watching =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().equals("rangefence-watchdog"))
            .toList();

    client.close();

    for (Thread thread : watching) {
      thread.join(20_000);
    }
    assertThat(watching).isNotEmpty().noneMatch(Thread::isAlive);
  }

  @Test
  void twoLoopsThatCloseEachOthersClientsDoNotWaitForEachOther() {
    try (Loops two = new Loops("closing", 2)) {
      List<RangefenceClient> clients =
          RangefenceClient.builder(List.of(address))
              .writeTimeout(Duration.ofHours(1))
              .buildOnEach(two.list());
      Phaser together = new Phaser(2);
      Runnable closeAll =
          () -> {
            together.arriveAndAwaitAdvance();
            clients.forEach(RangefenceClient::close);
          };

      CompletableFuture<Void> both =
          CompletableFuture.allOf(
              CompletableFuture.runAsync(closeAll, two.list().get(0)),
              CompletableFuture.runAsync(closeAll, two.list().get(1)));

      assertThat(both).succeedsWithin(Duration.ofSeconds(30));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void loopsInARingThatCloseSeparatelyBuiltClientsDoNotWaitForEachOther(int count) {
    try (Loops ring = new Loops("closing", count)) {
      Phaser together = new Phaser(count);
      List<CompletableFuture<Void>> closes = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        RangefenceClient neighbours =
            RangefenceClient.builder(List.of(address))
                .writeTimeout(Duration.ofHours(1))
                .loop(ring.list().get((i + 1) % count))
                .build();
        Runnable close =
            () -> {
              together.arriveAndAwaitAdvance();
              neighbours.close();
            };
        closes.add(CompletableFuture.runAsync(close, ring.list().get(i)));
      }

      assertThat(CompletableFuture.allOf(closes.toArray(CompletableFuture[]::new)))
          .succeedsWithin(Duration.ofSeconds(30));
    }
  }

  @Test
  void closeWaitsForTheLoopThoughItsThreadIsInterrupted() {
    RangefenceClient patient =
        RangefenceClient.builder(List.of(address)).loop(loops.next()).build();
    CompletableFuture<WriteOutcome> write = patient.write(X, Bytes.EMPTY, Condition.always());
    CompletableFuture<Boolean> held = new CompletableFuture<>();
    loops.next().execute(() -> held.complete(true));
    holdTheLoop();
    held.join();
    released.completeOnTimeout(true, 100, TimeUnit.MILLISECONDS);

    Thread.currentThread().interrupt();
    patient.close();

    assertThat(Thread.interrupted()).isTrue();
    assertThat(write).isDone();
  }
}
