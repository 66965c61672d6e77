package dev.rangefence.linked;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.rangefence.cache.OwningServer;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.client.ValueReader;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Absence;
import dev.rangefence.core.time.Loop;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a linked process answers itself, and what it leaves to its client, which the test plays. */
final class LocalReadsTest extends OwningServer {
  private static final int MAX_COPIED_BYTES = 100;
  private static final Key GROUP = Key.of("group");
  private static final Key SECRET = Key.of("secret");

  private record Fetch(Object keys, CompletableFuture<List<Versioned>> answer) {
    void answerWith(String... values) {
      answer.complete(
          Stream.of(values).map(it -> new Versioned(Bytes.utf8(it), new Version(1))).toList());
    }
  }

  private final List<Fetch> fetches = new ArrayList<>();
  private final OpenCalls calls = new OpenCalls();
  private Loop clientLoop;
  private LocalReads reads;

  @BeforeEach
  void link() {
    clientLoop = newLoop();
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
            new OwnReads(clientLoop),
            calls,
            (RangefenceClient) remote,
            MAX_COPIED_BYTES,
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
  void anAbsenceIsBoundedByTheWritesBeforeIt() {
    write("group", "ada");
    List<Version> absences = List.of(versionOf(SECRET), versionOf(SECRET)); // A miss, then a hit.
    Version before = versionOf(GROUP);
    write("secret", "x");
    Version after = versionOf(SECRET);

    assertThat(absences)
        .containsOnly(Version.ABSENT)
        .allMatch(seen -> Absence.lasts(seen, before) && !Absence.lasts(seen, after));
  }

  @Test
  void aBufferThatAReaderKeepsRefusesUse() {
    write("group", "ada");
    List<ByteBuffer> kept = new ArrayList<>();
    ValueReader keeper =
        new ValueReader() {
          @Override
          public void found(int index, Version version, ByteBuffer value) {
            kept.add(value);
          }

          @Override
          public void missing(int index) {}
        };

    int found = reads.lend(List.of(GROUP), values -> values.showTo(keeper));

    assertThat(found).isOne();
    assertThat(kept.getFirst().isReadOnly()).isTrue();
    assertThatIllegalStateException().isThrownBy(() -> kept.getFirst().get(0));
  }

  @Test
  void hitsAreNotCopiedPastTheMemoryForReads() {
    write("group", "x".repeat(MAX_COPIED_BYTES));
    write("secret", "x");

    assertThat(read(GROUP)).isCompleted();
    assertThat(read(GROUP, SECRET).exceptionNow())
        .isInstanceOfSatisfying(
            ReadException.class, e -> assertThat(e.reason()).isEqualTo(Reason.TOO_LARGE));
    LocalSnapshot view = new LocalSnapshot(reads);
    view.get(GROUP);
    assertThat(view.getAsync(SECRET)).isCompletedExceptionally();
    assertThat(view.end()).isFalse();
  }

  @Test
  void closingWaitsForAReadInProgressButNotForALaterOne() {
    disown(SECRET);
    CompletableFuture<?> earlier = read(SECRET);
    CompletableFuture<Boolean> ended = calls.ended();
    CompletableFuture<?> later = read(SECRET);
    assertThat(ended).isNotDone();

    fetches.getFirst().answerWith("private");

    assertThat(earlier).isCompleted();
    assertThat(ended).isCompletedWithValue(true);
    assertThat(later).isNotDone();
  }

  @Test
  void aCallbackThatWaitsForTheOwnServerGetsAnError() {
    write("group", "ada");
    beginWrite("group", "nobody");

    CompletableFuture<Throwable> thrown =
        CompletableFuture.supplyAsync(
            () -> catchThrowable(() -> read(GROUP).get(1, TimeUnit.MILLISECONDS)), clientLoop);
    pass(Duration.ofMillis(5));

    assertThat(thrown.resultNow()).hasMessageContaining("event loop");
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
        .copyAsync(List.of(keys), Duration.ofSeconds(5))
        .thenApply(answers -> answers.stream().map(it -> it.value().toUtf8()).toList());
  }

  private Version versionOf(Key key) {
    CompletableFuture<List<Versioned>> answers =
        reads.copyAsync(List.of(key), Duration.ofSeconds(5));
    pass(Duration.ofMillis(5));
    return answers.resultNow().getFirst().version();
  }
}
