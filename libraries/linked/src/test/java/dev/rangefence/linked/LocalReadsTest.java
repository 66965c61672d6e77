package dev.rangefence.linked;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.rangefence.cache.OwningServer;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.ValueReader;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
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
    reads =
        new LocalReads(
            server(),
            new OwnReads(newLoop()),
            recordingFetches(RangefenceClient.class),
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
  void aBufferThatAReaderKeepsThrowsAtAnyLaterUse() {
    write("group", "ada");
    List<ByteBuffer> kept = new ArrayList<>();
    ValueReader reader =
        new ValueReader() {
          @Override
          public void found(int index, Version version, ByteBuffer value) {
            assertThat(value.isReadOnly()).isTrue();
            assertThat(value.get(0)).isEqualTo((byte) 'a');
            kept.addAll(List.of(value, value.slice()));
          }

          @Override
          public void missing(int index) {}
        };

    reads.lend(List.of(GROUP), values -> values.showTo(reader));

    assertThat(kept).hasSize(2);
    kept.forEach(buffer -> assertThatIllegalStateException().isThrownBy(() -> buffer.get(0)));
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
  void aBlockingReadThatAsksTheClientTwiceHasOneTimeout() {
    disown(SECRET);
    write("group", "ada");
    List<Duration> timeouts = new ArrayList<>();
    InvocationHandler slowClient =
        (_, method, arguments) -> {
          if (!method.getName().equals("getAll")) {
            return method.getName().equals("readTimeout") ? Duration.ofSeconds(5) : null;
          }
          timeouts.add((Duration) arguments[1]);
          write("group", "member " + timeouts.size());
          pass(Duration.ofMillis(300));
          return Collections.nCopies(((List<?>) arguments[0]).size(), Versioned.ABSENT);
        };
    Object remote =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {RangefenceClient.class}, slowClient);

    new LocalReads(
            server(),
            new OwnReads(newLoop()),
            (RangefenceClient) remote,
            ThreadLocalRandom::current)
        .lend(List.of(GROUP, SECRET), Values::size);

    assertThat(timeouts).hasSize(2);
    assertThat(timeouts.getLast()).isLessThanOrEqualTo(Duration.ofMillis(4700));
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
    MixedView view = new MixedView(reads, clientsView(), reads.nanos());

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
    MixedView view = new MixedView(reads, clientsView(), reads.nanos());
    view.get(GROUP);
    write("group", "nobody");
    write("secret", "private");

    CompletableFuture<Versioned> step = view.getAsync(SECRET);
    fetches.getFirst().answerWith("private");

    assertThat(step).isCompletedExceptionally();
    assertThat(view.end()).isFalse();
  }

  @Test
  void aSnapshotAsksTheClientOnlyForItsForeignKeyAndRunsOnce() {
    disown(SECRET);
    write("group", "ada");
    List<Snapshot> runs = new ArrayList<>();

    CompletableFuture<String> both = groupAndThenSecret(runs);
    fetches.getFirst().answerWith("shared");

    assertThat(both).isCompletedWithValue("ada shared");
    assertThat(fetches).map(Fetch::keys).containsExactly(List.of(SECRET));
    assertThat(runs).hasSize(1);
    assertThat(reads.keysLeft()).isOne();
  }

  @Test
  void aSnapshotWhoseHitChangesDuringAForeignStepAsksTheClientForThatKeyToo() {
    disown(SECRET);
    write("group", "ada");

    CompletableFuture<String> both = groupAndThenSecret(new ArrayList<>());
    write("group", "nobody");
    fetches.getLast().answerWith("private");
    fetches.getLast().answerWith("nobody");
    fetches.getLast().answerWith("private");

    assertThat(fetches)
        .map(Fetch::keys)
        .containsExactly(List.of(SECRET), List.of(GROUP), List.of(SECRET));
    assertThat(both).isCompletedWithValue("nobody private");
  }

  @Test
  void aForeignVersionThatWasSeenBeforeTheSnapshotFitsItsHitsWhateverBecomesOfThem() {
    seeTheSecretAtVersionOne();
    CompletableFuture<String> both = groupAndThenSecret(new ArrayList<>());

    write("group", "nobody");
    fetches.getLast().answerWith("shared");

    assertThat(both).isCompletedWithValue("ada shared");
  }

  @Test
  void aNewerForeignVersionDoesNot() {
    seeTheSecretAtVersionOne();
    CompletableFuture<String> both = groupAndThenSecret(new ArrayList<>());

    write("group", "nobody");
    fetches
        .getLast()
        .answer()
        .complete(List.of(new Versioned(Bytes.utf8("private"), new Version(2))));

    assertThat(both).isNotDone();
    assertThat(fetches.getLast().keys()).isEqualTo(List.of(GROUP));
  }

  @Test
  void norDoesAnAbsenceThatWasSeenBefore() {
    disown(SECRET);
    write("group", "ada");
    new MixedView(reads, clientsView(), reads.nanos()).getAsync(SECRET);
    fetches.getLast().answer().complete(List.of(Versioned.ABSENT));
    pass(Duration.ofMillis(5));
    MixedView view = new MixedView(reads, clientsView(), reads.nanos());
    view.get(GROUP);
    view.getAsync(SECRET);

    write("group", "nobody");
    fetches.getLast().answer().complete(List.of(Versioned.ABSENT));

    assertThat(view.end()).isFalse();
  }

  private void seeTheSecretAtVersionOne() {
    disown(SECRET);
    write("group", "ada");
    groupAndThenSecret(new ArrayList<>());
    fetches.getLast().answerWith("shared");
    pass(Duration.ofMillis(5));
  }

  private CompletableFuture<String> groupAndThenSecret(List<Snapshot> runs) {
    Function<Snapshot, CompletableFuture<String>> reader =
        view -> {
          runs.add(view);
          return view.getAsync(GROUP)
              .thenCompose(group ->
                  view.getAsync(SECRET)
                      .thenApply(secret -> group.value().toUtf8() + " " + secret.value().toUtf8()));
        };
    return new MixedRuns(reads).runAsync(reader, clientsView()).toCompletableFuture();
  }

  private Snapshot clientsView() {
    return recordingFetches(Snapshot.class);
  }

  private <T> T recordingFetches(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              assertThat(method.getName()).isEqualTo("getAllAsync");
              fetches.add(new Fetch(arguments[0], new CompletableFuture<>()));
              return fetches.getLast().answer();
            }));
  }

  private CompletableFuture<List<String>> read(Key... keys) {
    return reads
        .lendAsync(List.of(keys), Values::copyAll, Duration.ofSeconds(5))
        .thenApply(answers -> answers.stream().map(it -> it.value().toUtf8()).toList());
  }
}
