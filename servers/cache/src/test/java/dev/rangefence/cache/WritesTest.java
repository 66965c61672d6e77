package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Condition;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.store.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class WritesTest extends Story {
  @Test
  void conditionsAreDecidedAgainstStorageWhenNothingIsCached() {
    seed("k", "first");
    assertThat(await(client.put("k", "second", Condition.IF_ABSENT)))
        .isInstanceOf(Reply.Conflict.class);
    assertThat(await(client.put("none", "v", Condition.IF_PRESENT)))
        .isEqualTo(new Reply.Conflict(Key.of("none"), Version.ABSENT));

    Version version = committed(client.put("k", "second", Condition.IF_PRESENT));
    committed(client.put("k", null, new Condition.IfVersion(version)));

    assertThat(await(client.get("k"))).isEqualTo("absent");
    committed(client.put("k", "third", Condition.IF_ABSENT));
  }

  @Test
  void ofRacingCompareAndSetsExactlyOneWins() {
    Condition unchanged = new Condition.IfVersion(committed(client.put("k", "0")));
    List<CompletableFuture<CacheMessage>> racers =
        IntStream.range(0, 10).mapToObj(i -> client.put("k", "r" + i, unchanged)).toList();

    Version winner = committed(racers.getFirst());

    assertThat(racers.stream().skip(1).map(this::await))
        .containsOnly(new Reply.Conflict(Key.of("k"), winner));
  }

  @Test
  void aCommittedCompareAndSetWhoseReplyIsLostIsReportedCommittedAndNotAsAConflict() {
    Version before = committed(client.put("k", "old"));
    a.stores().writeRepliesToLose = 3;

    Version after = committed(client.put("k", "new", new Condition.IfVersion(before)));

    assertThat(await(client.put("k", "again", new Condition.IfVersion(before))))
        .isEqualTo(new Reply.Conflict(Key.of("k"), after));
    assertThat(a.cache().count(Count.STORAGE_WRITES)).isEqualTo(2);
  }

  @Test
  void plainWritesThatQueueCommitAsOneAndReadersGetTheResultTheyWaitedFor() {
    Runnable letCommitReturn = a.stores().writes.shut();
    a.stores().reads.shut();
    List<CompletableFuture<CacheMessage>> writes =
        IntStream.range(0, 10).mapToObj(i -> client.put("k", "v" + i)).toList();
    CompletableFuture<String> waiting = client.get("k");
    settle();
    assertThat(waiting).isNotDone();

    letCommitReturn.run();

    assertThat(await(waiting)).isEqualTo("v0");
    assertThat(writes.stream().map(this::committed)).isSorted().doesNotHaveDuplicates();
    assertThat(await(client.get("k"))).isEqualTo("v9");
    assertThat(a.cache().count(Count.STORAGE_WRITES)).isEqualTo(2);
    assertThat(storage.reads()).as("the one question whose answer never came").isOne();
  }

  @Test
  void aStalledWriteKeepsItsMarkSoThatNothingIsCachedUntilItLands() {
    committed(client.put("k", "old"));
    storage.holdWrites();
    CompletableFuture<CacheMessage> stalled = client.put("k", "new");
    CompletableFuture<CacheMessage> behind = client.put("k", "never");

    assertThat(await(behind)).isEqualTo(refused(Refusal.UNAVAILABLE));
    assertThat(await(client.get("k"))).isEqualTo("old");
    storage.setDown(true); // Resends are now refused, which says nothing of the first attempt.
    world.runFor(Duration.ofSeconds(90));
    storage.releaseWrites();
    storage.setDown(false);

    assertThat(await(client.get("k"))).isEqualTo("new");
    committed(stalled);
    assertThat(stored("k")).isEqualTo("new");
  }

  @Test
  void aReaderOfAStalledWriteTakesItsResultIfStorageIsSlowerStill() {
    committed(client.put("k", "old"));
    Runnable letCommitReturn = a.stores().writes.shut();
    Runnable letReadReturn = a.stores().reads.shut();
    CompletableFuture<CacheMessage> write = client.put("k", "new");
    settle();
    CompletableFuture<String> early = client.get("k");
    world.runFor(Duration.ofMillis(50));
    CompletableFuture<String> late = client.get("k");
    settle();

    letCommitReturn.run();
    committed(write);
    settle();
    assertThat(early).isCompletedWithValue("new");
    assertThat(late).isCompletedWithValue("new");

    letReadReturn.run(); // The client fails on a second answer.
    settle();
  }

  @Test
  void readersOfOneLinkThatWaitForOneWriteAreSentItsValueOnce() {
    Runnable letCommitReturn = a.stores().writes.shut();
    a.stores().reads.shut();
    client.put("k", "first");
    client.put("other", "another");
    settle();
    List<CompletableFuture<String>> several = client.getAll("k", "other", "k");
    CompletableFuture<String> single = client.get("k");
    RawClient stranger = clientOf(a);
    CompletableFuture<String> alone = stranger.get("k");
    settle();

    letCommitReturn.run();

    assertThat(several).map(this::await).containsExactly("first", "another", "first");
    assertThat(await(single)).isEqualTo("first");
    assertThat(await(alone)).isEqualTo("first");
    assertThat(client.sharedValues).isOne();
    assertThat(stranger.sharedValues).isZero();
  }

  @Test
  void aWriteThatIsFencedAfterADoubtfulAttemptEndsAsUnknown() {
    storage.holdWrites();
    CompletableFuture<CacheMessage> write = client.put("k", "late");
    settle();

    freshToken(a);
    storage.releaseWrites();

    assertThat(await(write)).isInstanceOf(Reply.Unknown.class);
    assertThat(await(client.get("k"))).isEqualTo("absent");
  }

  @Test
  void aDoubtfulWriteThatStorageThenRejectsAsksForItsOwnFence() {
    a.stores().scriptedWrites.add(new WriteResult.Doubtful());
    a.stores().scriptedWrites.add(new WriteResult.Refused(WriteResult.Reason.REJECTED, "a check"));
    CompletableFuture<CacheMessage> write = client.put("k", "rude");
    world.runUntil(() -> a.owner().wantsToken, Duration.ofSeconds(1));

    assertThat(a.owner().wantsToken).isTrue();
    assertThat(write).isNotDone();
  }

  @Test
  void aDoubtfulWriteIsSeenThroughWhileItsRangeCouldFallBack() {
    storage.holdWrites();
    CompletableFuture<CacheMessage> write = client.put("k", "late");
    settle();
    a.owner().mayFallBack = true;
    world.await(a.owner().beginRelease());
    a.owner().release();
    CompletableFuture<Void> settled = a.cache().shards().awaitWrites(Interval.ALL);
    world.runFor(Duration.ofSeconds(1));
    assertThat(settled).isNotDone();

    storage.releaseWrites();

    world.await(settled);
    committed(write);
    assertThat(stored("k")).isEqualTo("late");
  }

  /** With no other range, the lease comes back only through the fallback, which waits for this. */
  @Test
  void aReleasedRangesDoubtfulWriteIsSeenThroughWithNoLease() {
    storage.holdWrites();
    CompletableFuture<CacheMessage> write = client.put("k", "late");
    settle();
    a.owner().mayFallBack = true;
    world.await(a.owner().beginRelease());
    a.owner().release();
    a.owner().setLeaseLeft(Duration.ZERO);
    CompletableFuture<Void> settled = a.cache().shards().awaitWrites(Interval.ALL);
    world.runFor(Duration.ofSeconds(5));

    storage.releaseWrites();
    world.runFor(Duration.ofSeconds(2));

    assertThat(settled).isDone();
    committed(write);
  }

  @Test
  void aWriteThatStallsWhileTheRangeLeavesAndComesBackIsRefused() {
    world.wires().hold(client.process.name(), "a");
    CompletableFuture<CacheMessage> stalled = client.put("k", "granted");
    move(a, b);
    committed(clientOf(b).put("k", "revoked"));
    move(b, a);

    world.wires().heal();

    assertThat(await(stalled)).isEqualTo(refused(Refusal.WRONG_OWNER));
    assertThat(stored("k")).isEqualTo("revoked");
  }

  @Test
  void aResultThatReturnsInALaterTenureIsNotCached() {
    Runnable letCommitReturn = a.stores().writes.shut();
    CompletableFuture<CacheMessage> slow = client.put("k", "old");
    settle();
    move(a, b);
    committed(clientOf(b).put("k", "new"));
    move(b, a);
    assertThat(await(client.get("k"))).isEqualTo("new");

    letCommitReturn.run();

    committed(slow);
    assertThat(await(client.get("k"))).isEqualTo("new");
  }

  @Test
  void aWriteDuringAMoveIsHeldUntilTheNewOwnerIsKnown() {
    await(a.owner().beginRelease());
    CompletableFuture<CacheMessage> write = client.put("k", "v");
    settle();
    a.owner().endTenure();
    settle();
    assertThat(write).isNotDone();

    grant(b);

    assertThat(await(write)).isEqualTo(refused(Refusal.WRONG_OWNER));
    assertThat(stored("k")).isEqualTo("absent");
  }

  @Test
  void aDeposedOwnerReportsNoConflictFromItsOldEntry() {
    committed(client.put("k", "old"));
    a.owner().setLeaseLeft(Duration.ZERO);
    grant(b);
    Version latest = committed(clientOf(b).put("k", "new"));

    assertThat(await(client.put("k", "newer", new Condition.IfVersion(latest))))
        .isInstanceOf(Reply.Refused.class);
  }

  @Test
  void lostGuardsDelayAWriteUntilAFreshTokenWhileHitsGoOn() {
    committed(client.put("other", "hit"));
    storage.dropGuards();
    CompletableFuture<CacheMessage> write = client.put("k", "v");
    settle();
    assertThat(await(client.get("other"))).isEqualTo("hit");
    assertThat(write).isNotDone();

    freshToken(a);

    committed(write);
    assertThat(storage.reads()).isZero();
  }

  @Test
  void aRefusedWriteIsNeverAppliedLater() {
    a.owner().setLeaseLeft(Duration.ZERO);
    assertThat(await(client.put("k", "v"))).isEqualTo(refused(Refusal.UNAVAILABLE));

    a.owner().setLeaseLeft(Duration.ofSeconds(5));
    world.runFor(Duration.ofSeconds(5));

    assertThat(stored("k")).isEqualTo("absent");
  }

  @Test
  void writesAreShedOnceTooManyBytesWaitForStorage() {
    Runnable storageSpeedsUp = a.stores().writes.shut();
    String value = "x".repeat(1 << 20);
    List<CompletableFuture<CacheMessage>> writes =
        IntStream.range(0, 80).mapToObj(i -> client.put("k" + i, value)).toList();

    assertThat(await(writes.getLast())).isEqualTo(refused(Refusal.OVERLOADED));

    storageSpeedsUp.run();
    committed(writes.getFirst());
    committed(client.put("k", value));
  }

  private Reply refused(Refusal why) {
    return new Reply.Refused(why, epoch());
  }
}
