package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Witnesses.Answer;
import dev.rangefence.raft.Witnesses.Occasion;
import dev.rangefence.raft.Witnesses.Question;
import dev.rangefence.raft.fake.FakeGroup;
import dev.rangefence.storage.group.Group;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.replicated.ReplicatedStore;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** G11: what a replica that starts without a leader is told, at the worst moments. */
final class WitnessStoriesTest {
  private static final Key KEY = Key.of("door");
  private static final Bytes OPEN = Bytes.utf8("open");
  private static final WriteResult APPLIED = new WriteResult.Applied();

  private SimStorage storage;
  private SimWorld world;
  private Token token;
  private int id;
  private FakeGroup group;
  private String leader;
  private String asker;

  @BeforeEach
  void prepare(@TempDir Path folder) {
    storage = new SimStorage(11, folder).up();
    world = storage.world;
    token = storage.own();
    id = storage.tabletOf(KEY).group();
    group = storage.raft.group(Group.nameOf(id));
    leader = storage.leaderOf(KEY);
    asker = leader.equals("storage-1") ? "storage-2" : "storage-1";
    world.runFor(Duration.ofSeconds(1));
  }

  @Test
  void aWriteThatOnlyItsCacheServerKnowsOfIsInTheAnswer() {
    world.wires().hold(leader, "controller-*");
    world.runFor(Duration.ofSeconds(10));
    world.wires().hold("cache-1", "controller-*");
    LogPoint written = write(1);

    CompletableFuture<Answer> answer = ask(Occasion.UNVOUCHED, 0);
    world.runFor(Duration.ofSeconds(3));
    assertThat(answer).as("while the cache server has not been heard").isNotDone();
    world.wires().release("cache-1", "controller-*");

    assertThat(world.await(answer).acknowledged()).isEqualTo(written);
  }

  @Test
  void theMarkOutlivesEveryProcessThatKnewIt() {
    LogPoint written = write(1);
    world.runFor(Duration.ofMillis(120));
    world.process("cache-1", Role.CACHE).crash();
    List.copyOf(storage.processes.keySet()).forEach(storage::crash);
    long start = world.nowNanos();
    SimStorage.CONTROLLERS.forEach(storage::start);
    storage.start(asker);

    assertThat(world.await(ask(Occasion.UNVOUCHED, 0)).acknowledged()).isEqualTo(written);
    assertThat(Duration.ofNanos(world.nowNanos() - start)).isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void aWriteThatAVoterLacksIsOnRecordBeforeItIsAcknowledged() {
    storage.servers.keySet().stream()
        .filter(node -> !node.equals(leader) && !node.equals(asker))
        .forEach(storage::crash);
    IntStream.rangeClosed(1, 3).forEach(this::write);
    LogPoint written = write(4);

    world.process("cache-1", Role.CACHE).crash();
    List.copyOf(storage.processes.keySet()).forEach(storage::crash);
    SimStorage.CONTROLLERS.forEach(storage::start);
    storage.start(asker);

    assertThat(world.await(ask(Occasion.UNVOUCHED, 0)).acknowledged()).isEqualTo(written);
  }

  @Test
  void withAVoterAndTheControllersDownNothingIsAcknowledgedAndHealthSaysWhy() {
    storage.crash(asker);
    SimStorage.CONTROLLERS.forEach(name -> storage.processes.get(name).pause());

    assertThat(storage.write(KEY, Version.of(token, 1), OPEN)).isNotEqualTo(APPLIED);
    world.runFor(Duration.ofSeconds(10));
    assertThat(storage.write(KEY, Version.of(token, 2), OPEN)).isNotEqualTo(APPLIED);
    StorageServer node = storage.servers.get(leader);
    assertThat(node.trouble().orElseThrow()).contains("takes no writes while a voter is missing");
    assertThat(node.witnessTrouble().orElseThrow()).contains("cannot tell the controllers");

    SimStorage.CONTROLLERS.forEach(name -> storage.processes.get(name).resume());
    world.runFor(Duration.ofSeconds(2));
    write(3);
    assertThat(node.trouble()).isEmpty();
    assertThat(node.witnessTrouble()).isEmpty();
  }

  @Test
  void aLeaderThatAloneIsCutOffFromTheControllersPutsWritesOnRecordThroughAFollower() {
    storage.crash(asker);
    world.wires().hold(leader, "controller-*");
    world.wires().hold("controller-*", leader);
    storage.write(KEY, Version.of(token, 1), OPEN);

    IntStream.rangeClosed(2, 20).forEach(this::write);
    LogPoint written = write(21);

    assertThat(storage.servers.get(leader).trouble()).isEmpty();
    world.wires().heal();
    assertThat(recordAfterAllHaveCrashed()).isEqualTo(written);
  }

  private LogPoint recordAfterAllHaveCrashed() {
    world.process("cache-1", Role.CACHE).crash();
    List.copyOf(storage.processes.keySet()).forEach(storage::crash);
    SimStorage.CONTROLLERS.forEach(storage::start);
    storage.start(asker);
    return world.await(ask(Occasion.UNVOUCHED, 0)).acknowledged();
  }

  @Test
  void aValueThatWasReadWithAVoterAndTheControllersDownIsOnRecord() {
    readEarlyAndRestart();
  }

  void readEarlyAndRestart() {
    storage.crash(asker);
    SimStorage.CONTROLLERS.forEach(storage::crash);
    storage.write(KEY, Version.of(token, 1), OPEN);
    LogPoint written = group.end();
    boolean seen =
        world.await(storage.call(store -> store.read(KEY)).handle((found, _) -> found != null));

    world.process("cache-1", Role.CACHE).crash();
    List.copyOf(storage.processes.keySet()).forEach(storage::crash);
    SimStorage.CONTROLLERS.forEach(storage::start);
    storage.start(asker);

    LogPoint onRecord = world.await(ask(Occasion.UNVOUCHED, 0)).acknowledged();
    assertThat(!seen || onRecord.reaches(written)).as("unseen, or on record").isTrue();
  }

  @Test
  void noKindOfReadShowsAWriteThatIsNotOnRecordAndOtherKeysAreRead() {
    Key other = leaveAWriteUnrecorded();

    assertOnlyReadsOfTheKeyFail(other);

    storage.start(asker);
    world.runFor(Duration.ofSeconds(2));
    assertThat(storage.read(KEY).version()).isEqualTo(Version.of(token, 2));
  }

  @Test
  void aNextLeaderShowsNoWriteThatIsNotOnRecordAndServesOtherKeysWithNoController() {
    Key other = leaveAWriteUnrecorded();

    storage.servers.keySet().stream()
        .filter(node -> !node.equals(leader) && !node.equals(asker))
        .forEach(group::elect);
    world.runFor(Duration.ofSeconds(2));

    assertThat(group.leader()).isPresent().get().isNotEqualTo(leader);
    assertOnlyReadsOfTheKeyFail(other);
  }

  @Test
  void aRestartedLeaderLearnsFromItsFollowerWhichWritesItMayShow() {
    Key other = leaveAWriteUnrecorded();

    storage.crash(leader);
    storage.start(leader);
    world.runFor(Duration.ofMillis(100));
    group.elect(leader);
    world.runFor(Duration.ofSeconds(2));

    assertThat(group.leader()).contains(leader);
    assertOnlyReadsOfTheKeyFail(other);
  }

  @Test
  void aReadThatMeetsAWriteOnItsWayToTheRecordIsAnsweredAsSoonAsItIsThere() {
    storage.crash(asker);
    write(1);
    world.wires().hold(leader, "controller-*");
    storage.call(store -> store.write(KEY, Version.of(token, 2), OPEN));
    world.runFor(Duration.ofMillis(50));
    CompletableFuture<Stored> read = storage.call(store -> store.read(KEY));
    world.runFor(Duration.ofMillis(50));
    assertThat(read).isNotDone();

    world.wires().release(leader, "controller-*");
    world.runFor(Duration.ofMillis(50));

    assertThat(read).isCompletedWithValue(new Stored(Version.of(token, 2), OPEN));
  }

  /** Returns another key of the group, whose write is on record. */
  private Key leaveAWriteUnrecorded() {
    Key other =
        IntStream.range(0, 100)
            .mapToObj(i -> Key.of("key-" + i))
            .filter(key -> storage.tabletOf(key).group() == id)
            .findFirst()
            .orElseThrow();
    storage.write(other, Version.of(token, 1), OPEN);
    write(1);
    world.runFor(Duration.ofMillis(100));
    storage.crash(asker);
    SimStorage.CONTROLLERS.forEach(storage::crash);
    assertThat(storage.write(KEY, Version.of(token, 2), OPEN)).isNotEqualTo(APPLIED);
    return other;
  }

  private void assertOnlyReadsOfTheKeyFail(Key other) {
    List<CompletableFuture<?>> reads =
        List.of(
            storage.call(store -> store.read(KEY)),
            storage.call(store -> store.versions(List.of(KEY))),
            storage.call(store -> store.list(KEY, null, 10)),
            storage.call(store -> store.scan(Cursor.over(Interval.at(KEY.position())))));
    assertThat(storage.read(other).value()).isEqualTo(OPEN);
    world.runFor(Duration.ofSeconds(5));
    assertThat(reads).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(storage.read(other).value()).isEqualTo(OPEN);
  }

  @Test
  void aVoterThatComesBackLetsWritesGoOnWithNoController() {
    SimStorage.CONTROLLERS.forEach(name -> storage.processes.get(name).pause());
    storage.crash(asker);
    assertThat(storage.write(KEY, Version.of(token, 1), OPEN)).isNotEqualTo(APPLIED);

    storage.start(asker);
    world.runFor(Duration.ofSeconds(2));

    write(2);
  }

  @Test
  void anAcknowledgementThatArrivesAfterThePromiseIsNotActedOn() {
    world.wires().hold(leader, "controller-*");
    world.runFor(Duration.ofSeconds(10));
    write(1);
    LogPoint before = group.end();
    world.wires().hold(leader, "cache-1");
    CompletableFuture<WriteResult> write =
        storage.call(store -> store.write(KEY, Version.of(token, 2), OPEN));
    world.runFor(Duration.ofMillis(20));

    Answer answer = world.await(ask(Occasion.UNVOUCHED, before.term() + 100));
    assertThat(write).isNotDone();
    world.wires().release(leader, "cache-1");

    assertThat(answer).isEqualTo(new Answer(before, before.term() + 100));
    assertThat(world.await(write)).isEqualTo(new WriteResult.Doubtful());
  }

  /** The leader's majority has a process whose copy has meanwhile gone on with the third voter. */
  @Test
  void aLeaderThatWasCutOffWithItsCacheServerGetsNoMarkKeptAfterThePromise() {
    storage.servers.keySet().stream()
        .filter(node -> !node.equals(leader) && !node.equals(asker))
        .forEach(storage::crash);
    LogPoint before = write(1);
    world.wires().hold(leader, "controller-*");
    world.wires().hold("cache-1", "controller-*");
    world.runFor(Duration.ofSeconds(10));
    assertThat(world.await(ask(Occasion.UNVOUCHED, before.term() + 100)).acknowledged())
        .isEqualTo(before);

    CompletableFuture<WriteResult> write =
        storage.call(store -> store.write(KEY, Version.of(token, 2), OPEN));
    world.runFor(Duration.ofMillis(100));
    world.wires().release(leader, "controller-*");

    assertThat(world.await(write)).isEqualTo(new WriteResult.Doubtful());
  }

  @Test
  void aCacheServerThatStartsAfterThePromiseKeepsIt() {
    write(1);
    world.await(ask(Occasion.UNVOUCHED, group.end().term() + 100));
    SimProcess late = world.process("cache-2", Role.CACHE);
    Store store =
        ReplicatedStore.opener(late, List.of(SimWorld.addressOf("controller-1"))).open(late.loop());

    CompletableFuture<Stored> read = late.call(() -> store.read(KEY));
    world.runFor(Duration.ofSeconds(5));

    assertThat(read).isCompletedExceptionally();
  }

  @Test
  void aLeaderOfThePromisedTermIsServedAgain() {
    world.await(ask(Occasion.UNVOUCHED, group.end().term() + 1));
    group.elect(asker);
    world.runFor(Duration.ofSeconds(1));

    assertThat(write(1)).isEqualTo(world.await(ask(Occasion.UNVOUCHED, 0)).acknowledged());
  }

  @Test
  void aTabletIsNotGivenToAGroupOnTheWordOfALeaderThatWasPromisedAway() {
    int target = id % 3 + 1;
    FakeGroup receiver = storage.raft.group(Group.nameOf(target));
    world.await(ask(target, Occasion.UNVOUCHED, receiver.end().term() + 100));

    CompletableFuture<Void> move = storage.admin.move(KEY.position(), target);
    world.runFor(Duration.ofSeconds(20));

    assertThat(move).isCompletedExceptionally();
    assertThat(storage.tabletOf(KEY).group()).isEqualTo(id);
  }

  @Test
  void aWitnessThatIsHeardButHearsNothingHoldsUpNobodyForLong() {
    world.wires().hold("controller-*", "cache-1");
    long start = world.nowNanos();

    world.await(ask(Occasion.UNVOUCHED, 0));

    assertThat(Duration.ofNanos(world.nowNanos() - start)).isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void aGroupThatExistsIsNotFoundedAgainThoughItHasNeverAnswered(@TempDir Path folder) {
    storage = new SimStorage(11, folder).up();
    world = storage.world;

    assertThat(world.await(ask(Occasion.FOUNDING, 0)).acknowledged()).isGreaterThan(LogPoint.START);
  }

  @Test
  void withNoControllerOnlyAGroupWithAllOfItsVotersGoesOn() {
    SimStorage.CONTROLLERS.forEach(storage::crash);
    CompletableFuture<Answer> partial = ask(id % 3 + 1, Occasion.UNVOUCHED, 0);
    CompletableFuture<Answer> whole = ask(Occasion.EVERY_VOTER_ANSWERED, 0);

    world.runFor(Duration.ofSeconds(10));
    assertThat(whole).as("while the controllers may only be starting").isNotDone();
    world.runFor(Duration.ofSeconds(10));

    assertThat(whole).isDone();
    assertThat(partial).isNotDone();
  }

  private LogPoint write(int sequence) {
    assertThat(storage.write(KEY, Version.of(token, sequence), OPEN)).isEqualTo(APPLIED);
    return group.end();
  }

  private CompletableFuture<Answer> ask(Occasion occasion, long term) {
    return ask(id, occasion, term);
  }

  /** Asks again after each failure, as a replica does. */
  private CompletableFuture<Answer> ask(int about, Occasion occasion, long term) {
    CompletableFuture<Void> pause = new CompletableFuture<>();
    world.after(Duration.ofMillis(50), () -> pause.complete(null));
    return pause
        .thenCompose(_ ->
            storage.raft.witnessesOf(asker, Group.nameOf(about)).ask(new Question(occasion, term)))
        .exceptionallyCompose(_ -> ask(about, occasion, term));
  }
}
