package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** G17 and G18: nodes are drained while some still run release 0.4.0. Nothing goes back in time. */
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
  void aNodeThatWasDrainedWhileDownReturnsBeforeTheOthersAreUpgraded() {
    drainWithOneDownBeforeStorageIsUpgraded();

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

  @Test
  void aFormerControllerHasOneWarningForEachNodeAndItsSuccessorHearsTheEnds() {
    storage.former.onControllers = true;
    storage.world.runFor(Duration.ofMinutes(1));
    assertThat(storage.former.closedLinks).isEqualTo(3 * 6);

    storage.former.onControllers = false;
    storage.world.runFor(Duration.ofSeconds(2));
    storage.former.onControllers = true;
    storage.world.runFor(Duration.ofSeconds(2));

    assertThat(storage.former.closedLinks).as("the leader is trusted again").isEqualTo(4 * 6);
  }

  @Test
  void aDrainUnderAFormerControllerLeavesNoFiles() {
    storage.former.onControllers = true;
    restartControllers();

    drain();

    assertThat(storage.raft.setAside()).isEmpty();
    assertThat(ADDED).allMatch(node -> storage.disks.get(node).storedGroups().isEmpty());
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
