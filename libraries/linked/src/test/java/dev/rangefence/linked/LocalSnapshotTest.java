package dev.rangefence.linked;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.OwningServer;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A linked snapshot whose function waits for something else between its two steps. */
final class LocalSnapshotTest extends OwningServer {
  private final Loop loop = newLoop();
  private final RangefenceClient remote = newClient();
  private final CompletableFuture<Boolean> somethingElse = new CompletableFuture<>();
  private int runs;

  @BeforeEach
  void fill() {
    write("group", "ada");
    write("secret", "shared");
  }

  private CompletableFuture<String> snapshot() {
    LocalReads reads =
        new LocalReads(server(), new OwnReads(loop), new OpenCalls(), remote, 100, loop::random);
    return new LocalSnapshot(reads)
        .runAsync(
            view -> {
              runs++;
              return view.getAsync(Key.of("group"))
                  .thenCombine(somethingElse, (group, _) -> group.value().toUtf8())
                  .thenCompose(group ->
                      view.getAsync(Key.of("secret"))
                          .thenApply(secret -> group + " " + secret.value().toUtf8()));
            },
            remote,
            ofSeconds(1));
  }

  @Test
  void itIsAnsweredAtOnceIfNothingWaits() {
    somethingElse.complete(true);

    assertThat(snapshot()).isCompletedWithValue("ada shared");
  }

  @Test
  void aSlowFirstRunStands() {
    CompletableFuture<String> snapshot = snapshot();
    pass(ofMillis(500));
    somethingElse.complete(true);

    assertThat(snapshot).isCompletedWithValue("ada shared");
    assertThat(runs).isOne();
  }

  @Test
  void aSnapshotThatWasSpoiledIsRunAgainByTheClient() {
    CompletableFuture<String> snapshot = snapshot();
    write("group", "nobody");
    write("secret", "private");
    somethingElse.complete(true);
    pass(ofMillis(500));

    assertThat(snapshot).isCompletedWithValue("nobody private");
    assertThat(runs).isEqualTo(2);
  }

  @Test
  void itEndsThoughItsFirstRunNeverDoes() {
    CompletableFuture<String> snapshot = snapshot();
    pass(ofMillis(1600));

    assertThat(snapshot).isCompletedExceptionally();
    assertThat(snapshot.exceptionNow())
        .isInstanceOfSatisfying(
            ReadException.class, late -> assertThat(late.reason()).isEqualTo(Reason.TIMEOUT));
  }
}
