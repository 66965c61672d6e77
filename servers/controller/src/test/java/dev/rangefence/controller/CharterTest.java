package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.controller.leader.Charter;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.link.ClusterVersion;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What only the controllers know outlives them (I12). The opening is in {@link OpeningTest}. */
class CharterTest extends Story {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void oneTabletIsEnoughToRestoreItAll(int kept) {
    changeEverything();
    cluster.erase(
        Charter.COPIES.stream()
            .filter(copy -> !Wire.TABLETS.get(kept).contains(copy.position()))
            .toList());

    loseTheControllers();

    assertNothingIsForgotten();
    assertThat(Charter.COPIES).allMatch(this::isStored);
    assertThat(isStored(Fronted.RESERVATION)).as("the key that backups carry").isTrue();
  }

  @Test
  void aSnapshotKeepsItAll() {
    changeEverything();
    String loader = cluster.await(cluster.admin.loaderName());

    restartFromASnapshot();

    assertNothingIsForgotten();
    assertThat(cluster.await(cluster.admin.loaderName())).isEqualTo(loader);
  }

  @Test
  void aDrainOutlivesThemAndSoDoesItsEnd() {
    cluster.await(cluster.admin.drain(a.name()));
    cluster.await(cluster.admin.drain(b.name()));
    cluster.await(cluster.admin.undrain(b.name()));

    restore(0);
    cluster.await(cluster.admin.recover());
    cluster.runFor(seconds(20));

    assertThat(cluster.statusOf(a).ranges()).isZero();
    assertThat(cluster.statusOf(b).ranges()).isPositive();
  }

  @Test
  void controllersFromJustBeforeAChangeHaltAndThenLearnIt() {
    long copy = cluster.group().end().index();
    changeEverything();

    restore(copy);
    cluster.await(cluster.admin.diagnose());
    cluster.await(cluster.admin.recover());

    assertNothingIsForgotten();
  }

  @Test
  void theLatestSettingOfASwitchWins() {
    cluster.await(cluster.admin.setSharder(false));
    silenceAGroup();
    cluster.await(cluster.admin.setSharder(true));
    cluster.wires.values().forEach(wire -> wire.silent.clear());

    loseTheControllers();

    assertThat(cluster.status().sharderOn()).isTrue();
  }

  @Test
  void aReservationIsDoneOnlyOnceEveryGroupHasIt() {
    silenceAGroup();
    CompletableFuture<Void> reserved = cluster.admin.reserveFronted();
    cluster.runFor(seconds(8));
    assertThat(reserved).isNotDone();

    cluster.wires.values().forEach(wire -> wire.silent.clear());

    cluster.await(reserved);
  }

  @Test
  void aLeaderStoresItForAClusterOfAnEarlierRelease() {
    changeEverything();
    eraseTheCharter();
    restore(cluster.group().end().index());
    cluster.runFor(seconds(10));

    loseTheControllers();

    assertNothingIsForgotten();
  }

  @Test
  void itIsStoredThoughNoCacheServerRuns() {
    cluster.owners.values().forEach(owner -> owner.process.crash());
    restore(0);
    cluster.await(cluster.admin.recover());
    changeEverything();

    loseTheControllers();

    assertNothingIsForgotten();
  }

  private void silenceAGroup() {
    cluster.tablets.groups.put(Wire.TABLETS.getFirst(), 1);
    cluster.controllers.keySet().forEach(name -> cluster.wires.get(name).silent.add(1));
  }

  private void changeEverything() {
    cluster.await(cluster.admin.setSharder(false));
    cluster.await(cluster.admin.reserveFronted());
  }

  private void assertNothingIsForgotten() {
    assertThat(cluster.status().sharderOn()).as("the sharder").isFalse();
    assertThat(cluster.await(cluster.admin.fronts())).as("the reservation").isTrue();
    assertThat(cluster.await(cluster.admin.clusterVersion())).isEqualTo(ClusterVersion.CURRENT);
  }

  private boolean isStored(Key key) {
    return cluster.storage.peek(key).value() != null;
  }
}
