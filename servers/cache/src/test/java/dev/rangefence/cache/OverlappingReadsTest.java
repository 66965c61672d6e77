package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Condition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of a key whose write is at storage (C5). */
class OverlappingReadsTest extends Story {
  private static final Duration AGE = Duration.ofSeconds(1);

  @BeforeEach
  void aKeyThatIsRead() {
    committed(client.put("k", "old"));
    world.runFor(AGE);
    await(client.get("k"));
  }

  private RawClient.Answer answer(String key) {
    CompletableFuture<RawClient.Answer> answer =
        client
            .read(false, List.of(new RawClient.Ask(Key.of(key), Version.ABSENT, true)))
            .getFirst();
    settle();
    assertThat(answer).isDone();
    return answer.join();
  }

  @Test
  void whileTheDiskStallsAReaderGetsTheOldValueWithItsAgeAndNoLease() {
    storage.holdWrites();
    CompletableFuture<CacheMessage> write = client.put("k", "new");
    settle();

    RawClient.Answer answer = answer("k");

    assertThat(answer.text()).isEqualTo("old");
    assertThat(answer.age()).isGreaterThan(AGE.dividedBy(2));
    assertThat(answer.leased()).isFalse();
    assertThat(a.stores().valuesRead).isZero();
    assertThat(write).isNotDone();
  }

  @Test
  void aLargeValueIsFetchedForItsFirstOverlapAndKeptForTheNext() {
    committed(client.put("large", "0".repeat(10_000)));
    for (int round = 0; round < 2; round++) {
      world.runFor(AGE);
      storage.holdWrites();
      CompletableFuture<CacheMessage> write =
          client.put("large", ("" + (round + 1)).repeat(10_000));
      settle();

      RawClient.Answer answer = answer("large");

      assertThat(answer.text()).isEqualTo(("" + round).repeat(10_000));
      assertThat(answer.age()).isGreaterThan(AGE.dividedBy(2));
      assertThat(a.stores().valuesRead).isOne();
      storage.releaseWrites();
      committed(write);
    }
  }

  @Test
  void aWriteThatStorageHasShownIsServedYoungAndNotAskedAboutAgain() {
    a.stores().writes.shut();
    client.put("k", "new");
    settle();
    long hits = a.cache().count(Count.HITS);

    for (int i = 0; i < 3; i++) {
      RawClient.Answer answer = answer("k");
      assertThat(answer.text()).isEqualTo("new");
      assertThat(answer.age()).isLessThan(Duration.ofMillis(20));
    }
    assertThat(a.cache().count(Count.STORAGE_READS)).isOne();
    assertThat(a.cache().count(Count.HITS)).isEqualTo(hits);
  }

  @Test
  void aReaderWhoCameAfterADeputyShowedTheWriteSharesNoEarlierQuestion() {
    storage.holdWrites();
    a.stores().writes.shut();
    client.put("k", "new");
    settle();
    Runnable letAnswerReturn = a.stores().reads.shut();
    CompletableFuture<String> early = client.get("k");
    settle();
    storage.releaseWrites();
    RawClient.Ask ask = new RawClient.Ask(Key.of("k"), Version.ABSENT, false);
    assertThat(await(clientOf(b).read(true, List.of(ask)).getFirst()).text()).isEqualTo("new");
    Runnable letNextAnswerReturn = a.stores().reads.shut();
    CompletableFuture<String> late = client.get("k");
    settle();

    letAnswerReturn.run();
    assertThat(await(early)).isEqualTo("old");
    settle();
    assertThat(late).isNotDone();

    letNextAnswerReturn.run();
    assertThat(await(late)).isEqualTo("new");
  }

  /** Ends a commit that a reader has waited for, with {@code queued} behind it. */
  private CompletableFuture<CacheMessage> queueBehindASlowCommit(
      Supplier<CompletableFuture<CacheMessage>> queued) {
    storage.holdWrites();
    CompletableFuture<CacheMessage> first = client.put("k", "first");
    CompletableFuture<CacheMessage> second = queued.get();
    settle();
    a.stores().reads.shut();
    client.get("k");
    world.runFor(Duration.ofMillis(50));
    storage.releaseWrites();
    committed(first);
    world.runFor(Duration.ofMillis(10));
    return second;
  }

  @Test
  void aKeyWhoseReadersWaitedIsAHitForAWhileBeforeItsQueuedWrite() {
    CompletableFuture<CacheMessage> second =
        queueBehindASlowCommit(() -> client.put("k", "second"));
    long hits = a.cache().count(Count.HITS);

    assertThat(await(client.get("k"))).isEqualTo("first");
    assertThat(a.cache().count(Count.HITS)).isEqualTo(hits + 1);
    world.runFor(Duration.ofMillis(25));
    assertThat(second).isDone();
    assertThat(stored("k")).isEqualTo("second");
  }

  @Test
  void aConditionalWriteDoesNotWaitForThat() {
    assertThat(queueBehindASlowCommit(() -> client.put("k", "second", new Condition.IfPresent())))
        .isDone();
    assertThat(stored("k")).isEqualTo("second");
  }

  @Test
  void manyReadersCostStorageFewQuestions() {
    storage.holdWrites();
    client.put("k", "new");
    settle();
    Runnable letAnswerReturn = a.stores().reads.shut();
    for (int i = 0; i < 10; i++) {
      client.get("k");
      settle();
    }
    CompletableFuture<String> last = client.get("k");
    settle();

    letAnswerReturn.run();

    assertThat(await(last)).isEqualTo("old");
    assertThat(a.cache().count(Count.STORAGE_READS)).isBetween(2L, 3L);
  }
}
