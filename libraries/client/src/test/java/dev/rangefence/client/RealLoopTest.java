package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.net.Loops;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What other threads see of a client whose real loop is held up. It has no server to reach. */
class RealLoopTest {
  private static final Key X = Key.of("x");

  private final Loops loops = new Loops("held", 1);
  private final CompletableFuture<Boolean> released = new CompletableFuture<>();
  private final RangefenceClient client =
      RangefenceClient.builder(List.of(Address.parse("127.0.0.1:1")))
          .loop(loops.next())
          .readTimeout(ofMillis(50))
          .writeTimeout(ofMillis(50))
          .build();

  @AfterEach
  void end() {
    released.complete(true);
    client.close();
    loops.close();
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

    assertThat(reasonOf(client.getAsync(X))).succeedsWithin(ofSeconds(5)).isEqualTo(Reason.TIMEOUT);
    assertThat(reasonOf(client.snapshotAsync(view -> view.getAsync(X))))
        .succeedsWithin(ofSeconds(5))
        .isEqualTo(Reason.TIMEOUT);
    assertThat(client.write(X, Bytes.EMPTY, Condition.always()))
        .succeedsWithin(ofSeconds(5))
        .isInstanceOf(WriteOutcome.Refused.class);
  }

  @Test
  void soDoesOneThatTheLoopHadBegun() {
    CompletableFuture<?> read = client.getAllAsync(List.of(X), ofMillis(300));
    CompletableFuture<WriteOutcome> write =
        client.write(X, Bytes.EMPTY, Condition.always(), ofMillis(300));
    holdTheLoop();

    assertThat(reasonOf(read)).succeedsWithin(ofSeconds(5));
    assertThat(write).succeedsWithin(ofSeconds(5)).isInstanceOf(WriteOutcome.Refused.class);
  }

  @Test
  void closeWaitsForTheLoopThoughItsThreadIsInterrupted() {
    RangefenceClient patient = RangefenceClient.builder("127.0.0.1:1").loop(loops.next()).build();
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
