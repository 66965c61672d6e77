package dev.rangefence.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class BulkWriterTest {
  private static final Condition IF_VERSION = Condition.ifVersion(new Version(1));
  private static final WriteOutcome COMMITTED = new WriteOutcome.Committed(new Version(1));
  private static final WriteOutcome UNKNOWN = new WriteOutcome.Unknown(Reason.TIMEOUT, "late");

  /** The outcomes of the next writes. Later ones are committed. */
  private final Queue<WriteOutcome> script = new ArrayDeque<>();

  private final List<String> sent = new ArrayList<>();

  /** If set, what every write returns. */
  private CompletableFuture<WriteOutcome> held;

  private Duration timeout = Duration.ofDays(1);

  private final RangefenceClient client =
      (RangefenceClient)
          Proxy.newProxyInstance(
              RangefenceClient.class.getClassLoader(),
              new Class<?>[] {RangefenceClient.class},
              (proxy, method, arguments) -> {
                if (!"write".equals(method.getName())) {
                  return timeout;
                }
                sent.add(((Bytes) arguments[1]).toUtf8());
                return held != null
                    ? held
                    : CompletableFuture.completedFuture(
                        Objects.requireNonNullElse(script.poll(), COMMITTED));
              });

  private static void load(BulkWriter writer, String... keysAndValues) {
    try (writer) {
      for (int i = 0; i < keysAndValues.length; i += 2) {
        writer.put(Key.of(keysAndValues[i]), Bytes.utf8(keysAndValues[i + 1]));
      }
    }
  }

  @Test
  void aRefusedWriteIsRepeatedBeforeItsKeysNextValue() {
    script.add(new WriteOutcome.Refused(Reason.OVERLOADED, "busy"));

    load(BulkWriter.of(client), "a", "a1", "b", "b1", "a", "a2");

    assertThat(sent).containsExactly("a1", "b1", "a1", "a2");
  }

  @Test
  void anUnknownWriteWithNoVersionIsNeverRepeated() {
    for (Condition condition :
        List.of(Condition.always(), Condition.ifAbsent(), Condition.ifPresent())) {
      for (BulkWriter writer : List.of(BulkWriter.of(client), BulkWriter.ofDistinctKeys(client))) {
        script.add(UNKNOWN);
        assertThatThrownBy(() -> outcomeOf(writer, condition))
            .isInstanceOf(BulkWriter.Stopped.class)
            .hasCauseInstanceOf(UnknownOutcomeException.class);
      }
    }
    assertThat(sent).hasSize(6);
  }

  @Test
  void anUnknownWriteIsRepeatedIfItHasAVersionOrIsALoaders() {
    script.add(UNKNOWN);
    assertThat(outcomeOf(BulkWriter.ofDistinctKeys(client), IF_VERSION))
        .isInstanceOf(WriteOutcome.Committed.class);
    script.add(UNKNOWN);
    assertThat(outcomeOf(BulkWriter.ofLoader(client), Condition.ifAbsent()))
        .isInstanceOf(WriteOutcome.Committed.class);
    assertThat(sent).hasSize(4);
  }

  @Test
  void aWriteStaysUnknownThoughItsRepeatIsRefusedOrMeetsAConflict() {
    script.addAll(List.of(UNKNOWN, new WriteOutcome.Refused(Reason.DENIED, "no right")));
    assertThatThrownBy(() -> outcomeOf(BulkWriter.ofDistinctKeys(client), IF_VERSION))
        .hasCauseInstanceOf(UnknownOutcomeException.class);

    script.addAll(List.of(UNKNOWN, new WriteOutcome.Conflict(new Version(2))));
    assertThat(outcomeOf(BulkWriter.ofDistinctKeys(client), IF_VERSION)).isEqualTo(UNKNOWN);
  }

  private static WriteOutcome outcomeOf(BulkWriter writer, Condition condition) {
    List<WriteOutcome> ended = new ArrayList<>();
    try (writer) {
      writer.put(Key.of("a"), Bytes.EMPTY, condition, ended::add);
    }
    assertThat(ended).hasSize(1);
    return ended.get(0);
  }

  @Test
  void itStopsOnlyOnceItsOtherWritesHaveEnded() {
    script.add(UNKNOWN);
    BulkWriter writer = BulkWriter.of(client);
    writer.put(Key.of("a"), Bytes.EMPTY);
    CompletableFuture<WriteOutcome> unsent = new CompletableFuture<>();
    held = unsent;
    writer.put(Key.of("b"), Bytes.EMPTY);
    CompletableFuture<Void> closed = CompletableFuture.runAsync(writer::close);

    assertThatThrownBy(() -> closed.get(200, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    unsent.complete(COMMITTED);
    assertThatThrownBy(closed::join).hasCauseInstanceOf(BulkWriter.Stopped.class);
  }

  @Test
  void anInterruptStopsItOnlyOnceItsWritesHaveEnded() {
    BulkWriter writer = BulkWriter.of(client);
    held = new CompletableFuture<>();
    List<WriteOutcome> ended = new ArrayList<>();
    writer.put(Key.of("a"), Bytes.utf8("a1"), Condition.always(), ended::add);
    held.completeOnTimeout(COMMITTED, 100, TimeUnit.MILLISECONDS);

    Thread.currentThread().interrupt();
    Throwable stopped = catchThrowable(() -> load(writer, "b", "b1"));

    assertThat(Thread.interrupted()).isTrue();
    assertThat(stopped).hasCauseInstanceOf(RefusedException.class);
    assertThat(ended).containsExactly(COMMITTED);
    assertThat(sent).containsExactly("a1");
  }

  @Test
  void aCallbackThatThrowsStopsItOnlyOnceItsWritesHaveEnded() {
    BulkWriter writer = BulkWriter.of(client);
    writer.put(
        Key.of("a"),
        Bytes.EMPTY,
        Condition.always(),
        outcome -> {
          throw new IllegalStateException("the caller's own");
        });
    held = new CompletableFuture<>();
    writer.put(Key.of("b"), Bytes.EMPTY);
    held.completeOnTimeout(COMMITTED, 100, TimeUnit.MILLISECONDS);

    assertThatThrownBy(writer::close).hasMessage("the caller's own");
    assertThat(held).isDone();
  }

  @Test
  void aRefusalThatCannotPassStopsIt() {
    script.add(new WriteOutcome.Refused(Reason.DENIED, "no right"));

    assertThatThrownBy(() -> load(BulkWriter.of(client), "a", "a1"))
        .hasCauseInstanceOf(RefusedException.class);
    assertThat(sent).hasSize(1);
  }

  @Test
  void fewerWritesAreOpenWhileTheyAreSlow() {
    BulkWriter writer = BulkWriter.of(client);
    List<WriteOutcome> ended = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      if (i == 1000) {
        assertThat(sent.size() - ended.size()).isGreaterThan(1);
        timeout = Duration.ZERO; // Every write is slow by that.
      }
      writer.put(Key.of("key" + i), Bytes.EMPTY, Condition.always(), ended::add);
    }

    assertThat(sent.size() - ended.size()).isOne();
  }
}
