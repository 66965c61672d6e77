package dev.rangefence.controller;

import static dev.rangefence.control.lease.LeaseMessage.FENCE_GRACE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.cache.owner.OwnerAgent;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.control.admin.ClusterStatus.State;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseTest extends Story {
  /**
   * A long term leaves room to stage what happens within one. {@link TakeoverTest} has the usual.
   */
  @Override
  ControllerSettings settings() {
    return ControllerSettings.defaults().withLeaseTerm(seconds(6));
  }

  @Test
  void aCrashedOwnersRangesTakeWritesAgainJustAfterOneTerm() {
    a.process.crash();
    cluster.runUntil(this::takenOver, seconds(6.2).plus(FENCE_GRACE));
    assertThat(cluster.status().expiredLeases()).isEqualTo(1);
  }

  @Test
  void aSuspendedOwnerWakesWithoutItsLeaseThoughItsMonotonicClockSawNothing() {
    Tenure tenure = a.agent.tenureAt(POSITION);
    a.process.suspend();
    cluster.runUntil(this::takenOver, seconds(7));

    a.process.resume();

    assertThat(tenure.lease().isValid()).isFalse();
    cluster.runUntil(() -> a.agent.lease().isValid(), seconds(3));
    assertThat(tenure.lease().isValid()).isFalse();
    assertThat(tenure.isUnbroken(POSITION)).isFalse();
  }

  @Test
  void aLongTermKeepsTheRangesOfASilentServerButNotItsHits() {
    cluster.wires.get(a.name()).cut = true; // Or storage would keep its lease valid.
    cutFromControllers(a);
    Tenure tenure = a.agent.tenureAt(POSITION);

    cluster.runFor(ControllerSettings.MIN_TERM.plus(FENCE_GRACE));
    assertThat(a.serves(POSITION)).isFalse();

    cluster.runFor(seconds(2));
    cluster.world.wires().heal();
    cluster.runUntil(() -> a.serves(POSITION), seconds(1));
    assertThat(a.agent.tenureAt(POSITION)).isSameAs(tenure);
  }

  /** Only the shortest term has no slack beyond what its holder leaves. */
  @ParameterizedTest
  @ValueSource(ints = {2, 6})
  void aSlowOwnerStopsBeforeAFastControllerGivesUpOnIt(int term, @TempDir Path disk) {
    open(disk, settings().withLeaseTerm(seconds(term)));
    a.process.clock().drift(-0.05);
    cluster.controllers.values().forEach(controller -> controller.clock().drift(0.05));
    cluster.runFor(seconds(1));

    cluster.world.wires().isolate(a.name());

    cluster.runUntil(this::takenOver, seconds(7));
    assertThat(a.serves(POSITION)).isFalse();
  }

  @Test
  void aRenewalThatIsHeldUntilAnotherServerOwnsTheRangeRevivesNothing() {
    cluster.world.wires().holdAt("controller-*", a.name(), LeaseMessage.Renewed.class::isInstance);
    cluster.runFor(seconds(0.6));
    a.process.pause();
    cluster.runUntil(this::takenOver, seconds(7));

    cluster.world.wires().heal();
    cluster.runFor(seconds(0.1));
    a.process.resume();

    cluster.runFor(seconds(3));
    assertThat(a.events).containsSubsequence("lease lapsed", "ended", "lease valid");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 6})
  void aDeposedLeaderRenewsNobody(int term, @TempDir Path disk) {
    open(disk, settings().withLeaseTerm(seconds(term)));
    String deposed = cluster.leader();
    cluster.raft.isolate(deposed);
    for (String controller : cluster.controllers.keySet()) {
      if (!controller.equals(deposed)) {
        cluster.world.wires().hold(a.name(), controller);
      }
    }

    cluster.runUntil(this::takenOver, seconds(12));
    assertThat(a.agent.lease().isValid()).isFalse();
  }

  @Test
  void aLeaderThatHasLostItsMajorityButDoesNotKnowYetPromisesNothing() {
    cluster.runUntil(() -> termNanosLeft() < seconds(1.35).toNanos(), seconds(1));
    cluster.raft.isolate(cluster.leader());

    cluster.runFor(seconds(0.2));

    assertThat(termNanosLeft()).isLessThan(seconds(1.2).toNanos());
  }

  private long termNanosLeft() {
    return a.agent.lease().nanosLeft() - FENCE_GRACE.toNanos() * 9 / 10;
  }

  @Test
  void aLeaderThatTakesTwoSecondsToAnswerKeepsItsSessionsAndNoLeaseLapses() {
    String leader = cluster.leader();
    for (int i = 0; i < 10; i++) {
      cluster.world.wires().hold(leader, a.name());
      cluster.runFor(seconds(2));
      cluster.world.wires().release(leader, a.name());
      cluster.runFor(seconds(0.001));
    }
    assertThat(a.events).isEmpty();
  }

  @Test
  void aLeaderThatKeepsFallingBehindExpiresLateRatherThanEarly() {
    SimProcess leader = cluster.controllers.get(cluster.leader());
    a.process.crash();
    for (int i = 0; i < 16; i++) {
      leader.pause();
      cluster.runFor(seconds(0.4));
      leader.resume();
      cluster.runFor(seconds(0.02));
    }
    assertThat(cluster.status().expiredLeases()).isZero();
    cluster.runUntil(this::takenOver, seconds(6));
  }

  @Test
  void noLeaseLapsesWhenTheLeaderIsKilledOrPaused() {
    String first = cluster.leader();
    cluster.crashController(first);
    cluster.runFor(seconds(10));
    cluster.startController(first);
    cluster.runFor(seconds(2));
    cluster.controllers.get(cluster.leader()).pause();
    cluster.runFor(seconds(10));

    assertThat(List.of(a, b, c)).allMatch(owner -> owner.events.isEmpty());
  }

  @Test
  void anOutageOfAllControllersLeavesTheCacheWarm() {
    List<String> names = List.copyOf(cluster.controllers.keySet());
    survivesOutage(
        () -> names.forEach(cluster::crashController),
        () -> names.forEach(cluster::startController));
    survivesOutage(
        () -> cluster.controllers.values().forEach(SimProcess::pause),
        () -> cluster.controllers.values().forEach(SimProcess::resume));
    survivesOutage(
        () -> cluster.world.wires().hold("cache-*", "controller-*"),
        () -> cluster.world.wires().heal());
  }

  private void survivesOutage(Runnable begin, Runnable end) {
    Tenure tenure = a.agent.tenureAt(POSITION);
    cluster.wires.get(a.name()).cut = true; // Or storage would keep its lease valid.
    begin.run();
    cluster.runFor(seconds(20));
    assertThat(a.serves(POSITION)).isFalse();
    assertThat(a.agent.nextVersion(tenure, POSITION)).isNull();

    cluster.wires.get(a.name()).cut = false;
    end.run();
    cluster.runFor(seconds(8));
    assertThat(tenure.isUnbroken(POSITION) && tenure.lease().isValid()).isTrue();
    assertThat(cluster.status().expiredLeases()).isZero();
  }

  @Test
  void aLeaderThatNoServerReachesMakesWay() {
    cluster.world.wires().hold("cache-*", cluster.leader());
    cluster.runFor(seconds(15));
    assertThat(a.events).isEmpty();
  }

  @Test
  void aLeaderThatNoServerCanConnectToMakesWay() {
    String unreachable = cluster.leader();
    cluster.world.wires().hold("cache-*", unreachable);
    cluster.world.wires().reset("cache-*", unreachable);
    a.process.crash();

    cluster.runUntil(this::takenOver, seconds(20));

    assertThat(cluster.leader()).isNotEqualTo(unreachable);
  }

  @Test
  void controllersWithoutServersPassTheLeadAroundEverLessOften() {
    cluster.owners.values().forEach(owner -> owner.process.crash());
    cluster.runFor(seconds(200));

    Set<String> leaders = new HashSet<>();
    for (int second = 0; second < 30; second++) {
      cluster.runFor(seconds(1));
      leaders.add(cluster.leader());
    }

    assertThat(leaders).hasSize(1);
  }

  @Test
  void aRenewalCannotSlipInBetweenTheDecisionToExpireAndItsCommit() {
    cluster.wires.get(a.name()).cut = true; // Or storage would keep its lease valid.
    a.process.pause();
    cluster.runFor(seconds(5));
    cluster.group().holdCommits(true);
    cluster.runFor(seconds(1.2));

    a.process.resume();
    cluster.runFor(seconds(0.5));
    assertThat(a.agent.lease().isValid()).isFalse();

    cluster.group().holdCommits(false);
    cluster.runUntil(this::takenOver, seconds(1));
  }

  @Test
  void aRestartedServerJoinsAtOnceButInheritsNothingBeforeItsOldLeaseEnds() {
    a.process.crash();
    Owner again = cluster.startOwner(a.name());
    cluster.runUntil(() -> again.agent.lease().isValid(), seconds(1));
    cluster.runFor(seconds(4));
    assertThat(cluster.ownerAt(POSITION)).isNull();

    cluster.settle(seconds(3));
    assertThat(cluster.status().servers()).hasSize(3).allMatch(server -> server.ranges() > 15);
  }

  @Test
  void aSecondProcessWithTheSameNameWaits() {
    SimProcess twin = cluster.world.process("twin", Role.CACHE);
    OwnerAgent agent =
        new OwnerAgent(
            a.name(),
            twin.address(),
            "",
            List.of(SimWorld.addressOf(cluster.leader())),
            twin,
            twin,
            twin.loop(),
            cluster.storage.open(twin.loop()));
    agent.start(c);
    cluster.runFor(seconds(10));

    assertThat(agent.self()).isNull();
    assertThat(a.events).isEmpty();
  }

  @Test
  void aServerThatRenewsButDoesNotReleaseLosesItsLease() {
    a.finishesRecalls = false;
    cluster.admin.move(POSITION, b.name());
    cluster.runUntil(() -> b.writes(POSITION), seconds(12));
  }

  @Test
  void aServerThatIsCutOffFromStorageIsEmptiedUntilItIsBack() {
    cluster.wires.get(a.name()).cut = true;
    a.agent.storageFailed(POSITION);
    cluster.runUntil(this::takenOver, seconds(7));
    cluster.runFor(seconds(20));
    assertThat(cluster.statusOf(a).state()).isEqualTo(State.UNFIT);
    assertThat(cluster.statusOf(a).ranges()).isZero();
    assertThatThrownBy(() -> cluster.await(cluster.admin.move(POSITION, a.name())))
        .hasMessageContaining("is unfit");

    cluster.wires.get(a.name()).cut = false;
    cluster.runFor(seconds(10));
    assertThat(cluster.statusOf(a).ranges()).isGreaterThan(15);
  }

  @Test
  void nobodyIsBlamedWhenStorageItselfIsDown() {
    cluster.storage.setDown(true);
    a.agent.storageFailed(POSITION);
    cluster.runFor(seconds(30));
    cluster.storage.setDown(false);
    cluster.runFor(seconds(5));
    assertThat(a.events).containsExactly("lease lapsed", "lease valid");
  }

  @Test
  void aServerThatMostClientsCannotReachIsEmptiedButNotOneThatAFewCannot() {
    for (int i = 0; i < 150; i++) {
      a.agent.recordLoad(POSITION, 10);
      b.agent.ownerSilent(POSITION, 1);
      cluster.runFor(seconds(0.1));
    }
    assertThat(a.events).isEmpty();

    for (int i = 0; i < 100; i++) {
      b.agent.ownerSilent(POSITION, 1);
      cluster.runFor(seconds(0.1));
    }
    assertThat(cluster.statusOf(a).state()).isEqualTo(State.UNFIT);
    assertThat(takenOver()).isTrue();
  }

  @Test
  void aServerThatShedsLikeTheOthersIsNotEmptiedForBeingLate() {
    complainWhile(List.of(a, b, c));
    assertThat(a.events).isEmpty();
  }

  @Test
  void aLateServerThatShedsAloneIsEmptied() {
    complainWhile(List.of(a));
    assertThat(cluster.statusOf(a).state()).isEqualTo(State.UNFIT);
  }

  @Test
  void aLateServerWhoseReadersOverloadItsDeputiesIsEmptied() {
    complainWhile(List.of(b, c));
    assertThat(cluster.statusOf(a).state()).isEqualTo(State.UNFIT);
  }

  private void complainWhile(List<Owner> shedding) {
    for (int i = 0; i < 150; i++) {
      shedding.forEach(owner -> owner.shed++);
      b.agent.ownerSilent(POSITION, 1);
      cluster.runFor(seconds(0.1));
    }
  }

  @Test
  void everyControllerCanBeReplacedWithoutALapse() {
    replaceEveryController();
    assertThat(a.events).isEmpty();
    assertThat(cluster.await(cluster.admin.move(POSITION, b.name())).owner()).isEqualTo(b.name());
  }

  @Test
  void controllersThatReplacedTheFirstAndThenRestartedReplaceADeadOwner() {
    replaceEveryController();
    for (int i = 4; i <= 6; i++) {
      cluster.crashController("controller-" + i);
      cluster.startController("controller-" + i);
      cluster.runFor(seconds(3));
    }

    a.process.crash();

    cluster.runUntil(this::takenOver, seconds(6.2).plus(FENCE_GRACE));
  }

  private void replaceEveryController() {
    for (int i = 1; i <= 3; i++) {
      String added = "controller-" + (i + 3);
      cluster.startController(added);
      cluster.await(cluster.admin.addController(SimWorld.addressOf(added)));
      cluster.status();
      cluster.runFor(seconds(1));
      cluster.await(cluster.admin.removeController(SimWorld.addressOf("controller-" + i)));
      cluster.crashController("controller-" + i);
      cluster.runFor(seconds(3));
    }
  }
}
