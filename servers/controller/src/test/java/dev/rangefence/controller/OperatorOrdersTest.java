package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.cache.owner.OwnerAgent;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What an operator has asked for holds, and does nothing else. */
class OperatorOrdersTest extends Story {
  @Test
  void aDrainOutlastsItsLeaseAndTheControllersButNotItsProcess() {
    cluster.await(cluster.admin.drain(a.name()));
    a.process.pause();
    cluster.runFor(seconds(10));
    assertThat(cluster.status().expiredLeases()).isOne();
    cluster.group().takeSnapshot();
    cluster.runFor(seconds(1));
    restore(cluster.group().end().index());
    a.process.resume();
    cluster.runFor(seconds(15));

    assertThat(cluster.statusOf(a).state()).isEqualTo(ClusterStatus.State.DRAINING);
    assertThat(cluster.statusOf(a).ranges()).isZero();

    a.process.crash();
    Owner restarted = cluster.startOwner(a.name());
    cluster.runFor(seconds(15));
    assertThat(cluster.statusOf(restarted).ranges()).isPositive();
  }

  @Test
  void aMoveWaitsForASplitThatIsStillBeingCommitted() {
    cluster.await(cluster.admin.setSharder(false));
    cluster.group().holdCommits(true);
    CompletableFuture<Void> split = cluster.admin.split(POSITION);
    cluster.runFor(seconds(0.02));
    CompletableFuture<RangeInfo> move = cluster.admin.move(POSITION, b.name());
    cluster.runFor(seconds(0.02));
    cluster.group().holdCommits(false);

    cluster.await(split);
    cluster.await(move);
    cluster.settle(seconds(3));

    assertThat(b.writes(POSITION)).isTrue();
    assertThat(a.writes(POSITION - 1)).isTrue();
    assertThat(cluster.status().moves()).isOne();
  }

  @Test
  void theSharderLeavesAnOperatorsRangesAloneHoweverHotTheyAre() {
    List<Long> hot = ControlPlane.WATCHED.subList(0, 3);
    hot.forEach(position -> cluster.await(cluster.admin.move(position, a.name())));

    for (int tick = 0; tick < 600; tick++) {
      for (int i = 0; i < 20; i++) {
        hot.forEach(position -> cluster.ownerAt(position).agent.recordLoad(position, 20));
      }
      cluster.runFor(seconds(0.1));
      assertThat(hot).allMatch(a::serves);
    }
  }

  @Test
  void halvesThatAServerFirstHearsOfTogetherShareNoVersion() {
    long boundary = boundaryBetweenTwoRangesOfA();
    cluster.world.wires().hold("controller-*", a.name());
    cluster.await(cluster.admin.merge(boundary));
    cluster.await(cluster.admin.split(boundary));
    cluster.world.wires().reset("controller-*", a.name());
    cluster.world.wires().heal();
    cluster.runFor(seconds(3));

    Version low = a.agent.nextVersion(a.agent.tenureAt(boundary - 1), boundary - 1);
    Version high = a.agent.nextVersion(a.agent.tenureAt(boundary), boundary);

    assertThat(low.token()).isEqualTo(high.token());
    assertThat(low).isNotEqualTo(high);
  }

  @Test
  void aServerThatIsStoppedWithTheControllersDoesNotWaitLongForThem() {
    killControllers();
    CompletableFuture<Void> left = a.agent.leave();

    cluster.runFor(seconds(6));

    assertThat(left).isCompletedExceptionally();
  }

  @Test
  void aServerThatAdvertisesTheAddressOfAnotherGetsNoLease() {
    OwnerAgent twin = startTwinOfA();

    cluster.runFor(seconds(10));

    assertThat(cluster.status().servers()).noneMatch(server -> server.name().equals("twin"));
    assertThat(twin.trouble().orElseThrow()).contains("another server advertises");
    assertThat(a.events).isEmpty();
  }

  @Test
  void aControllerIsNotRemovedIfThatEndsTheMajority() {
    List<String> followers =
        cluster.controllers.keySet().stream().filter(n -> !n.equals(cluster.leader())).toList();
    cluster.crashController(followers.getFirst());

    CompletableFuture<Void> removal =
        cluster.admin.removeController(SimWorld.addressOf(followers.getLast()));

    assertThatThrownBy(() -> cluster.await(removal)).hasMessageContaining("that would remain");
    assertThat(cluster.status().controllers()).hasSize(3);
  }

  @Test
  void aServerThatRestartsIsNotKeptOutByOneThatAdvertisesItsAddress() {
    startTwinOfA();
    a.process.crash();
    cluster.runFor(seconds(5));

    Owner restarted = cluster.startOwner(a.name());
    cluster.runFor(seconds(30));

    assertThat(restarted.agent.trouble()).isEmpty();
    assertThat(cluster.status().servers()).noneMatch(server -> server.name().equals("twin"));
  }

  private OwnerAgent startTwinOfA() {
    SimProcess process = cluster.world.process("twin", Role.CACHE);
    OwnerAgent twin =
        new OwnerAgent(
            "twin",
            a.process.address(),
            "",
            List.of(SimWorld.addressOf("controller-1")),
            process,
            process,
            process.loop(),
            cluster.storage.open(process.loop()));
    twin.start(c);
    return twin;
  }
}
