package dev.rangefence.controller;

import static dev.rangefence.core.link.ClusterVersion.CURRENT;
import static dev.rangefence.core.link.ClusterVersion.V0_3;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Role;
import dev.rangefence.store.MemoryStorage;
import dev.rangefence.store.Store;
import dev.rangefence.store.Write;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster uses new formats only once every node knows them (I10). */
class ClusterVersionTest extends Story {
  @Test
  void aNewClusterHasThisReleasesVersionThroughRestarts() {
    restore(cluster.group().end().index());
    Owner restarted = restart(a, CURRENT);

    assertThat(cluster.await(cluster.admin.clusterVersion())).isEqualTo(CURRENT);
    assertThat(restarted.agent.clusterVersion()).isEqualTo(CURRENT);
  }

  /** Either a refusal or the older version would do. */
  @Test
  void aNewClusterShutsOutNoNodeOfAnOlderRelease() {
    List.of(a, b, c).forEach(owner -> owner.process.crash());
    cluster.storage = new MemoryStorage();
    cluster.tablets.highest.clear();
    restore(0);
    Owner old = restart(a, V0_3);
    List.of(b, c).forEach(owner -> restart(owner, CURRENT));

    Throwable refusal = catchThrowable(() -> cluster.await(cluster.admin.create(false)));
    cluster.runFor(seconds(15));

    if (refusal == null) {
      assertThat(old.agent.self()).as("the older server's lease").isNotNull();
    } else {
      assertThat(refusal).hasMessageContaining("older release");
    }
  }

  @Test
  void itRisesOnlyOnceNoCacheServerIsOld() {
    rebuildTheControllers();
    restart(a, V0_3);

    assertThatThrownBy(() -> cluster.await(cluster.admin.finishUpgrade()))
        .hasMessageContaining(a.name() + " runs an older release");
    assertThat(heard()).containsOnly(V0_3);

    restart(a, CURRENT);
    cluster.await(cluster.admin.finishUpgrade());
    cluster.runFor(seconds(0.1));

    assertThat(heard()).containsOnly(CURRENT);
  }

  @Test
  void anOldStorageNodeKeepsItFromRising() {
    rebuildTheControllers();
    cluster
        .running
        .get(cluster.leader())
        .checkReleasesWith(() -> completedFuture(List.of("storage-2 does not answer")));

    assertThatThrownBy(() -> cluster.await(cluster.admin.finishUpgrade()))
        .hasMessageContaining("storage-2 does not answer");
    assertThat(cluster.await(cluster.admin.clusterVersion())).isEqualTo(V0_3);
  }

  @Test
  void anOldCacheServerGetsNoLeaseAfterwards() {
    assertThat(restart(a, V0_3).agent.self()).isNull();
  }

  @Test
  void norAfterARecoveryIfTheClusterFrontsTables() {
    Version version = Version.of(cluster.storage.guard(Fronted.MARK.position()), 1);
    Store store = cluster.storage.open(a.process.loop());
    cluster.await(a.process.call(() -> store.write(Write.of(Fronted.MARK, version, Bytes.EMPTY))));
    rebuildTheControllers();

    assertThat(restart(a, V0_3).agent.self()).isNull();
  }

  private Owner restart(Owner owner, ClusterVersion release) {
    cluster.owners.get(owner.name()).process.crash();
    Owner restarted =
        cluster.startOwner(cluster.world.process(owner.name(), Role.CACHE).runRelease(release));
    cluster.runFor(seconds(15));
    return restarted;
  }

  /** They then know as little as those of an upgraded cluster. */
  private void rebuildTheControllers() {
    restore(0);
    List.of(a, b, c).forEach(owner -> restart(owner, CURRENT));
    cluster.await(cluster.admin.recover());
    cluster.settle(seconds(10));
  }

  private List<ClusterVersion> heard() {
    return cluster.owners.values().stream().map(owner -> owner.agent.clusterVersion()).toList();
  }
}
