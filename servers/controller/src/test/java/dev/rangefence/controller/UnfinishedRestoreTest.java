package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.cache.leases.ReadLeaseHolder;
import dev.rangefence.control.admin.Restores;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.store.WriteResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every cache server learns whether a restore is unfinished, whatever it has missed. */
class UnfinishedRestoreTest extends Story {
  @Test
  void itOutlivesEveryProcess() {
    cluster.await(cluster.admin.setRestoring(true));
    assertThat(List.of(a, b, c)).allMatch(owner -> owner.agent.isRestoring());

    restore(cluster.group().end().index());
    a.process.crash();
    cluster.startOwner(a.name());
    cluster.runFor(seconds(15));

    assertThat(cluster.owners.values())
        .allMatch(owner -> owner.agent.isRestoring() && owner.agent.wasToldOfRestore());
  }

  @Test
  void aServerThatWasCutOffBeforeItBeganRefusesToo() {
    cutFromControllers(a);
    cluster.runUntil(this::takenOver, seconds(10));

    assertThatThrownBy(() -> cluster.await(cluster.admin.beginRestore(0)))
        .hasMessageContaining(a.name() + " at ");
    assertThat(List.of(b, c)).noneMatch(owner -> owner.agent.isRestoring());
    CompletableFuture<Void> begun = cluster.admin.beginRestore(0);
    cluster.world.wires().heal();
    cluster.await(begun);

    assertThat(a.agent.isRestoring()).isTrue();
  }

  @Test
  void aServerThatIsCutOffAsItBeginsHoldsItUp() {
    cutFromControllers(a);

    assertThatThrownBy(() -> cluster.await(cluster.admin.beginRestore(0)))
        .hasMessageContaining(a.name() + " at ");
  }

  @Test
  void theWordThatServersHaveStoppedCoversNoneThatIsLostLater() {
    a.process.crash();
    cluster.runUntil(this::takenOver, seconds(10));
    long stopped = cluster.status().expiredLeases();
    cluster.await(cluster.admin.beginRestore(stopped));
    cluster.await(cluster.admin.setRestoring(false));

    cutFromControllers(b);

    assertThatThrownBy(() -> cluster.await(cluster.admin.beginRestore(stopped)))
        .hasMessageContaining(b.name() + " at ");
  }

  @Test
  void aServerThatHasRestartedHoldsUpNothing() {
    a.process.crash();
    cluster.startOwner(a.name());

    cluster.await(cluster.admin.beginRestore(0));

    assertThat(cluster.status().expiredLeases()).isOne();
    assertThat(cluster.owners.values()).allMatch(owner -> owner.agent.wasToldOfRestore());
  }

  @Test
  void itBeginsOnlyOnceEveryLeasedCopyHasLapsed() {
    CompletableFuture<Void> begun = cluster.admin.beginRestore(0);
    cluster.runUntil(
        () -> List.of(a, b, c).stream().allMatch(owner -> owner.agent.isRestoring()), seconds(1));
    long lastExtensionNanos = cluster.world.nowNanos();

    cluster.await(begun);

    assertThat(cluster.world.nowNanos() - lastExtensionNanos)
        .isGreaterThanOrEqualTo(ReadLeaseHolder.TERM_NANOS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void controllersThatAreRebuiltLearnFromStorageWhetherItIsUnfinished(boolean unfinished) {
    cluster.await(cluster.admin.beginRestore(0));
    Restores.MARKS.forEach(mark -> write(mark, Bytes.utf8("unfinished")));
    if (!unfinished) {
      Restores.MARKS.forEach(mark -> write(mark, null));
    }
    restore(0);

    cluster.await(cluster.admin.recover());
    cluster.settle(seconds(10));
    cluster.runFor(seconds(1));

    assertThat(cluster.await(cluster.admin.isRestoring())).isEqualTo(unfinished);
    assertThat(List.of(a, b, c)).allMatch(owner -> owner.agent.isRestoring() == unfinished);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void theyDoSoThoughStorageHasLostTheKeysOfAllButOneTablet(int kept) {
    cluster.await(cluster.admin.beginRestore(0));
    Restores.MARKS.stream()
        .filter(mark -> Wire.TABLETS.get(kept).contains(mark.position()))
        .forEach(mark -> write(mark, Bytes.utf8("unfinished")));
    restore(0);

    cluster.await(cluster.admin.recover());

    assertThat(cluster.await(cluster.admin.isRestoring())).isTrue();
  }

  @Test
  void aServerThatRebuiltControllersNeverKnewHoldsItUpUntilItIsSaidToHaveStopped() {
    cutFromControllers(a);
    restore(0);
    cluster.await(cluster.admin.recover());
    cluster.settle(seconds(10));

    assertThatThrownBy(() -> cluster.await(cluster.admin.beginRestore(0)))
        .hasMessageContaining("--lost-servers-stopped");

    a.process.crash();
    cluster.await(cluster.admin.beginRestore(cluster.status().expiredLeases()));
    assertThat(List.of(b, c)).allMatch(owner -> owner.agent.wasToldOfRestore());
  }

  @Test
  void controllersFromACopyOfJustBeforeItDoNotEndIt() {
    cluster.runFor(seconds(3));
    long copy = cluster.group().end().index();
    cluster.await(cluster.admin.beginRestore(0));
    Restores.MARKS.forEach(mark -> write(mark, Bytes.utf8("unfinished")));

    restore(copy);
    cluster.runFor(seconds(5));
    assertThat(List.of(a, b, c)).allMatch(owner -> owner.agent.isRestoring());

    cluster.await(cluster.admin.recover());
    assertThat(cluster.await(cluster.admin.isRestoring())).isTrue();
  }

  private void write(Key mark, Bytes value) {
    long position = mark.position();
    Owner owner = cluster.ownerAt(position);
    Version version = owner.agent.nextVersion(owner.agent.tenureAt(position), position);
    Wire store = cluster.wires.get(owner.name());
    assertThat(cluster.await(owner.process.call(() -> store.write(mark, version, value))))
        .isInstanceOf(WriteResult.Applied.class);
  }

  @Test
  void soDoesOneThatRestartsAndHasYetToBeWelcomed() {
    cluster.await(cluster.admin.setRestoring(true));
    killControllers();
    a.process.crash();

    Owner restarted = cluster.startOwner(a.name());
    cluster.runFor(seconds(1));

    assertThat(restarted.agent.isRestoring()).isTrue();
  }

  @Test
  void aServerThatMissedItsEndLearnsOfItOnItsReturn() {
    cluster.await(cluster.admin.setRestoring(true));
    cutFromControllers(a);
    cluster.runUntil(this::takenOver, seconds(10));
    cluster.await(cluster.admin.setRestoring(false));
    assertThat(List.of(a, b, c)).filteredOn(owner -> owner.agent.isRestoring()).containsExactly(a);

    cluster.world.wires().heal();
    cluster.runFor(seconds(5));

    assertThat(a.agent.isRestoring()).isFalse();
  }
}
