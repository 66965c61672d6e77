package dev.rangefence.cache;

import static dev.rangefence.protocol.Condition.IF_ABSENT;
import static dev.rangefence.protocol.Condition.IF_PRESENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Condition;
import dev.rangefence.protocol.Fingerprint;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class BatchesTest extends Story {
  private static final String X = "{t}/x";
  private static final String Y = "{t}/y";
  private static final String SCHEMA = "{t}/schema";
  private static final String TABLES = "{t}/tables/";

  @AfterEach
  void structuresAreSound() {
    a.cache().checkInvariants();
    b.cache().checkInvariants();
  }

  @Test
  void oneFailedCheckLeavesEveryKeyAsItWas() {
    seed(X, "old");

    CacheMessage reply =
        await(send(both("new").check(X, IF_PRESENT).check("{t}/missing", IF_PRESENT)));

    assertThat(reply).isEqualTo(new Reply.Conflict(Key.of("{t}/missing"), Version.ABSENT));
    assertThat(storedPair()).containsExactly("old", "absent");
    assertThat(a.cache().count(Count.STORAGE_WRITES)).isZero();
  }

  @Test
  void aBatchIsOneStorageWriteAndSaysWhatItRemoved() {
    seed(X, "old");

    Reply.Committed done =
        (Reply.Committed) await(send(new Draft().delete(X).delete("{t}/missing").put(Y, "new")));

    assertThat(done.removed()).containsExactly(Key.of(X));
    assertThat(storedPair()).containsExactly("absent", "new");
    assertThat(storage.peek(Key.of(Y)).version()).isEqualTo(done.version());
    assertThat(a.cache().count(Count.STORAGE_WRITES)).isOne();
  }

  @Test
  void checkingAndDeletingManyColdKeysReadsNoValue() {
    Draft draft = new Draft();
    List<String> keys = IntStream.range(100, 200).mapToObj(i -> TABLES + i).toList();
    keys.forEach(key -> seed(key, "large"));
    keys.forEach(key -> draft.check(key, IF_PRESENT).delete(key));

    assertThat(((Reply.Committed) await(send(draft))).removed()).map(Key::toUtf8).isEqualTo(keys);
    assertThat(a.stores().valuesRead).isZero();
  }

  @Test
  void noKeyOfABatchIsAHitWhileItsOutcomeIsOpen() {
    committed(send(both("old")));
    Runnable letCommitReturn = a.stores().writes.shut();
    a.stores().reads.shut();
    send(both("new"));
    settle();

    List<CompletableFuture<String>> answers = client.getAll(X, Y);
    settle();
    assertThat(answers).noneMatch(CompletableFuture::isDone);

    letCommitReturn.run();
    assertThat(answers).map(this::await).containsExactly("new", "new");
  }

  @Test
  void nothingIsWrittenUntilEveryKeysLeaseIsBack() {
    committed(send(both("old")));
    RawClient holder = clientOf(a);
    assertThat(await(holder.lease(Y))).isTrue();
    holder.acknowledges = false;

    CompletableFuture<CacheMessage> batch = send(both("new"));
    world.runFor(Duration.ofMillis(100));

    assertThat(storedPair()).containsExactly("old", "old");
    assertThat(await(clientOf(a).lease(X))).as("the other key gets no new lease").isFalse();
    committed(batch);
    assertThat(await(clientOf(a).lease(X))).isTrue();
  }

  @Test
  void aBatchThatStallsPastAMoveIsRefusedWhole() {
    committed(send(both("old")));
    storage.holdWrites();
    CompletableFuture<CacheMessage> stalled = send(both("late"));
    settle();

    move(a, b);
    storage.releaseWrites();

    assertThat(await(stalled)).isNotInstanceOf(Reply.Committed.class);
    assertThat(storedPair()).containsExactly("old", "old");
  }

  @Test
  void ofTwoBatchesThatEachCheckWhatTheOtherWritesOneFails() {
    Condition unchanged = new Condition.IfVersion(committed(send(both("on call"))));
    Runnable letCommitReturn = a.stores().writes.shut();

    CompletableFuture<CacheMessage> first = send(new Draft().check(Y, unchanged).put(X, "off"));
    CompletableFuture<CacheMessage> second = send(new Draft().check(X, unchanged).put(Y, "off"));
    settle();
    letCommitReturn.run();

    assertThat(await(second)).isEqualTo(new Reply.Conflict(Key.of(X), committed(first)));
    assertThat(storedPair()).containsExactly("off", "on call");
  }

  @Test
  void aCheckedKeyStaysAsItIsForAsLongAsTheBatchCanLand() {
    committed(client.put(SCHEMA, "exists"));
    storage.holdWrites();
    CompletableFuture<CacheMessage> create = send(createTable("a"));
    CompletableFuture<CacheMessage> drop = client.put(SCHEMA, null);

    assertThat(await(drop)).isEqualTo(new Reply.Refused(Refusal.UNAVAILABLE, epoch()));
    assertThat(await(client.get(SCHEMA))).as("and is still a hit").isEqualTo("exists");

    storage.releaseWrites();
    committed(create);
    assertThat(stored(SCHEMA)).isEqualTo("exists");
  }

  @Test
  void batchesThatOnlyCheckTheSameKeyCommitSideBySideOnAServerThatHasJustStarted() {
    committed(client.put(SCHEMA, "exists"));

    long before = a.cache().count(Count.STORAGE_WRITES);
    a.stores().writes.shut();

    IntStream.range(0, 20).forEach(i -> send(createTable("t" + i)));
    settle();

    assertThat(a.cache().count(Count.STORAGE_WRITES)).isEqualTo(before + 20);
  }

  @Test
  void aWideBatchIsNotOvertakenByAStreamOfNarrowWrites() {
    Runnable letCommitReturn = a.stores().writes.shut();
    client.put(X, "before");
    CompletableFuture<CacheMessage> wide = send(both("wide").check(Y, IF_ABSENT));
    List<CompletableFuture<CacheMessage>> later = new ArrayList<>();
    IntStream.range(0, 10).forEach(_ -> later.add(client.put(Y, "after")));
    settle();

    letCommitReturn.run();

    Version version = committed(wide);
    assertThat(later).allMatch(write -> committed(write).isAbove(version));
  }

  @Test
  void queuedBatchesOfTheSameKeysCommitAsOneInWhateverOrderTheyNameThem() {
    Runnable letCommitReturn = a.stores().writes.shut();
    List<CompletableFuture<CacheMessage>> writes =
        IntStream.range(0, 10)
            .mapToObj(i -> i % 2 == 0 ? both("v" + i) : new Draft().put(Y, "v" + i).put(X, "v" + i))
            .map(this::send)
            .toList();
    settle();

    letCommitReturn.run();

    assertThat(writes.stream().map(this::committed)).isSorted().doesNotHaveDuplicates();
    assertThat(storedPair()).containsExactly("v9", "v9");
    assertThat(a.cache().count(Count.STORAGE_WRITES)).isEqualTo(2);
  }

  @Test
  void writesThatShareOnlySomeKeysNeedOneCommitForEachSetOfKeys() {
    Runnable letCommitReturn = a.stores().writes.shut();
    List<CompletableFuture<CacheMessage>> writes =
        IntStream.range(0, 11)
            .mapToObj(i -> i % 2 == 0 ? new Draft().put(X, "v" + i) : both("v" + i))
            .map(this::send)
            .toList();
    settle();

    letCommitReturn.run();

    assertThat(writes.stream().map(this::committed)).doesNotHaveDuplicates();
    assertThat(committed(writes.get(9))).isLessThan(committed(writes.get(2)));
    assertThat(storedPair()).containsExactly("v10", "v9");
    assertThat(a.cache().count(Count.STORAGE_WRITES)).isEqualTo(3);
  }

  @Test
  void writesThatCommitAsOneNeverSkipACheckBetweenThem() {
    Runnable letCommitReturn = a.stores().writes.shut();
    client.put(X, "first");
    client.put(X, null);
    CompletableFuture<CacheMessage> between = send(new Draft().check(X, IF_ABSENT).put(Y, "v"));
    client.put(X, "last");
    settle();

    letCommitReturn.run();

    committed(between);
  }

  @Test
  void aLongLineOfConflictsDoesNotOverflowTheStack() {
    Runnable letCommitReturn = a.stores().writes.shut();
    client.put(X, "first");
    List<CompletableFuture<CacheMessage>> losers =
        IntStream.range(0, 10_000).mapToObj(_ -> client.put(X, "", IF_ABSENT)).toList();
    settle();

    letCommitReturn.run();

    assertThat(await(losers.getLast())).isInstanceOf(Reply.Conflict.class);
  }

  @Test
  void aBatchWithChecksAloneWaitsForTheWritesBeforeItAndStoresNothing() {
    Runnable letCommitReturn = a.stores().writes.shut();
    client.put(X, "v");
    CompletableFuture<CacheMessage> checks =
        send(new Draft().check(X, IF_PRESENT).check(Y, IF_ABSENT));
    settle();

    letCommitReturn.run();

    assertThat(committed(checks)).isEqualTo(Version.ABSENT);
    assertThat(a.cache().count(Count.STORAGE_WRITES)).isOne();
  }

  @Test
  void aDeposedOwnerPassesNoCheck() {
    committed(send(new Draft().check(TABLES, Fingerprint.EMPTY)));
    a.owner().setLeaseLeft(Duration.ZERO);
    grant(b);
    committed(clientOf(b).put(TABLES + "a", "v"));

    assertThat(await(send(new Draft().check(TABLES, Fingerprint.EMPTY))))
        .isInstanceOf(Reply.Refused.class);
  }

  @Test
  void aDropThatArrivesWhileACreateIsAtStorageFails() {
    committed(client.put(SCHEMA, "exists"));
    storage.holdWrites();
    CompletableFuture<CacheMessage> create = send(createTable("a"));
    CompletableFuture<CacheMessage> drop = send(dropSchemaIfEmpty());
    world.runFor(Duration.ofMillis(100));

    storage.releaseWrites();

    committed(create);
    assertThat(await(drop)).isEqualTo(new Reply.Conflict(Key.of(TABLES), Version.ABSENT));
  }

  @Test
  void noKeyAppearsUnderAPrefixWhileItIsBeingChecked() {
    committed(client.put(SCHEMA, "exists"));
    Runnable letListReturn = a.stores().lists.shut();
    CompletableFuture<CacheMessage> drop = send(dropSchemaIfEmpty());
    CompletableFuture<CacheMessage> unchecked = client.put(TABLES + "a", "v");
    CompletableFuture<CacheMessage> create = send(createTable("b"));
    CompletableFuture<CacheMessage> elsewhere = client.put("{t}/tablesque", "v");
    settle();
    assertThat(elsewhere).isDone();
    assertThat(unchecked).isNotDone();

    letListReturn.run();

    assertThat(committed(unchecked)).isGreaterThan(committed(drop));
    assertThat(await(create)).isInstanceOf(Reply.Conflict.class);
  }

  @Test
  void aCreateThatStallsPastAMoveCannotLandAfterTheNextOwnersDrop() {
    committed(client.put(SCHEMA, "exists"));
    storage.holdWrites();
    CompletableFuture<CacheMessage> create = send(createTable("a"));
    settle();
    move(a, b);

    CompletableFuture<CacheMessage> drop = clientOf(b).write(dropSchemaIfEmpty().done());
    settle();
    storage.releaseWrites();

    committed(drop);
    assertThat(await(create)).isNotInstanceOf(Reply.Committed.class);
    assertThat(stored(TABLES + "a")).isEqualTo("absent");
  }

  @Test
  void aDropThatWasCheckedBeforeTheRangeLeftAndCameBackIsNotApplied() {
    committed(client.put(SCHEMA, "exists"));
    Runnable letListReturn = a.stores().lists.shut();
    CompletableFuture<CacheMessage> drop = send(dropSchemaIfEmpty());
    settle();
    a.stores().lists.bypass();
    move(a, b);
    committed(clientOf(b).write(createTable("a").done()));
    move(b, a);

    letListReturn.run();

    assertThat(await(drop)).isInstanceOf(Reply.Refused.class);
    assertThat(await(clientOf(a).write(dropSchemaIfEmpty().done())))
        .isInstanceOf(Reply.Conflict.class);
  }

  @Test
  void aListingOfManyPagesIsUnchangedUntilAnyOfItsKeysIsWritten() {
    SortedMap<String, Version> written = new TreeMap<>();
    for (int first = 0; first < 3000; first += 1000) {
      List<String> keys = IntStream.range(first, first + 1000).mapToObj(i -> TABLES + i).toList();
      Draft draft = new Draft();
      keys.forEach(key -> draft.put(key, ""));
      Version version = committed(send(draft));
      keys.forEach(key -> written.put(key, version));
    }
    Fingerprint listed = Fingerprint.EMPTY;
    for (String key : written.keySet()) {
      listed = listed.plus(Key.of(key), written.get(key));
    }
    move(a, b);
    RawClient next = clientOf(b);
    Draft seal = new Draft().check(TABLES, listed).put(X, "sealed");

    committed(next.write(seal.done()));
    committed(next.put(TABLES + "999", ""));

    assertThat(await(next.write(seal.done()))).isInstanceOf(Reply.Conflict.class);
  }

  @Test
  void aStampShowsThatAKeyWasCreatedAndDeletedAgain() {
    Draft ask = new Draft().check(X, new Condition.IfStamp(Version.ABSENT));
    Version stamp = ((Reply.Conflict) await(send(ask))).current();
    Draft guarded = new Draft().check(X, new Condition.IfStamp(stamp)).put(Y, "v");
    committed(send(guarded));

    committed(client.put(X, "granted"));
    committed(send(new Draft().delete(X)));

    assertThat(await(send(guarded))).isInstanceOf(Reply.Conflict.class);
    move(a, b);
    assertThat(await(clientOf(b).write(guarded.done()))).isInstanceOf(Reply.Conflict.class);
  }

  private static Draft both(String value) {
    return new Draft().put(X, value).put(Y, value);
  }

  private static Draft createTable(String name) {
    return new Draft().check(SCHEMA, IF_PRESENT).put(TABLES + name, "table");
  }

  private static Draft dropSchemaIfEmpty() {
    return new Draft().check(TABLES, Fingerprint.EMPTY).delete(SCHEMA);
  }

  private CompletableFuture<CacheMessage> send(Draft draft) {
    return client.write(draft.done());
  }

  private List<String> storedPair() {
    return List.of(stored(X), stored(Y));
  }
}
