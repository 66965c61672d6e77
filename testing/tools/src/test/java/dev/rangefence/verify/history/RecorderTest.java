package dev.rangefence.verify.history;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.Condition;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.net.internal.SystemClock;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecorderTest {
  private static final Key KEY = Key.of("a");
  private static final Prefix PREFIX = Prefix.of("{t}/");
  private static final List<Key> TABLES =
      Stream.of("{t}/a", "{t}/b", "{t}/c", "{t}/d").map(Key::of).toList();

  private final Recorder recorder = new Recorder(SystemClock.INSTANCE, 7);

  @Test
  void aWriteIsInDoubtUntilItReturns() {
    CompletableFuture<WriteOutcome> write = new CompletableFuture<>();
    recorder.put("c", KEY, 100, Condition.ifPresent(), _ -> write);
    assertThat(recorder.history().operations())
        .extracting(Operation::outcome)
        .containsExactly(Outcome.UNKNOWN);

    write.complete(new WriteOutcome.Committed(new Version(5)));

    assertThat(recorder.history().operations())
        .singleElement()
        .returns(Outcome.OK, Operation::outcome)
        .returns(5L, Operation::version)
        .returns(Operation.IF_PRESENT, Operation::condition);
  }

  @Test
  void onlyAWriteThatNamesAnAbsenceMayConflictWithAnother() {
    WriteOutcome conflict = new WriteOutcome.Conflict(Version.decode(-9));
    for (Condition asked : List.of(Condition.ifVersion(Version.decode(-5)), Condition.ifAbsent())) {
      recorder.put("c", KEY, 100, asked, _ -> completedFuture(conflict));
    }

    assertThat(recorder.history().operations())
        .extracting(Operation::kind, Operation::outcome, Operation::version)
        .containsExactly(tuple(Kind.CHECK, Outcome.OK, 0L), tuple(Kind.PUT, Outcome.CONFLICT, 0L));
  }

  @Test
  void damagedBytesAndAnotherKeysAreNotTakenForAValue() {
    byte[] flipped = Values.make(KEY, 3, 100).toByteArray();
    flipped[50] ^= 1;
    for (Bytes value :
        List.of(
            Values.make(KEY, 3, 100),
            Values.make(Key.of("b"), 3, 100),
            Bytes.wrap(flipped),
            Bytes.EMPTY)) {
      recorder.read(
          "c", List.of(KEY), () -> completedFuture(List.of(new Versioned(value, new Version(1)))));
    }
    assertThat(recorder.history().operations())
        .extracting(Operation::value)
        .containsExactly(3L, Values.GARBLED, Values.GARBLED, Values.GARBLED);
  }

  @Test
  void aHistorySurvivesItsFileAndAShortFileIsRefused(@TempDir Path folder) throws IOException {
    recorder.note(Event.Kind.FAULT, "kill cache-1");
    recorder.read("c", List.of(KEY), () -> CompletableFuture.failedFuture(new IOException()));
    recorder.delete("c", KEY, Condition.always(), CompletableFuture::new);
    Path file = folder.resolve("history.gz");

    HistoryFile.write(recorder.history(), file);
    assertThat(HistoryFile.read(file)).isEqualTo(recorder.history());

    byte[] whole = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(whole, whole.length - 3));
    assertThatThrownBy(() -> HistoryFile.read(file)).hasMessageContaining("cut short");
  }

  @Test
  void aFileOfFormatOneIsRead() throws IOException, URISyntaxException {
    History old = HistoryFile.read(Path.of(getClass().getResource("format-1.gz").toURI()));

    assertThat(old.events())
        .extracting(Event::kind)
        .containsExactly(Event.Kind.FAULT, Event.Kind.STEP);
    assertThat(old.operations())
        .extracting(Operation::kind, Operation::version, Operation::transaction)
        .containsExactly(
            tuple(Kind.PUT, 5L, Operation.ALONE), tuple(Kind.READ, 5L, Operation.ALONE));
  }

  @Test
  void aPageIsALookAtEveryKeyWithinItsBounds() {
    ListCursor cursor = ListCursor.of(PREFIX).after(TABLES.get(0)).limit(1);
    Listing page =
        new Listing(cursor, List.of(new Listing.Item(TABLES.get(2), new Version(9))), true);

    recorder.list("c", cursor, TABLES, () -> completedFuture(page));

    assertThat(recorder.history().operations())
        .extracting(Operation::key, Operation::version)
        .containsExactlyInAnyOrder(tuple(TABLES.get(1), 0L), tuple(TABLES.get(2), 9L));
    assertThat(recorder.history().operations().stream().map(Operation::transaction).distinct())
        .singleElement()
        .isNotEqualTo(Operation.ALONE);
  }

  @Test
  void aPageThatIsOutOfOrderIsGarbled() {
    ListCursor cursor = ListCursor.of(PREFIX);
    List<Listing.Item> items =
        TABLES.reversed().stream().map(key -> new Listing.Item(key, new Version(9))).toList();

    recorder.list("c", cursor, TABLES, () -> completedFuture(new Listing(cursor, items, false)));

    assertThat(recorder.history().operations())
        .extracting(Operation::value)
        .contains(Values.GARBLED);
  }

  @Test
  void aCommittedBatchHasSeenWhatItCheckedAndAConflictOnlyTheKeyThatItNames() {
    Version five = new Version(5);
    for (BatchOutcome outcome :
        List.of(
            new BatchOutcome.Committed(five, List.of()),
            new BatchOutcome.Conflict(TABLES.get(0), five))) {
      recorder
          .startBatch("c")
          .checkEmpty(PREFIX, TABLES.subList(0, 2))
          .put(TABLES.get(1), 20)
          .send(_ -> completedFuture(outcome));
    }

    assertThat(recorder.history().operations())
        .extracting(Operation::kind, Operation::condition, Operation::outcome, Operation::version)
        .containsExactly(
            tuple(Kind.CHECK, Operation.IF_ABSENT, Outcome.OK, 0L),
            tuple(Kind.PUT, Operation.IF_ABSENT, Outcome.OK, 5L),
            tuple(Kind.CHECK, Operation.IF_ABSENT, Outcome.CONFLICT, 5L),
            tuple(Kind.PUT, Operation.IF_ABSENT, Outcome.SKIPPED, 0L));
  }
}
