package dev.rangefence.linked;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.rangefence.cache.OwningServer;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a linked process answers itself, and what it leaves to its client, which the test plays. */
final class LocalReadsTest extends OwningServer {
  private static final Key GROUP = Key.of("group");
  private static final Key SECRET = Key.of("secret");

  private record Fetch(Object keys, CompletableFuture<List<Versioned>> answer) {
    void answerWith(String... values) {
      answer.complete(
          Stream.of(values).map(it -> new Versioned(Bytes.utf8(it), new Version(1))).toList());
    }
  }

  private final List<Fetch> fetches = new ArrayList<>();
  private LocalReads reads;

  @BeforeEach
  void link() {
    Object remote =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {RangefenceClient.class},
            (_, method, arguments) -> {
              assertThat(method.getName()).isEqualTo("getAllAsync");
              fetches.add(new Fetch(arguments[0], new CompletableFuture<>()));
              return fetches.getLast().answer();
            });
    reads =
        new LocalReads(
            server(),
            new OwnReads(newLoop()),
            (RangefenceClient) remote,
            ThreadLocalRandom::current);
  }

  @Test
  void aHitIsLentInPlaceAndOnlyForTheCall() {
    write("group", "ada");

    MemorySegment kept =
        reads.lend(
            List.of(GROUP),
            values -> {
              assertThat(values.value(0).toArray(JAVA_BYTE)).asString().isEqualTo("ada");
              assertThat(values.value(0).isReadOnly()).isTrue();
              return values.value(0);
            });
    Values escaped = reads.lend(List.of(GROUP), values -> values);

    assertThatIllegalStateException().isThrownBy(() -> kept.get(JAVA_BYTE, 0));
    assertThatIllegalStateException().isThrownBy(() -> escaped.found(0));
    assertThat(fetches).isEmpty();
  }

  @Test
  void aReaderMayReadAgainWithoutLosingItsValues() {
    write("group", "ada");
    write("secret", "shared");

    String both =
        reads.lend(
            List.of(GROUP),
            outer ->
                reads.lend(List.of(SECRET), inner -> inner.copy(0).value().toUtf8())
                    + outer.copy(0).value().toUtf8());

    assertThat(both).isEqualTo("sharedada");
  }

  @Test
  void onlyWhatIsNoHitIsFetched() {
    disown(SECRET);
    write("group", "ada");

    CompletableFuture<List<String>> read = read(GROUP, SECRET);
    fetches.getFirst().answerWith("private");

    assertThat(fetches).map(Fetch::keys).containsExactly(List.of(SECRET));
    assertThat(read).isCompletedWithValue(List.of("ada", "private"));
  }

  @Test
  void aHitThatChangesWhileTheRestIsFetchedIsNotPairedWithIt() {
    disown(SECRET);
    write("group", "ada");

    CompletableFuture<List<String>> read = read(GROUP, SECRET);
    write("group", "nobody");
    fetches.getFirst().answerWith("shared");
    pass(Duration.ofMillis(5));
    fetches.getLast().answerWith("private");

    assertThat(fetches).map(Fetch::keys).containsExactly(List.of(SECRET), List.of(SECRET));
    assertThat(read).isCompletedWithValue(List.of("nobody", "private"));
  }

  @Test
  void aReadWhoseHitsKeepChangingIsLeftToTheClient() {
    disown(SECRET);
    write("group", "ada");

    CompletableFuture<List<String>> read = read(GROUP, SECRET);
    for (int i = 0; i < 3; i++) {
      write("group", "member " + i);
      fetches.getLast().answerWith("shared");
      pass(Duration.ofMillis(5));
    }
    fetches.getLast().answerWith("nobody", "private");

    assertThat(fetches.getLast().keys()).isEqualTo(List.of(GROUP, SECRET));
    assertThat(read).isCompletedWithValue(List.of("nobody", "private"));
  }

  @Test
  void aKeyThatIsBeingWrittenIsAskedOfTheOwnServerOnceTheOthersHaveCome() {
    disown(SECRET);
    write("group", "ada");
    beginWrite("group", "nobody");

    CompletableFuture<List<String>> read = read(GROUP, SECRET);
    fetches.getFirst().answerWith("shared");
    pass(Duration.ofMillis(5));

    assertThat(fetches).map(Fetch::keys).containsExactly(List.of(SECRET));
    assertThat(read).isCompletedWithValue(List.of("ada", "shared"));
  }

  @Test
  void theOldValueOfAKeyIsNotPairedWithWhatWasFetchedAfterItsCommit() {
    disown(SECRET);
    write("group", "ada");
    beginWrite("group", "nobody");

    CompletableFuture<List<String>> read = read(GROUP, SECRET);
    pass(Duration.ofMillis(5));
    commitWrites();
    fetches.getFirst().answerWith("private");
    pass(Duration.ofMillis(5));
    fetches.getLast().answerWith("private");

    assertThat(read).isCompletedWithValue(List.of("nobody", "private"));
  }

  @Test
  void theClientTakesOverFromAnOwnServerThatDoesNotAnswer() {
    write("group", "ada");
    beginWrite("group", "nobody");
    pauseServer();

    CompletableFuture<List<String>> read = read(GROUP);
    pass(OwnReads.PATIENCE.multipliedBy(3));
    fetches.getFirst().answerWith("ada");

    assertThat(read).isCompletedWithValue(List.of("ada"));
  }

  @Test
  void nothingIsAHitOnceTheLeaseHasLapsed() {
    write("group", "ada");
    letTheLeaseLapse();

    assertThat(read(GROUP)).isNotDone();
    assertThat(fetches).map(Fetch::keys).containsExactly(List.of(GROUP));
  }

  @Test
  void whatARangeLeftBehindIsNoHit() {
    write("group", "ada");
    moveEverythingAway();

    assertThat(read(GROUP)).isNotDone();
    assertThat(fetches).map(Fetch::keys).containsExactly(List.of(GROUP));
  }

  @Test
  void stepsOnHitsSendNothing() {
    write("group", "secret");
    write("secret", "shared");
    LocalSnapshot view = new LocalSnapshot(reads);

    Key next = Key.of(view.get(GROUP).value().toUtf8());

    assertThat(view.get(next).value().toUtf8()).isEqualTo("shared");
    assertThat(view.end()).isTrue();
    assertThatIllegalStateException().isThrownBy(() -> view.get(GROUP));
    assertThat(fetches).isEmpty();
  }

  @Test
  void aStepDoesNotShowWhatWasWrittenAfterTheFirst() {
    write("group", "ada");
    write("secret", "shared");
    LocalSnapshot view = new LocalSnapshot(reads);
    view.get(GROUP);
    write("group", "nobody");
    write("secret", "private");

    assertThat(view.getAsync(SECRET)).isCompletedExceptionally();
    assertThat(view.end()).isFalse();
  }

  private CompletableFuture<List<String>> read(Key... keys) {
    return reads
        .lendAsync(List.of(keys), Values::copyAll, Duration.ofSeconds(5))
        .thenApply(answers -> answers.stream().map(it -> it.value().toUtf8()).toList());
  }
}
