package dev.rangefence.cache;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Absence;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.CrowdVerdict;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.map.CacheServer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A owns a crowded key, and B repeats it for a member of the crowd (R9 to R11). */
final class RepeatersTest extends Story {
  private static final Key KEY = Key.of("k");
  private static final CrowdVerdict CROWDED = new CrowdVerdict(KEY.hashCode(), true);
  private static final CrowdVerdict DISPERSED = new CrowdVerdict(KEY.hashCode(), false);

  private final RawClient member = memberAt(b);

  private RawClient memberAt(Node node) {
    RawClient made = clientOf(node);
    made.inCrowd = true;
    return made;
  }

  @BeforeEach
  void storeTheKey() {
    a.owner().showDeputy(b.identity());
    committed(client.put("k", "old"));
  }

  private List<RawClient> readBy(int clients) {
    List<RawClient> all = Stream.generate(() -> clientOf(a)).limit(clients).toList();
    settle();
    all.forEach(each -> each.get("k"));
    settle();
    return all;
  }

  private void gatherACrowd() {
    readBy(100);
  }

  private void pingFor(Duration time) {
    for (long passed = 0; passed < time.toMillis(); passed += 50) {
      await(member.call(new Request.Ping()));
      world.runFor(ofMillis(50));
    }
  }

  @Test
  void aRepeaterWithALeaseAnswersInAFrameOfHitsAndAsksNobody() {
    assertThat(await(member.get("k"))).isEqualTo("old");
    long asked = a.cache().count(Count.READS);

    assertThat(await(member.answer("k")).simultaneous()).isTrue();
    assertThat(await(member.get("k"))).isEqualTo("old");
    assertThat(a.cache().count(Count.READS)).isEqualTo(asked);
    assertThat(b.cache().count(Count.STORAGE_READS)).isZero();
    assertThat(b.cache().count(Count.REPEATED_READS)).isEqualTo(3);
  }

  @Test
  void aWriteEndsTheRepeatersLease() {
    await(member.get("k"));
    committed(client.put("k", "new"));

    assertThat(await(member.get("k"))).isEqualTo("new");
  }

  @Test
  void readersWhoComeTogetherShareOneQuestion() {
    long asked = a.cache().count(Count.READS);
    List<CompletableFuture<String>> reads =
        Stream.generate(() -> member.get("k")).limit(50).toList();
    settle();

    assertThat(reads).allSatisfy(read -> assertThat(read).isCompletedWithValue("old"));
    assertThat(a.cache().count(Count.READS)).isEqualTo(asked + 1);
  }

  @Test
  void aReaderWhoComesAfterTheQuestionLeftTakesNoUnleasedAnswer() {
    await(member.get("k"));
    storage.holdWrites();
    CompletableFuture<CacheMessage> write = client.put("k", "new");
    settle();
    world.wires().hold("a", "b");
    CompletableFuture<String> early = member.get("k");
    settle();
    storage.releaseWrites();
    committed(write);
    CompletableFuture<String> late = member.get("k");
    settle();
    world.wires().heal();

    assertThat(await(early)).isEqualTo("old");
    assertThat(await(late)).isEqualTo("new");
  }

  @Test
  void aWriteWaitsUntilTheRepeatersClientHasAcknowledged() {
    assertThat(await(member.lease("k"))).isTrue();
    member.acknowledges = false;
    CompletableFuture<CacheMessage> write = client.put("k", "new");
    world.runFor(ofMillis(50));
    assertThat(stored("k")).isEqualTo("old");

    member.call(new Request.Recalled(member.recalls.getLast().number()));
    settle();
    assertThat(write).isDone();
  }

  @Test
  void aMoveWaitsUntilTheRepeatersClientHasAcknowledgedAndTheRepeaterThenFollowsTheKey() {
    Node c = node("c", 1 << 20);
    await(member.lease("k"));
    member.acknowledges = false;
    CompletableFuture<Void> release = a.owner().beginRelease();
    world.runFor(ofMillis(50));
    assertThat(release).isNotDone();

    await(release);
    a.owner().release();
    grant(c);
    committed(clientOf(c).put("k", "new"));
    assertThat(await(member.get("k"))).isEqualTo("new");
    assertThat(b.cache().count(Count.STORAGE_READS)).isZero();
  }

  @Test
  void aSubleaseLastsWhileItsCrowdDoesThoughTheRepeaterSeesNoRead() {
    gatherACrowd();
    assertThat(await(member.lease("k"))).isTrue();
    for (int second = 0; second < 10; second++) {
      client.call(new Request.CopyRead(KEY, 1024));
      pingFor(ofSeconds(1));
    }
    assertThat(member.recalls).isEmpty();

    pingFor(ofSeconds(12));
    assertThat(member.recalls).hasSize(1);
    assertThat(a.cache().stats().readLeases()).isZero();
  }

  @Test
  void aRepeaterThatIsCutOffRecallsItsSubleasesAndThenAnswersFromStorage() {
    await(member.lease("k"));
    world.wires().hold("a", "b");
    CompletableFuture<CacheMessage> write = client.put("k", "new");

    pingFor(ofMillis(500));
    assertThat(member.recalls).as("half a second before the write can land").hasSize(1);
    assertThat(await(member.lease("k"))).isFalse();
    pingFor(ofMillis(450));
    assertThat(stored("k")).isEqualTo("old");
    pingFor(ofMillis(100));
    assertThat(write).isDone();
    assertThat(await(member.get("k"))).isEqualTo("new");
  }

  @Test
  void aRepeaterWhoseStorageIsSilentStillTakesItsOwnersLateAnswer() {
    b.stores().reads.shut();
    world.wires().hold("a", "b");
    CompletableFuture<String> early = member.get("k");
    world.runFor(ofMillis(60));
    CompletableFuture<String> late = member.get("k");
    settle();

    world.wires().heal();
    settle();

    assertThat(List.of(early, late)).allMatch(read -> "old".equals(read.getNow(null)));
  }

  @Test
  void aRepeaterWhoseStorageIsSilentAsksAgainIfTheOwnerHasDeclined() {
    b.stores().reads.shut();
    await(a.owner().beginRelease());
    a.owner().release();
    a.stores().reads.fail();
    CompletableFuture<String> read = member.get("k");
    settle();
    assertThat(read).isNotDone();

    a.stores().reads.bypass();
    world.runFor(ofMillis(250));

    assertThat(read).isCompletedWithValue("old");
  }

  @Test
  void aRepeaterThatHearsNeitherTheOwnerNorStorageSendsItsReadersAwayAndThenAtOnce() {
    b.owner().showDeputy(node("c", 1 << 20).identity());
    b.stores().reads.shut();
    world.wires().hold("a", "b");
    CompletableFuture<String> first = member.get("k");
    world.runFor(ofMillis(600));
    assertThat(first).isCompletedWithValue("UNAVAILABLE");

    member.get("k"); // One read at a time goes on, to notice the end of the silence.
    CompletableFuture<String> next = member.get("k");
    settle();
    assertThat(next).isCompletedWithValue("UNAVAILABLE");
  }

  @Test
  void nothingIsSubletUnderAnOwnersLeaseThatIsAboutToEnd() {
    a.owner().setLeaseLeft(ofMillis(540));

    assertThat(await(member.lease("k"))).isFalse();
    assertThat(await(member.answer("k")).simultaneous()).as("the repeater's own lease").isTrue();
  }

  @Test
  void aBrokenLinkToTheOwnerEndsTheSubleases() {
    await(member.lease("k"));
    world.wires().reset("a", "b");
    world.runFor(ofMillis(150));

    assertThat(member.recalls).hasSize(1);
    committed(client.put("k", "new"));
    assertThat(await(member.get("k"))).isEqualTo("new");
  }

  @Test
  void aRepeaterThatWasSuspendedFindsOutByTheWallClock() {
    await(member.get("k"));
    world.wires().hold("a", "b");
    b.process().suspend();
    committed(client.put("k", "new"));
    b.process().resume();

    assertThat(await(member.get("k"))).isEqualTo("new");
  }

  @Test
  void aServerThatLeavesGivesItsLeasesBackOnceItsClientsHave() {
    await(member.lease("k"));
    member.acknowledges = false;
    b.process().run(() -> b.cache().leave());
    settle();
    CompletableFuture<CacheMessage> write = client.put("k", "new");
    world.runFor(ofMillis(50));
    assertThat(write).isNotDone();

    member.call(new Request.Recalled(member.recalls.getLast().number()));
    settle();
    assertThat(write).isDone();
  }

  @Test
  void anAbsenceKeepsItsOwnersBound() {
    Version deleted = committed(client.put("k", null));
    Request read =
        new Request.Read(epoch(), false, new AskBatch(1).add(KEY, 0, false).markCrowded());
    List<Version> seen =
        Stream.generate(() -> (Reply.Answers) await(member.call(read)))
            .limit(2)
            .map(reply -> Version.decode(reply.answers().encodedVersion(0)))
            .toList();
    Version deletedAgain = committed(client.put("k", null));

    assertThat(seen).allMatch(it -> Absence.lasts(it, deleted) && !Absence.lasts(it, deletedAgain));
  }

  /** The owner's age ends at its lookup, and the key may have come and gone before its grant. */
  @Test
  void aLeasedAbsenceIsNoOlderThanItsLease() {
    committed(client.put("k", null));
    world.runFor(ofSeconds(10));
    assertThat(await(client.answer("k")).age()).isGreaterThan(ofSeconds(8));
    world.wires().hold("a", "b");
    CompletableFuture<RawClient.Answer> early = member.answer("k");
    settle();
    CompletableFuture<RawClient.Answer> late = member.answer("k");
    settle();
    world.wires().heal();
    await(early);
    assertThat(await(late).age()).isLessThan(ofMillis(5));

    world.runFor(ofMillis(100));
    RawClient.Answer hit = await(member.answer("k"));
    assertThat(hit.simultaneous()).isTrue();
    assertThat(hit.age()).isBetween(ofMillis(80), ofMillis(100));
  }

  @Test
  void anAgeLosesAMarginForEachClockThatItPasses() {
    world.runFor(ofSeconds(10));

    assertThat(await(member.answer("k")).age()).isBetween(ofMillis(8000), ofMillis(8200));
  }

  @Test
  void aRepeaterChecksItsClientsRightsAndTakesItsSubleasesWhenTheyChange() {
    member.restrictTo("k");
    assertThat(await(member.lease("k"))).isTrue();
    member.restrictTo("other");

    assertThat(await(member.get("k"))).isEqualTo("FORBIDDEN");
    settle();
    assertThat(member.recalls).hasSize(1);
  }

  @Test
  void onlyACacheServerGetsARepeatersTerm() {
    assertThat(await(client.call(new Request.Repeating(KEY, 1))))
        .isInstanceOfSatisfying(
            Reply.Refused.class, refused -> assertThat(refused.why()).isEqualTo(Refusal.FORBIDDEN));
  }

  @Test
  void aKeyThatManyClientsReadIsCrowdedAndOnlyThoseWhoKnowItGetLeases() {
    gatherACrowd();

    assertThat(await(client.lease("k"))).isFalse();
    assertThat(client.verdicts).containsExactly(CROWDED);
    assertThat(await(memberAt(a).lease("k"))).isTrue();
  }

  @Test
  void aReadOfACrowdedKeyThatWouldWaitAtItsOwnerIsSentAwayUnlessItsClientKnows() {
    gatherACrowd();
    storage.holdWrites();
    client.put("k", "new");
    settle();

    assertThat(await(client.get("k"))).isEqualTo("CROWDED");
    assertThat(await(memberAt(a).get("k"))).isEqualTo("old");
  }

  @Test
  void aFewBusyClientsAreNoCrowd() {
    List<RawClient> few = readBy(40);
    for (int round = 0; round < 50; round++) {
      few.forEach(each -> each.get("k"));
      settle();
    }

    assertThat(few).allMatch(each -> each.verdicts.isEmpty());
  }

  @Test
  void aCrowdThatFormsAmongLeaseHoldersIsRecalledGradually() {
    List<RawClient> holders = Stream.generate(() -> clientOf(a)).limit(100).toList();
    for (RawClient each : holders) {
      assertThat(await(each.lease("k"))).isTrue();
      world.runFor(ofMillis(4));
    }
    holders.subList(0, 5).forEach(each -> each.call(new Request.CopyRead(KEY, 1024)));

    world.runFor(ofMillis(100));
    assertThat(a.cache().count(Count.LEASES_RECALLED)).isBetween(1L, 25L);
    world.runFor(ofSeconds(1));
    assertThat(a.cache().count(Count.LEASES_RECALLED)).isEqualTo(100);
  }

  @Test
  void aClientOfTheLastReleaseIsStillGivenLeases() {
    gatherACrowd();
    RawClient old =
        new RawClient(
            world.process("old", Role.CLIENT).runRelease(ClusterVersion.V0_4), "a", a.clock());

    assertThat(await(old.lease("k"))).isTrue();
    assertThat(old.verdicts).isEmpty();
  }

  @Test
  void noKeyIsCrowdedUntilTheUpgradeIsFinished() {
    a.owner().clusterVersion = ClusterVersion.V0_4;
    gatherACrowd();

    assertThat(await(client.lease("k"))).isTrue();
    assertThat(client.verdicts).isEmpty();
  }

  @Test
  void aClientWhoseCrowdHasGoneIsSentBackToTheOwner() {
    gatherACrowd();
    await(member.get("k"));
    await(member.get("k"));
    assertThat(member.verdicts).isEmpty();

    world.runFor(ofSeconds(10));
    await(member.get("k"));
    await(member.get("k"));
    assertThat(member.verdicts).contains(DISPERSED);
  }

  private void showBOnTheMachineOfA() {
    Address beside = new Address(a.identity().address().host(), a.identity().address().port() + 1);
    a.owner().showGone(b.identity());
    a.owner().showDeputy(new CacheServer(b.identity().id() + 1, "b", beside));
  }

  private void waitForCores(int times, Duration each) {
    a.clock().countCoreWaits(times, each);
    world.runFor(ofSeconds(1));
  }

  @Test
  void noKeyIsCrowdedWhileAllServersShareFullCores() {
    showBOnTheMachineOfA();
    waitForCores(1000, ofMillis(1));
    assertThat(readBy(100)).allMatch(each -> each.verdicts.isEmpty());
    assertThat(await(client.lease("k"))).isTrue();

    waitForCores(1000, ofNanos(150_000));
    assertThat(readBy(100))
        .as("while the waits are middling")
        .allMatch(it -> it.verdicts.isEmpty());

    waitForCores(1000, ofNanos(20_000));
    assertThat(readBy(100)).anyMatch(each -> each.verdicts.contains(CROWDED));
  }

  @Test
  void aCrowdGoesBackToItsOwnerOnceTheirSharedCoresAreFull() {
    showBOnTheMachineOfA();
    gatherACrowd();
    keepTheCrowdFor4Seconds(ofNanos(150_000));
    assertThat(member.verdicts).isEmpty();

    keepTheCrowdFor4Seconds(ofMillis(1));
    assertThat(member.verdicts).contains(DISPERSED);
  }

  private void keepTheCrowdFor4Seconds(Duration eachWaitForACore) {
    for (int second = 0; second < 4; second++) {
      client.call(new Request.CopyRead(KEY, 4096));
      waitForCores(1000, eachWaitForACore);
      await(member.get("k"));
    }
  }

  @Test
  void aFewLongWaitsForACoreDoNotMakeTheCoresFull() {
    showBOnTheMachineOfA();
    waitForCores(10, ofMillis(5));

    assertThat(readBy(100)).anyMatch(each -> each.verdicts.contains(CROWDED));
  }

  @Test
  void anOwnerThatLacksACoreOnAMachineOfItsOwnStillSendsItsCrowdAway() {
    waitForCores(1000, ofMillis(1));

    assertThat(readBy(100)).anyMatch(each -> each.verdicts.contains(CROWDED));
  }

  @Test
  void aLargeValueIsNotRepeated() {
    gatherACrowd();
    await(member.get("k"));
    committed(client.put("k", "v".repeat(Request.Read.LARGE_BYTES)));

    assertThat(await(member.get("k"))).hasSize(Request.Read.LARGE_BYTES);
    await(member.get("k"));
    assertThat(member.verdicts).contains(DISPERSED);
    assertThat(await(client.lease("k"))).isTrue();
  }

  @Test
  void keysBeyondARepeatersRoomAreStillAnswered() {
    String[] keys = IntStream.range(0, 1000).mapToObj(i -> "key" + i).toArray(String[]::new);
    String value = "v".repeat(300_000);
    for (int i = 0; i < 40; i++) {
      committed(client.put(keys[i], value));
      assertThat(await(member.get(keys[i]))).isEqualTo(value);
    }
    committed(client.put(keys[39], "new"));
    committed(client.put(keys[999], "new"));

    List<CompletableFuture<String>> reads = member.getAll(keys);
    assertThat(List.of(await(reads.get(39)), await(reads.get(999)))).containsOnly("new");
    assertThat(b.cache().count(Count.REPEATED_READS)).isLessThanOrEqualTo(40 + 256 + 40);
  }
}
