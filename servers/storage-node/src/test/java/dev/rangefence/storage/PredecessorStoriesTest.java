package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Role;
import dev.rangefence.store.directory.FormerCluster;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** G18: a cluster that was created by mistake hears a node of the one that it has displaced. */
final class PredecessorStoriesTest {
  private static final long FOUNDED_MILLIS = Duration.ofDays(20_000).toMillis();

  @TempDir Path folder;

  @Test
  void aClusterThatHearsItsPredecessorStops() {
    assertThat(stopsIfCreatedAfter(Duration.ofDays(1))).isTrue();
  }

  @Test
  void aClusterThatHearsItsPredecessorStopsThoughItsClocksWereSetBack() {
    assertThat(stopsIfCreatedAfter(Duration.ofDays(-1))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "release 0.4.0 does not note that it has created a cluster empty",
      withExceptions = AssertionError.class)
  void aClusterThatHearsItsPredecessorStopsThoughAFormerReleaseCreatedIt() {
    SimStorage storage = new SimStorage(1, folder);
    storage.former.onControllers = true;
    storage.up();
    storage.former.onControllers = false;
    storage.storageIsNew = false;
    SimStorage.CONTROLLERS.forEach(storage::crash);
    SimStorage.CONTROLLERS.forEach(storage::start);
    storage.settle();

    assertThat(stopsIfCreatedAfter(Duration.ofDays(1), storage)).isTrue();
  }

  @Test
  void aClusterWhoseClocksWereSetBackStopsAtAPredecessorOfAFormerRelease() {
    SimStorage storage = new SimStorage(1, folder).up();
    joinAMistakenCluster(Duration.ofDays(-1), storage);

    ClusterId real = ClusterId.draw(storage.world.random(), FOUNDED_MILLIS);

    assertThat(stopsAtANodeOf(real, new FormerCluster.LivedHere(), storage)).isTrue();
  }

  @Test
  void aStrayNodeOfAYoungerClusterFromElsewhereStopsNothing() {
    SimStorage storage = new SimStorage(1, folder).up();
    joinAMistakenCluster(Duration.ofDays(-1), storage);
    ClusterId staging = ClusterId.draw(storage.world.random(), FOUNDED_MILLIS);

    assertThat(stopsAtANodeOf(staging.foundedAt(SimWorld.addressOf("staging")), storage)).isFalse();
  }

  @Test
  void disowningOneClusterDisownsNoOtherWhateverTheirClocksSaid() {
    SimStorage storage = new SimStorage(1, folder).up();
    joinAMistakenCluster(Duration.ofDays(1), storage);
    ClusterId forgotten = ClusterId.draw(storage.world.random(), FOUNDED_MILLIS);
    assertThat(stopsAtANodeOf(forgotten, storage)).isTrue();

    storage.world.await(storage.admin.dispute().thenCompose(storage.admin::disown));
    SimStorage.CONTROLLERS.forEach(storage::crash);
    SimStorage.CONTROLLERS.forEach(storage::start);
    storage.settle();
    joinAMistakenCluster(Duration.ofDays(1), storage);

    assertThat(stopsAtANodeOf(forgotten, storage)).isFalse();
    assertThat(stopsAtANodeOf(ClusterId.draw(storage.world.random(), FOUNDED_MILLIS - 1), storage))
        .isTrue();
  }

  private boolean stopsIfCreatedAfter(Duration byItsClocks) {
    return stopsIfCreatedAfter(byItsClocks, new SimStorage(1, folder).up());
  }

  private static boolean stopsIfCreatedAfter(Duration byItsClocks, SimStorage storage) {
    joinAMistakenCluster(byItsClocks, storage);
    ClusterId real = ClusterId.draw(storage.world.random(), FOUNDED_MILLIS);
    return stopsAtANodeOf(real.foundedAt(SimWorld.addressOf("controller-2")), storage);
  }

  private static void joinAMistakenCluster(Duration younger, SimStorage storage) {
    ClusterId mistaken = new ClusterId(FOUNDED_MILLIS + younger.toMillis(), 1);
    storage.processes.values().forEach(process -> process.affiliation().join(mistaken));
  }

  private static boolean stopsAtANodeOf(ClusterId other, SimStorage storage) {
    return stopsAtANodeOf(other, new FormerCluster.StillHere(), storage);
  }

  private static boolean stopsAtANodeOf(ClusterId other, FormerCluster word, SimStorage storage) {
    SimWorld world = storage.world;
    SimProcess node = world.process("storage-4", Role.STORAGE);
    node.affiliation().keepOn(_ -> {}, other);
    Caller<FormerCluster> caller = new Caller<>(node, FormerCluster.PROTOCOL, node.loop());
    Duration patience = Duration.ofSeconds(5);

    for (String controller : SimStorage.CONTROLLERS) {
      node.run(() -> caller.call(SimWorld.addressOf(controller), word, patience));
    }
    world.runFor(patience);
    return storage.disputed;
  }
}
