package dev.rangefence.controller;

import static dev.rangefence.core.link.ClusterVersion.CURRENT;
import static dev.rangefence.core.link.ClusterVersion.V0_3;
import static dev.rangefence.core.link.ClusterVersion.V0_5;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.About;
import dev.rangefence.raft.Member;
import dev.rangefence.store.MemoryStorage;
import dev.rangefence.testkit.SimProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster uses new formats only once every node knows them (I10). */
class ClusterVersionTest extends Story {
  @Test
  void aNewClusterHasThisReleasesVersionThroughRestarts() {
    restore(cluster.group().end().index());
    Owner restarted = restart(a, CURRENT);

    assertThat(cluster.await(cluster.admin.clusterVersion())).isEqualTo(CURRENT);
    assertThat(restarted.agent.clusterVersion()).isEqualTo(CURRENT);
  }

  @Test
  void noClusterIsCreatedBesideAControllerThatTheHandshakeRefuses() {
    List.of(a, b, c).forEach(owner -> owner.process.crash());
    cluster.storage = new MemoryStorage();
    cluster.tablets.highest.clear();
    restore(0);
    cluster.runFor(seconds(15));
    SimProcess old = cluster.world.process("old", Role.CONTROLLER).runRelease(V0_3);
    old.answer(About.PROTOCOL, old.loop(), (_, _) -> new CompletableFuture<>());
    SimProcess leader = cluster.controllers.get(cluster.leader());
    var founders = ReleaseCheck.foundersOf(List.of(new Member("old", old.address())), List.of());
    cluster
        .running
        .get(cluster.leader())
        .checkReleasesWith(() -> ReleaseCheck.outdated(leader, leader.loop(), founders));

    SimProcess founder = cluster.world.process("founder", Role.CLIENT);
    AdminClient admin = new AdminClient(founder, founder.loop(), List.of(leader.address()));

    assertThatThrownBy(() -> cluster.await(admin.create(false)))
        .hasMessageContaining(old.address() + " runs an older release");

    old.crash();
    cluster.await(admin.create(false));
  }

  @Test
  void itRisesOnlyWhenTheUpgradeIsFinished() {
    rebuildTheControllers();
    assertThat(heard()).containsOnly(V0_5);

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
    assertThat(cluster.await(cluster.admin.clusterVersion())).isEqualTo(V0_5);
  }

  @Test
  void anOldCacheServerGetsNoLeaseEvenBeforeThat() {
    rebuildTheControllers();

    assertThat(restart(a, V0_3).agent.self()).isNull();
  }

  @Test
  void aRecoveryKeepsThatOfTheFounding() {
    loseTheControllers();

    assertThat(heard()).containsOnly(CURRENT);
    assertThat(restart(a, V0_5).agent.self()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecoveryNeitherFinishesAnUpgradeNorUndoesOne(boolean finished) {
    rebuildTheControllers();
    if (finished) {
      cluster.await(cluster.admin.finishUpgrade());
    }

    loseTheControllers();

    assertThat(heard()).containsOnly(finished ? CURRENT : V0_5);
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
    eraseTheCharter();
    restore(0);
    List.of(a, b, c).forEach(owner -> restart(owner, CURRENT));
    cluster.await(cluster.admin.recover());
    cluster.settle(seconds(10));
  }

  private List<ClusterVersion> heard() {
    return cluster.owners.values().stream().map(owner -> owner.agent.clusterVersion()).toList();
  }
}
