package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.raft.fake.FakeGroup;
import dev.rangefence.storage.group.Group;
import dev.rangefence.store.directory.Reconciliation;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** G13: the controllers go back in time, and storage does not. */
final class OldPlanStoriesTest {
  private static final List<Key> KEYS =
      IntStream.range(0, 200).mapToObj(i -> Key.of("key-" + i)).toList();

  private SimStorage storage;
  private SimWorld world;
  private FakeGroup placement;
  private Token token;

  @BeforeEach
  void prepare(@TempDir Path folder) {
    storage = new SimStorage(3, folder).up();
    world = storage.world;
    placement = storage.raft.group("placement");
    token = storage.own();
    KEYS.forEach(key -> storage.write(key, Version.of(token, 1), key.bytes()));
  }

  @Test
  void aPlanFromBeforeEveryNodeWasReplacedDeletesNothing() {
    long copy = placement.end().index();
    grow(4, 6);
    shrink(1, 3);

    restore(copy);

    assertWhole(3);
  }

  @Test
  void anOldPlanDeletesNothingWhileNoLeaderCanCorrectItAndEndsTheGroupsThatAreGone() {
    grow(4, 6);
    long copy = placement.end().index();
    shrink(2, 4);
    List<String> nodes = List.of("storage-1", "storage-5", "storage-6");
    List<String> groups =
        storage.overview().groups().stream().map(it -> Group.nameOf(it.id())).toList();
    nodes.forEach(storage.raft::isolate);
    world.runFor(Duration.ofSeconds(2));

    restore(copy);

    nodes.forEach(node -> assertThat(storage.disks.get(node).storedGroups()).containsAll(groups));
    nodes.forEach(storage.raft::reconnect);
    assertWhole(3);
  }

  @Test
  void aPlanFromBeforeTheClusterGrewAdoptsTheNewGroups() {
    long copy = placement.end().index();
    List<StorageOverview.Group> before = grow(4, 7).groups();

    restore(copy);

    assertThat(assertWhole(7).groups())
        .extracting(StorageOverview.Group::id)
        .isEqualTo(before.stream().map(StorageOverview.Group::id).toList());
  }

  @Test
  void aPlanIsRebuiltFromNothingWhileANodeIsDead() {
    grow(4, 5);
    storage.crash("storage-2");

    restore(0);

    assertWhole(4);
  }

  @Test
  void aRebuiltPlanEndsAGroupThatRetiredWhileOneOfItsNodesWasDead() {
    grow(4, 4);
    storage.crash("storage-4");
    world.runFor(SimStorage.GONE_AFTER.plusSeconds(5));
    storage.settle();
    storage.storageIsNew = false;
    restore(0);

    storage.start("storage-4");

    assertWhole(4);
  }

  @Test
  void aGroupThatWentBackStopsTheClusterAndKeepsItsTabletWhateverAnOperatorAgreesTo() {
    Key key = KEYS.getFirst();
    int sender = storage.tabletOf(key).group();
    FakeGroup log = storage.raft.group(Group.nameOf(sender));
    long before = log.end().index();
    world.await(storage.admin.move(key.position(), sender % 3 + 1));
    long copy = placement.end().index();
    storage.restartCache();
    List<String> nodes = List.of("storage-1", "storage-2", "storage-3");
    nodes.forEach(storage::crash);
    log.rollBack(before);
    nodes.forEach(storage::start);

    restore(copy);

    assertThat(storage.disputed).isTrue();

    storage.storageIsNew = false;
    restore(0);
    agree();

    assertThat(look().mixesHistories()).isTrue();
    assertThat(look().changes()).isEmpty();

    // As after relabel: a simulated node forgets the dispute when it stops.
    SimStorage.CONTROLLERS.forEach(storage::crash);
    nodes.forEach(storage::crash);
    nodes.forEach(storage::start);
    SimStorage.CONTROLLERS.forEach(storage::start);
    restore(0);
    agree();

    assertThat(look().doubts()).contains(Reconciliation.TWO_COPIES);
    assertThat(look().done()).isFalse();
    assertThat(look().changes()).isEmpty();
  }

  private Reconciliation look() {
    return world.await(storage.admin.reconcile(List.of(), false));
  }

  private void agree() {
    world.await(storage.admin.reconcile(List.of(), true));
    world.runFor(Duration.ofSeconds(5));
  }

  private StorageOverview grow(int first, int last) {
    IntStream.rangeClosed(first, last).forEach(i -> storage.start("storage-" + i));
    return storage.settle();
  }

  private void shrink(int first, int last) {
    IntStream.rangeClosed(first, last)
        .forEach(i -> world.await(storage.admin.drain("storage-" + i)));
    world.runFor(Duration.ofSeconds(1));
    storage.settle();
    IntStream.rangeClosed(first, last).forEach(i -> storage.crash("storage-" + i));
  }

  private void restore(long entries) {
    SimStorage.CONTROLLERS.forEach(storage::crash);
    placement.rollBack(entries);
    SimStorage.CONTROLLERS.forEach(storage::start);
    world.runFor(SimStorage.GONE_AFTER.plusSeconds(5));
  }

  private StorageOverview assertWhole(int nodes) {
    StorageOverview overview = storage.settle();
    assertThat(storage.disputed).isFalse();
    assertThat(overview.groups())
        .hasSize(nodes)
        .allMatch(group -> group.whole() && group.members().size() == 3);
    List<Version> versions = world.await(storage.callAlone(store -> store.versions(KEYS)));
    assertThat(versions).hasSameSizeAs(KEYS).containsOnly(Version.of(token, 1));
    return overview;
  }
}
