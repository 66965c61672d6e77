package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Timer;
import dev.rangefence.raft.admission.Ancestry;
import dev.rangefence.storage.group.TransferMessage;
import dev.rangefence.storage.tablet.Command;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.directory.PlacementCaller;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.Reconciliation;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * G17 and G18: the controllers and three storage nodes go back to a snapshot, and nodes that joined
 * after it keep their disks.
 */
final class RollbackStoriesTest {
  private static final List<String> OLD = List.of("storage-1", "storage-2", "storage-3");
  private static final List<String> NEW = List.of("storage-4", "storage-5", "storage-6");
  private static final List<Key> KEYS =
      IntStream.range(0, 60).mapToObj(i -> Key.of("key-" + i)).toList();

  @TempDir Path folder;

  private final Map<String, Long> snapshot = new TreeMap<>();
  private final Map<String, List<String>> held = new TreeMap<>();
  private SimStorage storage;
  private Token token;
  private boolean controllersIdle;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
  void anyOfTheNewerNodesStopTheClusterAndKeepTheirFiles(int subset) {
    bringBack(subset);
  }

  void bringBack(int subset) {
    List<String> returning =
        IntStream.range(0, 3).filter(i -> ((subset >> i) & 1) == 1).mapToObj(NEW::get).toList();
    grow(subset);
    goBack();
    assertThat(storage.disputed).as("while nobody who knows is heard").isFalse();

    start(returning);

    assertThat(storage.disputed).as("the dispute").isTrue();
    assertThatThrownBy(() -> storage.read(KEYS.getFirst()))
        .hasRootCauseInstanceOf(StoreUnavailable.class);
    returning.forEach(this::assertKeptItsFiles);
  }

  @Test
  void newerNodesThatStartFirstStopTheCluster() {
    startTheNewerNodesFirst();
  }

  void startTheNewerNodesFirst() {
    grow(8);
    putDisksBack();
    storage.restartCache();

    SimStorage.CONTROLLERS.forEach(storage::crash);

    start(NEW);
    start(SimStorage.CONTROLLERS);
    start(OLD);

    assertThat(storage.disputed).as("the dispute").isTrue();
    disown();
    start(List.of());
    assertThat(KEYS).allMatch(key -> storage.read(key).version().equals(Version.of(token, 1)));
  }

  @Test
  void newerNodesStopTheClusterIfAnOldGroupKeptItsLaterLogAndLacksTheTabletsItGaveAway() {
    grow(15);
    snapshot.remove("group-1");
    goBack();

    start(List.of("storage-4"));

    assertThat(storage.disputed).isTrue();
    assertThatThrownBy(this::disown).hasMessageContaining("Relabel");
  }

  @Test
  void controllersThatAloneWentBackGoOnByThemselvesOnceTheNewGroupsHaveLeaders() {
    grow(16);
    snapshot.keySet().retainAll(List.of("placement"));
    goBack();

    NEW.forEach(node -> start(List.of(node)));

    assertThat(storage.disputed).isFalse();
    assertThat(KEYS).allMatch(key -> storage.read(key).version().equals(Version.of(token, 2)));
  }

  @Test
  void controllersThatAloneWentBackGoOnAfterARecoveryThatDidNotHearTheNewGroups() {
    grow(9);
    snapshot.put("placement", 0L);
    storage.storageIsNew = false;
    goBack();
    storage.settle();

    start(NEW);

    assertThat(storage.disputed).isTrue();
    NEW.forEach(this::assertKeptItsFiles);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theDisputeOutlastsTheControllersDisks(boolean newerNodesStay) {
    grow(17);
    goBack();
    start(NEW);
    assertThat(storage.disputed).isTrue();
    if (!newerNodesStay) {
      NEW.forEach(storage::crash);
    }

    for (int losses = 0; losses < 2; losses++) {
      loseTheControllers();

      Reconciliation state = storage.world.await(storage.admin.reconcile(List.of(), false));
      assertThat(state.changes()).isEmpty();
      assertThat(state.doubts()).contains(Reconciliation.DISPUTED);
      assertThatThrownBy(() -> storage.read(KEYS.getFirst()))
          .hasRootCauseInstanceOf(StoreUnavailable.class);
    }
  }

  @Test
  void noRecoveryMixesHistoriesThatWereBothRelabelled() {
    grow(26);

    relabelBothAndAgreeToAll();
  }

  @Test
  void noRecoveryMixesHistoriesIfAnOlderGroupIsOfTheNewerOne() {
    relabelWithAnOlderGroupOfTheNewerHistory();
  }

  void relabelWithAnOlderGroupOfTheNewerHistory() {
    begin(27);
    storage.start("storage-4");
    storage.settle();
    write(2);
    snapshot.remove("group-1");
    storage.start("storage-5");
    storage.start("storage-6");

    relabelBothAndAgreeToAll();
  }

  /** A simulated node that restarts knows of no dispute, like one that was relabelled. */
  private void relabelBothAndAgreeToAll() {
    snapshot.put("placement", 0L);
    storage.storageIsNew = false;
    storage.restartCache();
    putDisksBack();
    start(Stream.concat(OLD.stream(), NEW.stream()).toList());

    storage.world.await(storage.admin.reconcile(List.of(), true));
    start(List.of());

    Reconciliation state = storage.world.await(storage.admin.reconcile(List.of(), false));
    assertThat(state.done()).as("the recovery's end").isFalse();
    assertThat(state.changes()).isEmpty();
    assertThat(state.mixesHistories()).isTrue();
  }

  @Test
  void anOperatorMayThenGoOnWithOneHistoryAndTheOtherIsSetAside() {
    theDisputeOutlastsTheControllersDisks(false);

    storage.world.await(storage.admin.reconcile(List.of(), true));
    storage.settle();
    start(List.of("storage-4"));

    assertThat(KEYS).allMatch(key -> storage.read(key).version().equals(Version.of(token, 1)));
    assertThat(storage.raft.setAside()).containsAll(held.get("storage-4"));
  }

  @Test
  void newerNodesThatStartFirstServeNothingThatTheClusterHasOverwritten() {
    grow(18);

    assertNoOverwrittenValueWithOnlyTheNewerNodes();
  }

  @Test
  void newerNodesServeNothingOverwrittenIfTheSnapshotHasTheirGroupsWithoutTablets() {
    startKnownGroupsFirst();
  }

  void startKnownGroupsFirst() {
    growPastASnapshotOfTheEmptyGroups(20);

    assertNoOverwrittenValueWithOnlyTheNewerNodes();

    start(OLD);
    assertThat(storage.disputed).isTrue();
    disown();
    start(List.of());
    assertThat(KEYS).allMatch(key -> storage.read(key).version().equals(Version.of(token, 3)));
  }

  @Test
  void newerNodesServeNothingOverwrittenIfTheOlderGroupsHadRetiredInTheirHistory() {
    grow(21);
    OLD.forEach(node -> storage.world.await(storage.admin.drain(node)));
    start(List.of());
    assertThat(storage.settle().groups()).allMatch(group -> group.id() > 3);

    assertNoOverwrittenValueWithOnlyTheNewerNodes();
  }

  @Test
  void noTimerEndsADisputeWhileTheClustersOwnNodesAreDown() {
    outwaitTheOlderNodes();
  }

  void outwaitTheOlderNodes() {
    grow(22);
    goBack();
    write(3);
    OLD.subList(0, 2).forEach(storage::crash);
    NEW.forEach(node -> start(List.of(node)));

    storage.world.runFor(SimStorage.GONE_AFTER.multipliedBy(15));

    assertThat(storage.disputed).as("the dispute").isTrue();
  }

  @Test
  void noTimerEndsADisputeWhoseRivalsAreInThePlanAndFallSilent() {
    growPastASnapshotOfTheEmptyGroups(23);
    goBack();
    start(NEW);
    assertThat(storage.disputed).isTrue();

    NEW.forEach(storage::crash);
    storage.world.runFor(SimStorage.GONE_AFTER.multipliedBy(15));

    assertThat(storage.disputed).isTrue();
  }

  private void assertNoOverwrittenValueWithOnlyTheNewerNodes() {
    Key moved =
        KEYS.stream().filter(key -> storage.tabletOf(key).group() > 3).findFirst().orElseThrow();
    goBack();
    write(3);
    Stream.concat(SimStorage.CONTROLLERS.stream(), OLD.stream()).forEach(storage::crash);
    storage.restartCache();

    start(NEW);
    start(SimStorage.CONTROLLERS);
    storage.world.runFor(SimStorage.GONE_AFTER.multipliedBy(2));

    assertThatThrownBy(() -> storage.read(moved)).hasRootCauseInstanceOf(StoreUnavailable.class);
  }

  @Test
  void aNodeWhoseGroupsRetiredBeforeARecoveryStartsNoDispute() {
    grow(19);
    storage.crash("storage-6");
    drainTheNewerNodes();
    List.of("storage-4", "storage-5").forEach(storage::crash);
    OLD.forEach(storage::crash);
    storage.restartCache();
    loseTheControllers();
    start(OLD);
    storage.settle();

    start(List.of("storage-6"));

    assertThat(storage.disputed).as("the dispute").isFalse();
  }

  @Test
  void aCacheServerThatUsedTheNewerGroupsStartsADispute() {
    grow(10);
    putDisksBack();

    start(OLD);

    assertThat(storage.world.await(storage.admin.dispute()).description()).contains("(cache-1)");
  }

  @Test
  void theDisputeOutlastsTheNodeAndTheControllersUntilAnOperatorEndsIt() {
    grow(11);
    goBack();
    start(List.of("storage-4"));
    storage.crash("storage-4");
    SimStorage.CONTROLLERS.forEach(storage::crash);
    start(SimStorage.CONTROLLERS);
    assertThat(storage.disputed).isTrue();

    disown();
    start(List.of("storage-4"));

    assertThat(storage.read(KEYS.getFirst()).version()).isEqualTo(Version.of(token, 1));
    assertThat(storage.disputed).isFalse();
    assertThat(storage.raft.setAside()).containsExactlyInAnyOrderElementsOf(held.get("storage-4"));
  }

  @Test
  void whatAnOperatorHasDisownedStopsNoLaterRecovery() {
    grow(29);
    putDisksBack();
    start(OLD);
    disown();
    start(List.of());

    loseTheControllers();
    start(List.of("storage-4"));

    assertThat(storage.disputed).isFalse();
    assertThat(storage.raft.setAside()).containsAll(held.get("storage-4"));
  }

  @Test
  void aGroupThatTheOtherHistoryGaveUpIsSetAsideAndNotDeleted() {
    returnLate();
  }

  void returnLate() {
    returnAfterTheirGroupsWereGivenUp();
    disown();
    start(List.of());

    assertThat(storage.raft.setAside())
        .as("the files set aside")
        .containsAll(held.get("storage-4"));
  }

  @Test
  void aGroupThatTheOtherHistoryGaveUpStopsTheCluster() {
    stopForEndedGroups();
  }

  void stopForEndedGroups() {
    returnAfterTheirGroupsWereGivenUp();

    assertThat(storage.disputed).as("the dispute").isTrue();
    NEW.forEach(this::assertKeptItsFiles);
  }

  @Test
  void aGroupThatRetiredWithoutTheWritesStopsTheCluster() {
    retireWithoutTheWrites(false);

    start(List.of("storage-6"));

    assertThat(storage.disputed).isTrue();
    assertKeptItsFiles("storage-6");
  }

  @Test
  void anEndedGroupStopsTheClusterBeforeRecoveredControllersHaveHeardTheEndsAgain() {
    retireWithoutTheWrites(false);
    loseTheControllers();
    storage.former.onStorage = true;
    SimStorage.CONTROLLERS.forEach(storage::crash);
    start(SimStorage.CONTROLLERS);

    start(List.of("storage-6"));
    storage.former.onStorage = false;
    start(List.of());

    assertThat(storage.disputed).isTrue();
  }

  @Test
  void anEndedGroupStopsTheClusterWhileEveryNodeThatHasTheEndIsDown() {
    retireWithoutTheWrites(false);
    Stream.of(SimStorage.CONTROLLERS, OLD, NEW).flatMap(List::stream).forEach(storage::crash);
    start(SimStorage.CONTROLLERS);

    start(List.of("storage-6"));
    storage.former.onStorage = true; // Their ends are heard after their reports.
    start(OLD);
    storage.former.onStorage = false;
    start(List.of());

    assertThat(storage.disputed).as("the dispute").isTrue();
    assertKeptItsFiles("storage-6");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGroupThatAFormerReleaseRetiredStopsTheCluster(boolean recoveredSince) {
    returnToAGroupWithoutAnEnd(recoveredSince);
  }

  void returnToAGroupWithoutAnEnd(boolean recoveredSince) {
    retireWithoutTheWrites(true);
    storage.former.onStorage = false;
    start(List.of());
    if (recoveredSince) {
      loseTheControllers();
    }
    // It hears the controllers, and restarts before its replicas are examined.
    OLD.forEach(storage::crash);
    start(List.of());
    start(List.of("storage-6"));
    storage.crash("storage-6");
    start(OLD);

    start(List.of("storage-6"));

    assertThat(storage.disputed).as("the dispute").isTrue();
    assertKeptItsFiles("storage-6");
  }

  @Test
  void aGroupWithoutAnEndStopsAClusterThatHadBeenRecoveredBefore() {
    begin(24);
    loseTheControllers();
    retireLaterGroupsWithoutTheWrites(true);
    storage.former.onStorage = false;

    start(List.of("storage-6"));

    assertThat(storage.disputed).as("the dispute").isTrue();
  }

  @Test
  void aGroupWithoutAnEndStopsTheClusterIfNothingWasCommittedSinceTheSnapshot() {
    controllersIdle = true;

    returnToAGroupWithoutAnEnd(false);
  }

  private void retireWithoutTheWrites(boolean onTheFormerRelease) {
    begin(24);
    retireLaterGroupsWithoutTheWrites(onTheFormerRelease);
  }

  private void retireLaterGroupsWithoutTheWrites(boolean onTheFormerRelease) {
    storage.controllersAreWitnessed = onTheFormerRelease;
    storage.leapControllers();
    NEW.forEach(storage::start);
    fillTheNewGroups();
    storage.overview().groups().forEach(group -> takeSnapshotOf("group-" + group.id()));
    takeSnapshotOf("placement");
    Ancestry copy = storage.controllersLog;
    if (!controllersIdle) {
      storage.leapControllers();
    }
    write(3);
    storage.controllersLog = copy;
    storage.leapControllers();
    storage.former.onStorage = onTheFormerRelease;
    goBack();
    start(List.of("storage-4", "storage-5"));
    drainTheNewerNodes();
  }

  @Test
  void oneNodeOfAGroupThatTheSnapshotHasWithoutKeysStopsTheClusterAtOnceAndForGood() {
    returnAloneToAKeylessGroup();
  }

  @Test
  void soItDoesThoughARunningCacheServerHasToldThePlanOfThatGroupsWrites() {
    returnToAKeylessGroupAfterAWitness();
  }

  void returnToAKeylessGroupAfterAWitness() {
    growPastASnapshotOfTheEmptyGroups(28);
    storage.restartCache();
    KEYS.stream()
        .filter(key -> storage.tabletOf(key).group() > 3)
        .forEach(key -> storage.write(key, Version.of(token, 3), key.bytes()));
    putDisksBack();
    start(OLD);

    storage.start("storage-4");
    storage.world.runFor(Duration.ofSeconds(2));

    assertThat(storage.disputed).as("the dispute").isTrue();
  }

  void returnAloneToAKeylessGroup() {
    growPastASnapshotOfTheEmptyGroups(28);
    goBack();

    storage.start("storage-4");
    storage.world.runFor(Duration.ofSeconds(2));

    assertThat(storage.disputed).as("the dispute").isTrue();
    storage.crash("storage-4");
    SimStorage.CONTROLLERS.forEach(storage::crash);
    start(SimStorage.CONTROLLERS);
    storage.world.runFor(SimStorage.GONE_AFTER.multipliedBy(2));
    assertThatThrownBy(() -> storage.read(KEYS.getFirst()))
        .hasRootCauseInstanceOf(StoreUnavailable.class);
    disown();
    start(List.of("storage-4"));
    assertThat(storage.disputed).isFalse();
    assertThat(storage.raft.setAside()).containsAll(held.get("storage-4"));
  }

  @ParameterizedTest
  @ValueSource(ints = {31, 32, 33, 34})
  void aCrashOfAllJustAsAGroupHasGivenItsLastKeysAwayNeedsNoOperator(int seed) {
    grow(seed);
    NEW.forEach(node -> storage.world.await(storage.admin.drain(node)));
    int sequence = 2;
    do {
      write(++sequence);
    } while (storage.overview().tablets().stream().map(it -> it.route().group()).distinct().count()
        == 6);
    snapshot.clear();
    goBack();

    NEW.forEach(node -> {
      storage.start(node);
      storage.world.runFor(Duration.ofSeconds(2));
    });
    storage.settle();

    assertThat(storage.disputed).isFalse();
    Version last = Version.of(token, sequence);
    assertThat(KEYS).allMatch(key -> storage.read(key).version().equals(last));
  }

  @Test
  void groupsWhoseNodesOnlyCrashedDuringTheirFirstCopyStopNothing() {
    begin(25);
    storage
        .world
        .wires()
        .holdAt(
            "storage-*",
            "storage-*",
            sent ->
                sent instanceof TransferMessage.Deliver it && it.step() instanceof Command.Import);
    NEW.forEach(storage::start);
    while (storage.overview().groups().size() < 6
        || storage.raft.group("group-4").leader().isEmpty()
        || storage.raft.group("group-4").end().index() < 3) {
      storage.world.runFor(Duration.ofMillis(1));
    }
    NEW.forEach(storage::crash);
    storage.world.wires().heal();
    storage.world.runFor(SimStorage.GONE_AFTER.multipliedBy(2));
    assertThat(storage.settle().groups()).hasSize(3);

    start(NEW);

    assertThat(storage.disputed).isFalse();
    assertThat(storage.settle().groups()).hasSize(6);
  }

  @Test
  void oneGroupThatAReminderHasStoppedStopsTheOthersUntilItsObjectionEnds() {
    grow(14);
    Key elsewhere =
        KEYS.stream().filter(key -> storage.tabletOf(key).group() > 3).findFirst().orElseThrow();
    OLD.forEach(storage.raft::isolate);
    storage.world.runFor(Duration.ofSeconds(3));
    assertThat(storage.read(elsewhere).version()).isEqualTo(Version.of(token, 2));
    SimProcess node = storage.processes.get("storage-1");
    PlacementCaller caller =
        new PlacementCaller(
            node, node.loop(), SimStorage.CONTROLLERS.stream().map(SimWorld::addressOf).toList());
    Duration pause = Duration.ofMillis(500);

    Timer objection =
        node.loop()
            .every(
                pause, () -> caller.call(new PlacementMessage.Objected(1, "two histories"), pause));
    storage.world.runFor(Duration.ofSeconds(3));

    assertThatThrownBy(() -> storage.read(elsewhere))
        .hasRootCauseInstanceOf(StoreUnavailable.class);
    objection.cancel();
    start(List.of());
    assertThat(storage.read(elsewhere).version()).isEqualTo(Version.of(token, 2));
  }

  @Test
  void drainsAndANodeThatWasGoneLeaveNoFilesBehind() {
    grow(13);
    storage.crash("storage-6");
    storage.world.await(storage.admin.drain("storage-1"));
    storage.world.runFor(SimStorage.GONE_AFTER.plusSeconds(5));
    storage.settle();

    start(List.of("storage-6"));

    int groups = storage.settle().groups().size();
    start(List.of());
    assertThat(
            Stream.concat(OLD.stream(), NEW.stream())
                .flatMap(it -> storage.disks.get(it).storedGroups().stream()))
        .hasSize(3 * groups);
    assertThat(storage.raft.setAside()).isEmpty();
    assertThat(storage.disputed).isFalse();
  }

  private void drainTheNewerNodes() {
    NEW.forEach(node -> storage.world.await(storage.admin.drain(node)));
    storage.world.runFor(SimStorage.GONE_AFTER.plusSeconds(5));
    storage.settle();
  }

  private void returnAfterTheirGroupsWereGivenUp() {
    growPastASnapshotOfTheEmptyGroups(12);
    goBack();
    storage.world.runFor(SimStorage.GONE_AFTER);
    start(NEW);
  }

  /** The snapshot has the new groups, but is from before they got any tablet. */
  private void growPastASnapshotOfTheEmptyGroups(long seed) {
    begin(seed);
    NEW.forEach(storage::start);
    while (storage.overview().groups().size() < 6) {
      storage.world.runFor(Duration.ofMillis(10));
    }
    takeSnapshotOf("placement");
    fillTheNewGroups();
  }

  private void grow(long seed) {
    begin(seed);
    NEW.forEach(storage::start);
    fillTheNewGroups();
  }

  private void begin(long seed) {
    storage = new SimStorage(seed, folder).up();
    token = storage.own();
    write(1);
    List.of("placement", "group-1", "group-2", "group-3").forEach(this::takeSnapshotOf);
  }

  private void takeSnapshotOf(String group) {
    snapshot.put(group, storage.raft.group(group).end().index());
  }

  private void fillTheNewGroups() {
    storage.settle();
    write(2);
    NEW.forEach(node -> held.put(node, storage.disks.get(node).storedGroups()));
  }

  private void write(int sequence) {
    KEYS.forEach(key -> storage.write(key, Version.of(token, sequence), key.bytes()));
  }

  private void goBack() {
    storage.restartCache();
    putDisksBack();
    start(OLD);
  }

  private void loseTheControllers() {
    SimStorage.CONTROLLERS.forEach(storage::crash);
    storage.raft.group("placement").rollBack(0);
    storage.storageIsNew = false;
    start(SimStorage.CONTROLLERS);
  }

  private void putDisksBack() {
    Stream.of(SimStorage.CONTROLLERS, OLD, NEW).flatMap(List::stream).forEach(storage::crash);
    snapshot.forEach((group, entries) -> storage.raft.group(group).rollBack(entries));
    SimStorage.CONTROLLERS.forEach(storage::start);
  }

  private void start(List<String> nodes) {
    nodes.forEach(storage::start);
    storage.world.runFor(Duration.ofSeconds(10));
  }

  private void disown() {
    storage.world.await(storage.admin.dispute().thenCompose(storage.admin::disown));
  }

  private void assertKeptItsFiles(String node) {
    assertThat(storage.disks.get(node).storedGroups()).isNotEmpty().containsAll(held.get(node));
  }
}
