package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Right;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ReadsTest extends Story {
  @Test
  void aScanThatMeetsOnlyDeletedKeysSaysHowFarItHasGot() {
    Key deleted = Key.of("deleted");
    a.stores().passedTombstone = deleted;
    Runnable letPageReturn = a.stores().scans.shut();
    CompletableFuture<CacheMessage> page = client.call(new Request.Scan(Interval.ALL, null));
    world.runFor(Duration.ofMillis(300));
    a.stores().passedTombstone = null;

    letPageReturn.run();

    assertThat(await(page)).isEqualTo(new Reply.Page(List.of(), true, deleted));
  }

  @Test
  void missesShareOneReadAndNotFoundIsCachedToo() {
    seed("k", "v");
    List<CompletableFuture<String>> first = client.getAll("k", "k", "none", "none");

    assertThat(first.stream().map(this::await)).containsExactly("v", "v", "absent", "absent");
    assertThat(client.getAll("k", "none").stream().map(this::await)).containsExactly("v", "absent");
    assertThat(storage.reads()).isEqualTo(2);
  }

  @Test
  void aSlowMissDoesNotDelayTheHitBehindIt() {
    committed(client.put("hit", "v"));
    a.stores().reads.shut();

    List<CompletableFuture<String>> answers = client.getAll("miss", "hit");

    assertThat(await(answers.get(1))).isEqualTo("v");
    assertThat(answers.get(0)).isNotDone();
  }

  @Test
  void aClientThatHoldsTheLatestVersionIsNotSentItAgain() {
    Version old = committed(client.put("k", "old"));
    Version latest = committed(client.put("k", "new"));
    List<RawClient.Ask> asks =
        List.of(
            new RawClient.Ask(Key.of("k"), latest, false),
            new RawClient.Ask(Key.of("k"), old, false));

    assertThat(client.read(false, asks).stream().map(this::await).map(RawClient.Answer::text))
        .containsExactly("unchanged", "new");
  }

  @Test
  void aMultiKeyReadDoesNotPutBackWhatAWriteHasJustReplaced() {
    seed("k", "granted");
    Runnable letReadReturn = a.stores().reads.shut();
    List<CompletableFuture<String>> slowRead = client.getAll("other", "k");
    settle();
    a.stores().reads.bypass();

    committed(client.put("k", "revoked"));
    letReadReturn.run();

    assertThat(await(slowRead.get(1))).as("it began before the write").isEqualTo("granted");
    assertThat(await(client.get("k"))).isEqualTo("revoked");
  }

  @Test
  void aReadThatStallsWhileTheRangeLeavesAndComesBackIsNeitherCachedNorShared() {
    seed("k", "old");
    Runnable letReadReturn = a.stores().reads.shut();
    CompletableFuture<String> early = client.get("k");
    settle();
    a.stores().reads.bypass();

    move(a, b);
    committed(clientOf(b).put("k", "new"));
    move(b, a);
    assertThat(await(clientOf(a).get("k"))).isEqualTo("new");
    letReadReturn.run();

    assertThat(await(early)).isEqualTo("new");
    assertThat(await(client.get("k"))).isEqualTo("new");
  }

  @Test
  void anOwnerThatIsCutOffSendsItsReadersToTheDeputyAtOnce() {
    seed("k", "v");
    a.stores().reads.shut();
    a.owner().cutOff(b.identity());
    CompletableFuture<String> read = client.get("k");
    settle();

    assertThat(read).isCompletedWithValue("UNAVAILABLE");
  }

  @Test
  void anOwnerThatLosesOnlyStorageSendsItsMissesToTheDeputyUntilStorageAnswers() {
    seed("hit", "h");
    seed("k", "v");
    await(client.get("hit"));
    a.owner().showDeputy(b.identity());
    Runnable letReadsReturn = a.stores().reads.shut();
    CompletableFuture<String> first = client.get("k");
    world.runFor(Duration.ofMillis(400));
    assertThat(first).isNotDone();
    world.runFor(Duration.ofMillis(150));
    assertThat(first).isCompletedWithValue("UNAVAILABLE");

    CompletableFuture<String> probe = client.get("k");
    CompletableFuture<String> other = client.get("k");
    settle();
    assertThat(other).isCompletedWithValue("UNAVAILABLE");
    assertThat(await(client.get("hit"))).isEqualTo("h");

    letReadsReturn.run();
    assertThat(await(probe)).isEqualTo("v");
  }

  @Test
  void aServerThatHasReleasedTheRangeAndLosesStorageSendsItsMissesToTheDeputy() {
    seed("k", "v");
    a.owner().showDeputy(b.identity());
    await(a.owner().beginRelease());
    a.owner().release();
    a.stores().reads.shut();
    CompletableFuture<String> read = client.get("k");
    world.runFor(Duration.ofMillis(550));

    assertThat(read).isCompletedWithValue("UNAVAILABLE");
  }

  @Test
  void aReaderThatJoinsAMissAfterTheLeaseLapsedIsNotGivenItsOldResult() {
    seed("k", "old");
    Runnable letReadReturn = a.stores().reads.shut();
    client.get("k");
    CompletableFuture<String> joined = client.get("k");
    settle();
    a.stores().reads.bypass();

    a.owner().setLeaseLeft(Duration.ZERO);
    grant(b);
    committed(clientOf(b).put("k", "new"));
    letReadReturn.run();

    assertThat(await(joined)).isEqualTo("new");
  }

  @Test
  void anOwnerWhoseLeaseLapsedAsksStorageAndIsWarmAgainOnceRenewed() {
    committed(client.put("k", "v"));

    a.owner().setLeaseLeft(Duration.ZERO);
    assertThat(await(client.get("k"))).isEqualTo("v");
    assertThat(a.cache().count(Count.STORAGE_READS)).isEqualTo(1);

    a.owner().setLeaseLeft(Duration.ofSeconds(5));
    assertThat(await(client.get("k"))).isEqualTo("v");
    assertThat(a.cache().count(Count.STORAGE_READS)).isEqualTo(1);
  }

  @Test
  void nothingIsCachedBeforeTheGuardIsIn() {
    b.owner().beginTenure(epoch() + 1);
    RawClient ofB = clientOf(b);
    assertThat(await(ofB.get("k"))).isEqualTo("absent");

    committed(client.put("k", "the old owner's last write"));
    freshToken(b);

    assertThat(await(ofB.get("k"))).isEqualTo("the old owner's last write");
  }

  @Test
  void aFormerOwnerRedirectsAndOffersItsMap() {
    CompletableFuture<CacheMessage> newMap = client.call(new Request.AwaitMap(epoch()));
    settle();
    assertThat(newMap).isNotDone();

    move(a, b);

    assertThat(await(client.get("k"))).isEqualTo("WRONG_OWNER");
    assertThat(((Reply.NewMap) await(newMap)).update().joined()).containsExactly(b.identity());
  }

  @Test
  void deputyReadsAreMergedButNeverWithOneThatWasSentBeforeThem() {
    committed(client.put("k", "old"));
    RawClient ofB = clientOf(b);
    Runnable letReadReturn = b.stores().reads.shut();
    CompletableFuture<String> early = ofB.get("k");
    settle();
    b.stores().reads.bypass();

    committed(client.put("k", "new"));
    List<CompletableFuture<String>> late =
        IntStream.range(0, 100).mapToObj(_ -> ofB.get("k")).toList();
    settle();
    letReadReturn.run();

    assertThat(await(early)).isEqualTo("old");
    assertThat(late.stream().map(this::await)).containsOnly("new");
    assertThat(b.cache().count(Count.STORAGE_READS)).as("old, its version, new").isEqualTo(3);
    assertThat(b.cache().count(Count.HITS)).isZero();
  }

  @Test
  void aDeputyReadsAValueOnceAndAfterThatOnlyAsksWhetherItHasChanged() {
    RawClient ofB = clientOf(b);
    for (String value : Arrays.asList("first", "second", null, "third")) {
      committed(client.put("k", value));
      int before = b.stores().valuesRead;
      for (int i = 0; i < 3; i++) {
        assertThat(await(ofB.get("k"))).isEqualTo(value == null ? "absent" : value);
      }
      assertThat(b.stores().valuesRead - before).isEqualTo(value == null ? 0 : 1);
    }
    assertThat(b.cache().count(Count.HITS)).isZero();
  }

  @Test
  void aDeputyConfirmsAClientsCopyWithoutReadingTheValue() {
    Version old = committed(client.put("k", "old"));
    Version latest = committed(client.put("k", "new"));
    RawClient ofB = clientOf(b);

    assertThat(revalidate(ofB, latest)).containsExactly("unchanged");
    assertThat(b.stores().valuesRead).isZero();
    assertThat(revalidate(ofB, latest, old, Version.ABSENT))
        .containsExactly("unchanged", "new", "new");
    assertThat(b.stores().valuesRead).isOne();
  }

  private List<String> revalidate(RawClient asker, Version... held) {
    List<RawClient.Ask> asks =
        Arrays.stream(held).map(version -> new RawClient.Ask(Key.of("k"), version, false)).toList();
    return asker.read(true, asks).stream()
        .map(answer -> answer.thenApply(RawClient.Answer::text))
        .toList()
        .stream()
        .map(this::await)
        .toList();
  }

  @Test
  void aDeputyReadsKeysOneByOneIfTheirBatchOfVersionsStalls() {
    committed(client.put("k", "old"));
    RawClient ofB = clientOf(b);
    await(ofB.get("k"));
    Runnable letBatchReturn = b.stores().reads.shut();
    CompletableFuture<String> stalled = ofB.get("k");
    settle();
    b.stores().reads.bypass();
    committed(client.put("k", "new"));

    assertThat(await(stalled)).isEqualTo("new");
    letBatchReturn.run();
    assertThat(await(ofB.get("k"))).isEqualTo("new");
  }

  @Test
  void versionsThatComeLateSpareSlowStorageTheValuesButAnswerNoLaterReader() {
    String[] keys = keys("k", 1000);
    Arrays.stream(keys).forEach(key -> seed(key, "old"));
    RawClient ofB = clientOf(b);
    ofB.getAll(keys).forEach(this::await);
    int before = b.stores().valuesRead;

    Runnable storageAnswers = b.stores().reads.shut();
    List<CompletableFuture<String>> stalled = ofB.getAll(keys);
    world.runFor(Duration.ofMillis(150));
    b.stores().reads.bypass();
    committed(client.put(keys[999], "new"));
    CompletableFuture<String> later = ofB.get(keys[999]);
    settle();
    storageAnswers.run();

    assertThat(stalled.subList(0, 999)).map(this::await).containsOnly("old");
    assertThat(await(later)).isEqualTo("new");
    assertThat(b.stores().valuesRead - before).isLessThan(200);
  }

  @Test
  void storageThatStaysSlowIsAskedForVersionsAndNoValues() {
    String[] keys = keys("k", 20);
    Arrays.stream(keys).forEach(key -> seed(key, "v"));
    RawClient ofB = clientOf(b);
    ofB.getAll(keys).forEach(this::await);

    int valuesAfterFirst = 0;
    for (int round = 0; round < 10; round++) {
      Runnable storageAnswers = b.stores().reads.shut();
      List<CompletableFuture<String>> answers = ofB.getAll(keys);
      world.runFor(Duration.ofMillis(200));
      storageAnswers.run();
      assertThat(answers).map(this::await).containsOnly("v");
      valuesAfterFirst = round == 0 ? b.stores().valuesRead : valuesAfterFirst;
    }

    assertThat(b.stores().valuesRead).isEqualTo(valuesAfterFirst);
  }

  @Test
  void whatADeputyReadIsAHitOnlyOnceItOwnsTheKeyAndStorageHasConfirmedIt() {
    committed(client.put("same", "kept"));
    committed(client.put("changed", "old"));
    clientOf(b).getAll("same", "changed").forEach(this::await);
    committed(client.put("changed", "new"));

    move(a, b);

    assertThat(clientOf(b).getAll("same", "changed"))
        .map(this::await)
        .containsExactly("kept", "new");
    assertThat(b.cache().count(Count.HITS)).isOne();
  }

  @Test
  void aColdStartAgainstSlowStorageShedsAndThenRecovers() {
    Runnable storageSpeedsUp = a.stores().reads.shut();
    List<CompletableFuture<String>> flood = new ArrayList<>();
    for (int query = 0; query < 20; query++) {
      flood.addAll(client.getAll(keys("q" + query + "-", 1000)));
    }
    world.runFor(Duration.ofMillis(400));

    assertThat(storage.reads()).as("what storage was sent of 20,000").isLessThan(1000);
    assertThat(flood.stream().filter(CompletableFuture::isDone).map(this::await))
        .hasSizeGreaterThan(19_000)
        .containsOnly("OVERLOADED");

    storageSpeedsUp.run();
    assertThat(client.getAll(keys("q0-", 1000)).stream().map(this::await)).containsOnly("absent");
    assertThat(a.cache().count(Count.SHED)).isGreaterThan(19_000);
  }

  @Test
  void onceReadsAreShedANewMissIsRefusedAtOnceButNotAHitOrARetry() {
    committed(client.put("warm", "v"));
    Runnable storageSpeedsUp = a.stores().reads.shut();
    for (int query = 0; query < 5; query++) {
      client.getAll(keys("q" + query + "-", 1000));
    }
    world.runFor(Duration.ofMillis(400));

    CompletableFuture<String> fresh = client.get("new");
    CompletableFuture<String> hit = client.get("warm");
    client.retry();
    CompletableFuture<String> retried = client.get("retried");
    world.runFor(Duration.ofMillis(10));

    assertThat(fresh).isCompletedWithValue("OVERLOADED");
    assertThat(hit).isCompletedWithValue("v");
    storageSpeedsUp.run();
    assertThat(await(retried)).isEqualTo("absent");
  }

  @Test
  void allLoopsShareOneWindowAndASlowReadKeepsItsPermit() {
    a.stores().reads.shut();
    for (int tenth = 0; tenth < 10; tenth++) {
      client.getAll(keys("q" + tenth + "-", 100));
      world.runFor(Duration.ofMillis(100));
    }

    assertThat(a.stores().valuesRead).isEqualTo(128);
  }

  @Test
  void missesThatQueueForAFailingStoreAreToldOfThatAndNotOfOverload() {
    storage.setDown(true);
    await(client.get("first"));
    a.stores().reads.shut();
    List<CompletableFuture<String>> flood = client.getAll(keys("q", 200));
    world.runFor(Duration.ofMillis(300));

    assertThat(flood.stream().filter(CompletableFuture::isDone).map(this::await))
        .containsOnly("UNAVAILABLE");
  }

  @Test
  void aMissWhoseReaderHasLeftIsNotSentFromAQueueButIsKeptIfThereIsNone() {
    Runnable storageSpeedsUp = a.stores().reads.shut();
    client.getAll(keys("first", 128));
    settle();
    client.timeoutMillis = 10;
    CompletableFuture<String> hasty = client.get("hasty");
    world.runFor(Duration.ofMillis(50));
    storageSpeedsUp.run();
    assertThat(await(hasty)).isEqualTo("OVERLOADED");
    assertThat(a.stores().valuesRead).isEqualTo(128);

    client.timeoutMillis = 0;
    assertThat(await(client.get("hasty"))).isEqualTo("absent");
  }

  @Test
  void aDeputyDropsTheQueuedReadsOfALinkThatHasClosed() {
    RawClient leaving = clientOf(b);
    Runnable storageSpeedsUp = b.stores().reads.shut();
    leaving.read(
        true,
        Arrays.stream(keys("k", 200))
            .map(key -> new RawClient.Ask(Key.of(key), Version.ABSENT, false))
            .toList());
    settle();

    leaving.close();
    settle();
    storageSpeedsUp.run();
    world.runFor(Duration.ofSeconds(1));

    assertThat(b.stores().valuesRead).isEqualTo(64);
  }

  @Test
  void anOwnerKeepsItsReadersWhileStorageAnswersAnotherLoop() {
    List<String> elsewhere =
        Arrays.stream(keys("other", 100)).filter(key -> loopOf(key) != loopOf("k")).toList();
    elsewhere.forEach(key -> seed(key, "o"));
    seed("k", "v");
    a.owner().showDeputy(b.identity());
    Runnable letReadsReturn = a.stores().reads.shut();
    CompletableFuture<String> slow = client.get("k");
    settle();
    a.stores().reads.bypass();
    for (String key : elsewhere.subList(0, 20)) {
      assertThat(await(client.get(key))).isEqualTo("o");
      world.runFor(Duration.ofMillis(100));
    }

    letReadsReturn.run();
    assertThat(await(slow)).isEqualTo("v");
  }

  private int loopOf(String key) {
    return a.cache().shared().entries().partitionOf(Key.of(key).position());
  }

  @Test
  void aHugeReplyWaitsForAClientThatDoesNotRead() {
    String[] keys = keys("k", 40);
    String value = "x".repeat(1 << 20);
    for (String key : keys) {
      seed(key, value);
    }
    settle();
    for (int round = 0; round < 2; round++) { // As misses, and then as hits.
      world.wires().hold("a", client.process.name());
      long hitsBefore = a.cache().count(Count.HITS);
      List<CompletableFuture<String>> answers = client.getAll(keys);
      world.runFor(Duration.ofSeconds(1));
      assertThat(a.cache().count(Count.HITS) - hitsBefore).isLessThan(8);

      world.wires().heal();
      assertThat(answers.stream().map(this::await).map(String::length))
          .containsOnly(value.length());
    }
  }

  @Test
  void aValueTooLargeToCacheIsStillServed() {
    String value = "x".repeat(12 << 20);
    committed(client.put("k", value));

    assertThat(await(client.get("k")).length()).isEqualTo(value.length());
    assertThat(a.cache().stats().entries()).isZero();
  }

  @Test
  void aScanPagesThroughAllThatStorageHolds() {
    for (String key : keys("k", 1500)) {
      seed(key, "v");
    }
    Reply.Page first = (Reply.Page) await(client.call(new Request.Scan(Interval.ALL, null)));
    Reply.Page second =
        (Reply.Page)
            await(client.call(new Request.Scan(Interval.ALL, first.rows().getLast().key())));

    assertThat(List.of(first.more(), second.more())).containsExactly(true, false);
    assertThat(first.rows().size() + second.rows().size()).isEqualTo(1500);
  }

  @Test
  void statisticsNameTheHottestKeyOnlyToThoseWhoMayRead() {
    seed("hot", "v");
    for (int i = 0; i < 2000; i++) {
      seed("cold" + i, "v");
      await(client.getAll("hot", "cold" + i).getLast());
    }
    CacheStats stats = (CacheStats) await(client.call(new Request.Stats()));

    assertThat(stats.hotKeys()).extracting(CacheStats.HotKey::key).containsExactly(Key.of("hot"));
    assertThat(stats.count(Count.READS)).isEqualTo(4000);
    assertThat(stats.count(Count.STORAGE_READS)).isEqualTo(2001);
    assertThat(stats.reads().p50Micros()).isPositive();

    client.process.appearAs(new Peer("simulated", "operator", Role.CLIENT, Set.of(Right.ADMIN)));
    CacheStats forOperator = (CacheStats) await(client.call(new Request.Stats()));
    assertThat(forOperator.hotKeys()).isEmpty();
    assertThat(forOperator.count(Count.READS)).isEqualTo(4000);
    assertThat(await(client.call(new Request.Hot())))
        .isEqualTo(new Reply.Refused(Refusal.FORBIDDEN, epoch()));
  }

  @Test
  void eachRequestNeedsItsRight() {
    Reply forbidden = new Reply.Refused(Refusal.FORBIDDEN, epoch());
    client.process.appearAs(new Peer("simulated", "reader", Role.CLIENT, Set.of(Right.READ)));
    assertThat(await(client.put("k", "v"))).isEqualTo(forbidden);
    assertThat(await(client.get("k"))).isEqualTo("absent");

    client.process.appearAs(new Peer("simulated", "writer", Role.CLIENT, Set.of(Right.WRITE)));
    assertThat(await(client.call(new Request.Read(1, false, new AskBatch(0)))))
        .isEqualTo(forbidden);
    assertThat(await(client.call(new Request.Scan(Interval.ALL, null)))).isEqualTo(forbidden);
    assertThat(await(client.call(new Request.Stats()))).isEqualTo(forbidden);
  }

  private static String[] keys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toArray(String[]::new);
  }
}
