package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.link.Role;
import dev.rangefence.storage.group.Group;
import dev.rangefence.store.Store;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.backup.TabletRestorer;
import dev.rangefence.store.directory.LostStorage;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.directory.TabletRoute;
import dev.rangefence.store.replicated.ReplicatedStore;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** G15: three of six nodes fall silent, their groups are given up, and then they return. */
final class LostGroupStoriesTest {
  private static final List<Key> KEYS =
      IntStream.range(0, 100).mapToObj(i -> Key.of("key-" + i)).toList();
  private static final Bytes OLD = Bytes.utf8("on the lost disks");
  private static final Bytes RESTORED = Bytes.utf8("restored");

  private SimStorage storage;
  private SimWorld world;
  private Token owner;
  private List<String> victims;
  private List<Integer> groups;
  private Key key;
  private Store idle;
  private SimProcess idler;

  @BeforeEach
  void loseThreeNodes(@TempDir Path folder) {
    storage = new SimStorage(3, folder);
    world = storage.world;
    IntStream.rangeClosed(1, 6).forEach(i -> storage.start("storage-" + i));
    SimStorage.CONTROLLERS.forEach(storage::start);
    StorageOverview before = storage.settle();
    owner = storage.own();
    KEYS.forEach(each -> storage.write(each, Version.of(owner, 1), OLD));
    key = KEYS.getFirst();
    victims = before.locate(key.position()).flatMap(before::groupOf).orElseThrow().members();
    groups =
        before.groups().stream()
            .filter(group -> group.members().stream().filter(victims::contains).count() > 1)
            .map(StorageOverview.Group::id)
            .toList();
    idler = world.process("cache-2", Role.CACHE);
    idle =
        ReplicatedStore.opener(
                idler, SimStorage.CONTROLLERS.stream().map(SimWorld::addressOf).toList())
            .open(idler.loop());
    assertThat(world.await(idler.call(() -> idle.read(key))).value()).isEqualTo(OLD);
    victims.forEach(storage::crash);
    world.runFor(Duration.ofSeconds(5));
  }

  @Test
  void aTabletAnswersNothingUntilItIsFullAndThenRefusesOldWritesAndLateFills() {
    LostStorage lost = writeOff();
    TabletRestorer restorer = fill(lost, RESTORED);
    assertThatThrownBy(() -> storage.read(key)).hasRootCauseInstanceOf(StoreUnavailable.class);

    serve(lost, restorer);

    assertThat(storage.read(key).value()).isEqualTo(RESTORED);
    assertThat(storage.write(key, Version.of(owner, 2), OLD))
        .isInstanceOf(WriteResult.GuardsLost.class);
    assertThatThrownBy(
            () -> world.await(restorer.fill(tabletOf(lost), List.of(new Change(key, OLD)))))
        .hasRootCauseInstanceOf(StorageAdminException.class);
    assertThat(world.await(storage.admin.lost(List.of())).tablets()).isEmpty();
  }

  @Test
  void aSecondRestoreTakesOverFromOneThatStopped() {
    TabletRestorer stopped = fill(writeOff(), OLD);
    LostStorage lost =
        world.await(storage.admin.writeOff(world.await(storage.admin.lost(List.of()))));
    TabletRestorer second = fill(lost, RESTORED);

    world.await(stopped.serve(tabletOf(lost)));
    assertThatThrownBy(() -> storage.read(key)).hasRootCauseInstanceOf(StoreUnavailable.class);
    serve(lost, second);
    assertThat(storage.read(key).value()).isEqualTo(RESTORED);
  }

  @Test
  void aStoreThatStillRoutesToTheLostGroupTakesNoAnswerFromItsReturningDisks() {
    LostStorage lost = writeOff();
    serve(lost, fill(lost, RESTORED));

    SimStorage.CONTROLLERS.forEach(storage::crash);
    victims.forEach(storage::start);
    world.runFor(Duration.ofSeconds(30));
    assertThat(storage.raft.group(Group.nameOf(groups.getFirst())).leader()).isPresent();
    assertThatThrownBy(() -> world.await(idler.call(() -> idle.read(key))))
        .hasRootCauseInstanceOf(StoreUnavailable.class);

    SimStorage.CONTROLLERS.forEach(storage::start);
    storage.settle();
    assertThat(world.await(idler.call(() -> idle.read(key))).value()).isEqualTo(RESTORED);
    victims.forEach(node ->
        assertThat(storage.disks.get(node).storedGroups())
            .doesNotContain(Group.nameOf(groups.getFirst())));
  }

  @Test
  void aGroupThatHasReturnedSinceItWasShownIsNotWrittenOff() {
    assertThat(world.await(storage.admin.lost(List.of())).tablets()).as("merely silent").isEmpty();
    LostStorage shown = world.await(storage.admin.lost(groups));
    victims.forEach(storage::start);
    storage.settle();

    assertThatThrownBy(() -> world.await(storage.admin.writeOff(shown)))
        .hasMessageContaining("works");
    assertThat(storage.read(key).value()).isEqualTo(OLD);
  }

  private LostStorage writeOff() {
    return world.await(storage.admin.writeOff(world.await(storage.admin.lost(groups))));
  }

  private TabletRestorer fill(LostStorage lost, Bytes value) {
    SimProcess tool = world.process("restore-" + storage.nextToken().value(), Role.CLIENT);
    TabletRestorer restorer = new TabletRestorer(tool, tool.loop(), storage.nextToken());
    restorer.follow(storage.overview());
    lost.tablets().forEach(tablet -> world.await(restorer.found(tablet)));
    world.await(restorer.fill(tabletOf(lost), List.of(new Change(key, value))));
    return restorer;
  }

  private void serve(LostStorage lost, TabletRestorer restorer) {
    lost.tablets().forEach(tablet -> world.await(restorer.serve(tablet)));
    world.runFor(Duration.ofSeconds(1));
  }

  private TabletRoute tabletOf(LostStorage lost) {
    return lost.tablets().stream()
        .filter(it -> it.bounds().contains(key.position()))
        .findAny()
        .orElseThrow();
  }
}
