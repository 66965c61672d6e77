package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.store.directory.Fate;
import dev.rangefence.store.directory.PlacementCaller;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.PlacementMessage.SavePoint;
import dev.rangefence.store.directory.PlacementMessage.Witnessed;
import dev.rangefence.testkit.SimProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** G17 and G18: a cluster has nodes that release 0.4.0 drained. Nothing goes back in time. */
final class UpgradeStoriesTest {
  private static final List<String> ADDED = List.of("storage-4", "storage-5", "storage-6");

  @TempDir Path folder;

  private SimStorage storage;
  private boolean controllersRestartTogether;

  @BeforeEach
  void grow() {
    storage = new SimStorage(1, folder);
    storage.controllersAreWitnessed = true;
    storage.leapControllers();
    storage.up();
    ADDED.forEach(storage::start);
    storage.settle();
    Token token = storage.own();
    IntStream.range(0, 60)
        .mapToObj(i -> Key.of("key-" + i))
        .forEach(key -> storage.write(key, Version.of(token, 1), key.bytes()));
  }

  @Test
  void aNodeThatWasDrainedWhileItWasDownReturnsAfterTheUpgrade() {
    drainWithOneDownBeforeStorageIsUpgraded();
    storage.former.onStorage = false;

    assertThatItsReturnStopsNothing();
  }

  @Test
  void aNodeThatWasDrainedWhileDownReturnsAfterTheControllersWereRecovered() {
    drainWithOneDownBeforeStorageIsUpgraded();
    storage.former.onStorage = false;
    storage.world.runFor(Duration.ofSeconds(2));

    recoverAndAssertThatItsReturnStopsNothing();
  }

  @Test
  @ExpectedToFail(
      value = "no disk knows of its groups, so it looks like a node that joined after a snapshot",
      withExceptions = AssertionError.class)
  void aNodeThatWasDrainedWhileDownReturnsIfTheControllersWereLostBeforeTheUpgrade() {
    drainWithOneDownBeforeStorageIsUpgraded();
    storage.former.onStorage = false;

    recoverAndAssertThatItsReturnStopsNothing();
  }

  @Test
  @ExpectedToFail(
      value = "every disk is then as after a rollback in which the controllers lost nothing",
      withExceptions = AssertionError.class)
  void aNodeThatWasDrainedWhileDownReturnsIfAllControllersRestartedMeanwhile() {
    controllersRestartTogether = true;
    drainWithOneDownBeforeStorageIsUpgraded();
    storage.former.onStorage = false;

    assertThatItsReturnStopsNothing();
  }

  @Test
  void anOperatorEndsThatStop() {
    controllersRestartTogether = true;
    drainWithOneDownBeforeStorageIsUpgraded();
    storage.former.onStorage = false;
    storage.start("storage-6");
    storage.world.runFor(Duration.ofSeconds(10));
    assertThat(storage.disputed).as("the dispute").isTrue();

    storage.world.await(storage.admin.dispute().thenCompose(storage.admin::disown));

    storage.world.runFor(Duration.ofSeconds(10));
    assertThat(storage.disputed).as("the dispute").isFalse();
    assertThat(storage.read(Key.of("key-0")).value()).isEqualTo(Key.of("key-0").bytes());
  }

  private void recoverAndAssertThatItsReturnStopsNothing() {
    SimStorage.CONTROLLERS.forEach(storage::crash);
    storage.restartCache();
    storage.raft.group("placement").rollBack(0);
    storage.storageIsNew = false;
    SimStorage.CONTROLLERS.forEach(storage::start);
    storage.settle();

    assertThatItsReturnStopsNothing();
  }

  /** After a call that got no answer, such a node sends no ends until this is witnessed. */
  @Test
  void theProbeOfANodeOfTheLastReleaseIsAnsweredAndRecordsNothing() {
    SimProcess old = storage.world.process("old", Role.STORAGE);
    PlacementMessage probe = new SavePoint(new Fate(1, Fate.Kind.NONE, -1).asPoint());
    PlacementCaller placement = new PlacementCaller(old, old.loop(), storage.controllers);

    assertThat(SimStorage.CONTROLLERS)
        .map(_ -> storage.world.await(old.call(() -> placement.call(probe, Duration.ofSeconds(1)))))
        .contains(new Witnessed(new Fate(1, Fate.Kind.NONE).asPoint()));
  }

  private void drainWithOneDownBeforeStorageIsUpgraded() {
    storage.former.onStorage = true;
    restartControllers();
    storage.disks.get("storage-6").storedGroups().forEach(it -> storage.raft.group(it).leap());
    storage.crash("storage-6");
    if (controllersRestartTogether) {
      storage.leapControllers();
    }
    drain();
    storage.world.runFor(Duration.ofSeconds(2));
  }

  private void restartControllers() {
    SimStorage.CONTROLLERS.forEach(storage::crash);
    SimStorage.CONTROLLERS.forEach(storage::start);
    storage.settle();
  }

  private void drain() {
    ADDED.forEach(node -> storage.world.await(storage.admin.drain(node)));
    storage.world.runFor(SimStorage.GONE_AFTER.plusSeconds(5));
    storage.settle();
  }

  private void assertThatItsReturnStopsNothing() {
    storage.start("storage-6");
    storage.world.runFor(Duration.ofSeconds(10));

    assertThat(storage.disputed).as("the dispute").isFalse();
    assertThat(storage.disks.get("storage-6").storedGroups())
        .doesNotContain("group-4", "group-5", "group-6");
  }
}
