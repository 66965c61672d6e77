package dev.rangefence.storage.tablet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.storage.engine.Engine;
import dev.rangefence.storage.engine.MemoryEngine;
import dev.rangefence.storage.tablet.Rows.Head;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EditsTest {
  private static final int KEYS = 4;

  private final Engine engine = new MemoryEngine();
  private final Queue<Runnable> lookUps = new ArrayDeque<>();
  private final Edits edits = new Edits(engine, lookUps::add);
  private final Map<Key, Head> expected = new HashMap<>();

  @Test
  void eachRecordHasJustTheRowsOfItsLastChangeHoweverChangesAreBatched() {
    Random random = new Random(1);
    for (int step = 1; step < 5000; step++) {
      Key key = key(random.nextInt(KEYS));
      Head head = expected.get(key);
      assertThat(edits.head(key)).isEqualTo(head);
      int choice = random.nextInt(20);
      if (choice == 0) {
        edits.deleteRecords(Interval.at(key.position()));
        expected.remove(key);
      } else if (choice < 8 && head != null && head.isTombstone()) {
        edits.forgetTombstone(key);
        expected.remove(key);
      } else {
        int length = random.nextBoolean() ? -1 : random.nextInt(100);
        Version version = Version.of(new Token(1), step);
        edits.put(key, version, length < 0 ? null : Bytes.wrap(new byte[length]));
        expected.put(key, new Head(version, length));
      }
      if (choice == 0 || random.nextInt(8) == 0) {
        edits.commit();
        checkRows();
      }
    }
  }

  /** A load or a range's deletion empties the heads that are kept, so look-ups begin again. */
  @Test
  void aLookUpNeverOutlivesAChangeHoweverLateItFinishes() {
    Random random = new Random(1);
    for (int step = 1; step < 5000; step++) {
      Key key = key(random.nextInt(KEYS));
      switch (random.nextInt(6)) {
        case 0 -> edits.lookUpEarly(List.of(key, key(random.nextInt(KEYS))));
        case 1 -> Optional.ofNullable(lookUps.poll()).ifPresent(Runnable::run);
        case 2 -> assertThat(edits.head(key)).isEqualTo(expected.get(key));
        case 3 -> {
          edits.deleteRecords(Interval.at(key.position()));
          expected.remove(key);
        }
        case 4 -> load(key, step);
        default -> put(key, step);
      }
      edits.commit();
    }
  }

  @Test
  void aLookUpDoesNotOutliveAChangeThatIsNoLongerKeptInMemory() {
    List<Key> keys = IntStream.range(0, KEYS).mapToObj(EditsTest::key).toList();
    edits.lookUpEarly(keys);
    IntStream.range(0, 20_000).forEach(number -> put(key(number), 1));
    edits.commit();
    finishLookUps();

    keys.forEach(key -> assertThat(edits.head(key)).isEqualTo(expected.get(key)));
  }

  @Test
  void headsThatAreNotInMemoryAreReadSideBySideAndOnlyOnce() {
    List<Key> keys = IntStream.range(0, 1000).mapToObj(EditsTest::key).toList();
    keys.forEach(key -> put(key, 1));
    edits.commit();
    Edits restarted = new Edits(engine, lookUps::add);

    CompletableFuture<Void> ready = restarted.lookUpEarly(keys);
    assertThat(lookUps).hasSize(16);
    assertThat(ready).isNotDone();
    finishLookUps();
    assertThat(ready).isCompleted();

    engine.write(List.of(new Engine.DeleteRange(new byte[0], new byte[] {-1})));
    keys.forEach(key -> assertThat(restarted.head(key)).isEqualTo(expected.get(key)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoadedKeyIsSeenThoughItWasAbsentWhenItWasLookedUp(boolean finishesFirst) {
    edits.lookUpEarly(List.of(key(0)));
    if (finishesFirst) {
      finishLookUps();
    }
    load(key(0), 1);
    edits.commit();
    finishLookUps();

    assertThat(edits.head(key(0))).isNotNull().isEqualTo(expected.get(key(0)));
  }

  @Test
  void aReadThatFailsKeepsNoLaterOneFromTheWorkers() {
    List<Key> keys = IntStream.range(0, 1000).mapToObj(EditsTest::key).toList();
    AtomicInteger reads = new AtomicInteger();
    Engine flaky =
        new MemoryEngine(() -> {
          if (reads.incrementAndGet() == 1) {
            throw new IllegalStateException("the first read fails");
          }
        });
    Edits cold = new Edits(flaky, lookUps::add);
    CompletableFuture<Void> failed = cold.lookUpEarly(keys);
    finishLookUps();
    assertThat(failed).isDone();
    cold.forgetLookUps();

    int before = reads.get();
    cold.lookUpEarly(keys);
    finishLookUps();
    assertThat(reads.get() - before).isEqualTo(keys.size());
  }

  private void load(Key key, int sequence) {
    Version version = Version.of(new Token(1), sequence);
    edits.putFresh(edits.withoutRecords(List.of(new Change(key, Bytes.EMPTY))), version);
    expected.putIfAbsent(key, new Head(version, 0));
  }

  private void put(Key key, int sequence) {
    Version version = Version.of(new Token(1), sequence);
    edits.put(key, version, Bytes.EMPTY);
    expected.put(key, new Head(version, 0));
  }

  private void finishLookUps() {
    while (!lookUps.isEmpty()) {
      lookUps.remove().run();
    }
  }

  private void checkRows() {
    for (int number = 0; number < KEYS; number++) {
      Key key = key(number);
      Head head = expected.get(key);
      boolean deleted = head != null && head.isTombstone();
      byte[] value = engine.get(Rows.row(Rows.VALUE, key));
      assertThat(Head.decodeOrNull(engine.get(Rows.row(Rows.HEAD, key)))).isEqualTo(head);
      assertThat(Head.decodeOrNull(engine.get(Rows.row(Rows.TOMBSTONE, key))))
          .isEqualTo(deleted ? head : null);
      assertThat(value == null ? -1 : value.length).isEqualTo(head == null ? -1 : head.header());
    }
  }

  private static Key key(int number) {
    return Key.of("key " + number);
  }
}
