package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.link.Role;
import dev.rangefence.raft.fake.FakeGroup;
import dev.rangefence.storage.group.Group;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stored;
import dev.rangefence.store.backup.ClusterView;
import dev.rangefence.store.directory.NodeMessage;
import dev.rangefence.store.directory.Order;
import dev.rangefence.store.directory.Reconciliation;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.directory.TabletRoute;
import dev.rangefence.store.load.LoadMessage;
import dev.rangefence.store.load.StorageLoad;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** G15: a group goes back or is lost, and the controllers are emptied to go on without it. */
final class LostDisksStoriesTest {
  private static final List<Key> KEYS =
      IntStream.range(0, 200).mapToObj(i -> Key.of("key-" + i)).toList();
  private static final Key KEY = KEYS.getFirst();
  private static final List<String> NODES =
      IntStream.rangeClosed(1, 6).mapToObj(i -> "storage-" + i).toList();

  private SimStorage storage;
  private SimWorld world;
  private Token token;
  private TabletRoute tablet;
  private int other;

  @BeforeEach
  void prepare(@TempDir Path folder) {
    storage = new SimStorage(5, folder);
    world = storage.world;
    storage.initialNodes = NODES.size();
    SimStorage.CONTROLLERS.forEach(storage::start);
    NODES.forEach(storage::start);
    StorageOverview overview = storage.settle();
    token = storage.own();
    KEYS.forEach(key -> storage.write(key, Version.of(token, 1), key.bytes()));
    tablet = storage.tabletOf(KEY);
    List<String> members = membersOf(tablet.group());
    other =
        overview.groups().stream()
            .filter(group -> group.members().stream().noneMatch(members::contains))
            .findFirst()
            .orElseThrow()
            .id();
  }

  @Test
  void aGroupWhoseNodesOnlyDoNotRunIsNotCalledLost() {
    List<String> members = membersOf(tablet.group());
    members.forEach(storage::crash);
    world.runFor(SimStorage.GONE_AFTER.multipliedBy(20));

    assertThat(storage.placements.values().stream().flatMap(it -> it.trouble().stream()))
        .singleElement()
        .asString()
        .doesNotContain("no data left")
        .contains("may be whole");

    members.forEach(storage::start);
    storage.settle();
    assertWholeWith(KEY, Version.of(token, 1));
  }

  @Test
  void aTabletThatWasGivenUpTakesNoLoadersKeys() {
    storage.lastToken = LoadMessage.LAST_TOKEN; // As in a cluster that was founded closed.
    storage.own();
    SimProcess loader = world.process("loader", Role.CLIENT);
    StorageLoad load =
        new StorageLoad(loader, loader.loop(), storage.admin::overview, Duration.ofMinutes(2));
    world.await(load.end());
    restartWithout(membersOf(tablet.group()), Map.of());
    giveUp(true);
    storage.own();

    assertThat(world.await(load.put(List.of(new Change(KEY, KEY.bytes()))))).isFalse();
    assertThat(storage.read(KEY)).isEqualTo(Stored.ABSENT);
  }

  @Test
  void aTabletThatIsGivenUpTwiceGetsANewerRouteEachTime(@TempDir Path folder) {
    storage = new SimStorage(5, folder);
    world = storage.world;
    storage.initialNodes = 9;
    SimStorage.CONTROLLERS.forEach(storage::start);
    IntStream.rangeClosed(1, 9).forEach(i -> storage.start("storage-" + i));
    storage.settle();

    for (int loss = 0; loss < 2; loss++) {
      TabletRoute lost = storage.tabletOf(KEY);
      storage.overview().groups().stream()
          .filter(group -> group.id() == lost.group())
          .forEach(group -> group.members().forEach(storage::crash));
      SimStorage.CONTROLLERS.forEach(storage::crash);
      storage.raft.group("placement").rollBack(0);
      storage.storageIsNew = false;
      SimStorage.CONTROLLERS.forEach(storage::start);
      world.runFor(Duration.ofSeconds(10));
      world.await(storage.admin.reconcile(look().unowned(), true));
      while (!look().done()) {
        world.runFor(Duration.ofMillis(1));
      }
      // The heir passes no tablet on, which would show the other groups its generation.
      raft(storage.tabletOf(KEY).group()).holdCommits(true);
      world.runFor(Duration.ofSeconds(5)); // A recovery serves nothing for longer than this.

      assertThat(storage.tabletOf(KEY).generation()).isGreaterThan(lost.generation());
    }
  }

  @Test
  void aTabletThatHadMovedAwayIsNotRevived() {
    long before = end(tablet.group());
    moveAndWrite();

    goOnFrom(Map.of(tablet.group(), before));

    assertRefusedUntilTheOlderCopysNodesAreGone();
  }

  @Test
  void anOlderCopyIsNotServedWhileTheLaterOneIsInAGroupWithNoLeader() {
    long before = end(tablet.group());
    moveAndWrite();
    List<String> down = membersOf(other).subList(0, 2);
    String survivor = membersOf(other).getLast();

    restartWithout(down, Map.of(tablet.group(), before));
    giveUp(true);

    assertThat(look().done()).isFalse();
    assertThat(look().changes()).isEmpty();
    assertThat(look().doubts())
        .contains(
            Reconciliation.TWO_COPIES,
            "one of them is group %d, on %s, which got such keys later".formatted(other, survivor));
  }

  /** The abort that follows gives the old copy the very generation that the moved one has. */
  @Test
  void aTabletWhoseLogEndsInTheMiddleOfAMoveIsNotRevived() {
    goOnFromTheMiddleOfAMove();
  }

  private void goOnFromTheMiddleOfAMove() {
    long begun = end(tablet.group()) + 1;
    moveAndWrite();

    goOnFrom(Map.of(tablet.group(), begun));

    assertRefusedUntilTheOlderCopysNodesAreGone();
  }

  @Test
  void whicheverGroupHasTheHigherId() {
    world.await(storage.admin.move(KEY.position(), other));
    other = tablet.group();
    tablet = storage.tabletOf(KEY);
    goOnFromTheMiddleOfAMove();
  }

  @Test
  void halfATabletWithTwoCopiesStopsARecoveryToo() {
    long before = end(tablet.group());
    world.await(storage.admin.split(KEY.position()));
    moveAndWrite();

    goOnFrom(Map.of(tablet.group(), before));

    assertRefusedUntilTheOlderCopysNodesAreGone();
  }

  @Test
  void aTabletWhoseArrivalIsLostStartsEmptyOnceAnOperatorAgrees() {
    long before = end(other);
    moveAndWrite();

    goOnFrom(Map.of(other, before));

    assertThat(look().unowned()).containsExactly(tablet.bounds());
    giveUp(false);
    assertThat(look().changes()).as("it may have moved on, to nodes that are down").isEmpty();
    giveUp(true);
    assertWholeWithout(List.of(tablet.bounds()));
  }

  @Test
  void aTabletThatWasHandedOverAndNeverArrivedIsTakenBack() {
    long before = end(other);
    long handedOver = end(tablet.group()) + List.of("Begin", "Freeze", "HandOver").size();
    moveAndWrite();

    goOnFrom(Map.of(other, before, tablet.group(), handedOver));
    giveUp(true);

    assertWholeWithout(List.of());
  }

  @Test
  void aTabletThatWasHandedOverIsWholeThoughItsReceiverWentBackToBeforeItsRecords() {
    goOnWithHalfACopy();
  }

  void goOnWithHalfACopy() {
    long opened = end(other) + 1;
    long handedOver = end(tablet.group()) + List.of("Begin", "Freeze", "HandOver").size();
    moveAndWrite();

    goOnFrom(Map.of(other, opened, tablet.group(), handedOver));
    world.await(storage.admin.reconcile(look().unowned(), true));

    assertWholeWithout(List.of());
  }

  @Test
  void nothingIsGivenUpForNodesThatAreOnlyDown() {
    List<String> down = membersOf(tablet.group());
    restartWithout(down, Map.of());

    assertThat(look().doubts()).singleElement().asString().contains("do not report");
    giveUp(false);
    assertThat(look().done()).isFalse();

    down.forEach(storage::start);
    assertWholeWithout(List.of());
  }

  /** The cluster has grown, so the nodes that report are as many as it began with. */
  @Test
  void nodesThatAreOnlyDownAreNotGivenUpBesideAGroupThatHasLostAllItsDisks() {
    List<String> down = membersOf(tablet.group());
    storage.initialNodes = NODES.size() - down.size();
    membersOf(other).forEach(node -> storage.raft.addBlankReplica(node, Group.nameOf(99)));
    restartWithout(down, Map.of());

    giveUp(false);

    assertThat(look().changes()).isEmpty();
    assertThat(look().doubts())
        .anyMatch(doubt -> doubt.contains("the 3 storage nodes that report"));
  }

  @Test
  void aWordLapsesWhenAnotherNodeReports() {
    List<String> down = membersOf(tablet.group());
    restartWithout(down, Map.of());
    List<Interval> unowned = look().unowned();
    world.wires().holdAt("controller-*", "storage-*", NodeMessage.GetHoldings.class::isInstance);
    world.runFor(Duration.ofMillis(300));
    world.await(storage.admin.reconcile(unowned, true));
    storage.start(down.getFirst());
    world.runFor(Duration.ofSeconds(1));

    world.wires().heal();
    world.runFor(Duration.ofSeconds(5));
    down.subList(1, down.size()).forEach(storage::start);

    assertWholeWithout(List.of());
  }

  @Test
  void aWordGivenWhileAllWereDownDoesNotMakeTheFirstToReturnTheHeirOfAll() {
    List<String> first = membersOf(tablet.group());
    restartWithout(
        NODES.stream().filter(node -> !node.equals(first.getFirst())).toList(), Map.of());
    giveUp(true);

    first.subList(1, first.size()).forEach(storage::start);
    world.runFor(Duration.ofSeconds(10));
    NODES.stream().filter(node -> !first.contains(node)).forEach(storage::start);

    assertWholeWithout(List.of());
  }

  @Test
  void aWordThatCouldNotBeCarriedOutLapsesWithItsCommand() {
    List<String> down = membersOf(tablet.group());
    restartWithout(down, Map.of());
    holdUpPlacementsLooks();
    world.await(storage.admin.reconcile(look().unowned(), true));
    holdUpPlacementsLooks();
    assertThat(look().changes()).isEmpty();

    storage.start(down.getFirst());
    world.wires().heal();
    world.runFor(Duration.ofSeconds(10));
    down.subList(1, down.size()).forEach(storage::start);

    assertWholeWithout(List.of());
  }

  @Test
  void aWordWhoseOrderIsHeldOnItsWayLapsesWithItsCommand() {
    List<String> down = membersOf(tablet.group());
    restartWithout(down, Map.of());
    world
        .wires()
        .holdAt(
            "controller-*",
            "storage-*",
            sent -> sent instanceof NodeMessage.ToGroup to && to.order() instanceof Order.Adopt);
    giveUp(true);
    assertThat(look().changes()).isEmpty();

    down.forEach(storage::start);
    world.wires().heal();
    world.runFor(Duration.ofSeconds(10));

    assertWholeWithout(List.of());
  }

  @Test
  void aWordThatWasCarriedOutIsUndoneIfTheDisksReturnBeforeAnyKeyIsServed() {
    List<String> down = membersOf(tablet.group());
    restartWithout(down, Map.of());
    world.await(storage.admin.reconcile(look().unowned(), true));
    while (look().changes().isEmpty()) {
      world.runFor(Duration.ofMillis(1));
    }
    SimStorage.CONTROLLERS.forEach(storage::crash);

    down.forEach(storage::start);
    SimStorage.CONTROLLERS.forEach(storage::start);
    world.runFor(Duration.ofSeconds(10));

    assertWholeWithout(List.of());
  }

  @Test
  void groupsThatWereGivenUpTakeNothingBackWhenTheyReturn() {
    List<String> down = membersOf(tablet.group());
    restartWithout(down, Map.of());
    List<Interval> lost = giveUp(true);
    assertWholeWithout(lost);

    down.forEach(storage::start);
    world.runFor(Duration.ofSeconds(5));

    assertWholeWithout(lost);
  }

  @Test
  void aGivenUpGroupTakesNothingBackThoughItsCopyOfATabletHasALaterGeneration() {
    long before = end(tablet.group());
    moveAndWrite();
    List<String> down = membersOf(other);
    restartWithout(down, Map.of(tablet.group(), before));
    giveUp(true);
    storage.write(KEY, Version.of(token, 3), KEY.bytes());

    down.forEach(storage::start);
    world.runFor(Duration.ofSeconds(5));

    assertThat(versions().getFirst()).isEqualTo(Version.of(token, 3));
  }

  @Test
  void votersThatLostTheirDisksWithTheControllersAreToldToOpenTheirReplicas() {
    List<String> wiped = membersOf(tablet.group()).subList(0, 2);
    wiped.forEach(storage.raft::wipe);

    goOnFrom(Map.of());

    assertWholeWithout(List.of());
  }

  @Test
  void beforeAnyRecoveryAViewWithoutTheLostGroupHasEveryOtherKeyAndNamesWhatItLacks() {
    membersOf(tablet.group()).forEach(storage::crash);
    world.runFor(Duration.ofSeconds(10));
    StorageOverview overview = storage.overview();
    SimProcess backup = world.process("backup", Role.CLIENT);
    assertThatThrownBy(() -> world.await(ClusterView.open(backup, backup.loop(), overview)))
        .hasMessageContaining("has no leader");

    ClusterView view = world.await(ClusterView.open(backup, backup.loop(), overview, true));

    List<Key> found = new ArrayList<>();
    for (Cursor cursor = Cursor.over(Interval.ALL); cursor != null; ) {
      Page page = world.await(view.keys(cursor));
      page.entries().forEach(entry -> found.add(entry.key()));
      cursor = page.next();
    }
    Predicate<Key> missing =
        key -> view.missing().stream().anyMatch(it -> it.contains(key.position()));
    assertThat(found)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(KEYS.stream().filter(missing.negate()).toList());
    assertThat(KEYS.stream().filter(missing))
        .contains(KEY)
        .allMatch(
            key -> overview.leaderOf(overview.locate(key.position()).orElseThrow()).isEmpty());
  }

  private void holdUpPlacementsLooks() {
    for (int second = 0; second < 10; second++) {
      world.wires().holdAt("controller-*", "storage-*", NodeMessage.GetHoldings.class::isInstance);
      world.runFor(Duration.ofSeconds(1));
    }
  }

  private List<String> membersOf(int group) {
    return storage.overview().groups().get(group - 1).members();
  }

  private long end(int group) {
    return raft(group).end().index();
  }

  private FakeGroup raft(int group) {
    return storage.raft.group(Group.nameOf(group));
  }

  private void moveAndWrite() {
    world.await(storage.admin.move(KEY.position(), other));
    storage.write(KEY, Version.of(token, 2), KEY.bytes());
  }

  private void goOnFrom(Map<Integer, Long> logEnds) {
    restartWithout(List.of(), logEnds);
  }

  private void restartWithout(List<String> down, Map<Integer, Long> logEnds) {
    SimStorage.CONTROLLERS.forEach(storage::crash);
    NODES.forEach(storage::crash);
    storage.restartCache();
    storage.raft.group("placement").rollBack(0);
    logEnds.forEach((group, end) -> raft(group).rollBack(end));
    storage.storageIsNew = false;
    SimStorage.CONTROLLERS.forEach(storage::start);
    NODES.stream().filter(node -> !down.contains(node)).forEach(storage::start);
    world.runFor(Duration.ofSeconds(10));
  }

  private Reconciliation look() {
    return world.await(storage.admin.reconcile(List.of(), false));
  }

  private void assertRefusedUntilTheOlderCopysNodesAreGone() {
    world.await(storage.admin.reconcile(List.of(), true));
    world.runFor(Duration.ofSeconds(5));

    assertThat(look().done()).isFalse();
    assertThat(look().changes()).isEmpty();
    assertThat(look().doubts()).hasSize(3).contains(Reconciliation.TWO_COPIES);
    String older =
        look().doubts().stream()
            .filter(doubt -> doubt.contains("group " + tablet.group() + ","))
            .findAny()
            .orElseThrow();
    assertThat(older).doesNotContain("later");
    assertThat(look().doubts()).filteredOn(doubt -> doubt.endsWith("later")).hasSize(1);

    restartWithout(NODES.stream().filter(older::contains).toList(), Map.of());
    List<Interval> lost = giveUp(true);

    assertThat(versions())
        .isEqualTo(
            KEYS.stream()
                .map(key -> key.equals(KEY) ? Version.of(token, 2) : versionWithout(lost, key))
                .toList());
  }

  private List<Interval> giveUp(boolean despiteDoubts) {
    List<Interval> unowned = look().unowned();
    assertThat(unowned).isNotEmpty();
    world.await(storage.admin.reconcile(unowned, despiteDoubts));
    world.runFor(Duration.ofSeconds(5));
    return unowned;
  }

  private void assertWholeWith(Key moved, Version version) {
    assertThat(versions())
        .isEqualTo(
            KEYS.stream().map(key -> key.equals(moved) ? version : Version.of(token, 1)).toList());
  }

  private void assertWholeWithout(List<Interval> lost) {
    assertThat(versions()).isEqualTo(KEYS.stream().map(key -> versionWithout(lost, key)).toList());
  }

  private Version versionWithout(List<Interval> lost, Key key) {
    return lost.stream().anyMatch(gap -> gap.contains(key.position()))
        ? Version.ABSENT
        : Version.of(token, 1);
  }

  /** A backup's view opens only if every position is owned exactly once. */
  private List<Version> versions() {
    StorageOverview overview = storage.settle();
    SimProcess backup = world.process("backup", Role.CLIENT);
    world.await(ClusterView.open(backup, backup.loop(), overview).thenCompose(ClusterView::close));
    backup.crash();
    return world.await(storage.callAlone(store -> store.versions(KEYS)));
  }
}
