package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A storage group that does not answer takes out its own positions, and no others (I7, L12). */
class SilentGroupTest extends Story {
  /** It has the one tablet in which {@link #POSITION} lies. */
  private static final int GROUP = 1;

  private static final Interval TABLET = Wire.tabletAt(POSITION);

  /** The last of them are in ranges that straddle the silent tablet's ends. */
  private static final List<Long> HEALTHY =
      LongStream.concat(
              ControlPlane.WATCHED.stream().mapToLong(p -> p).filter(p -> !TABLET.contains(p)),
              LongStream.of(TABLET.last() + 1, TABLET.first() - 1))
          .filter(position -> !TABLET.contains(position))
          .boxed()
          .toList();

  @BeforeEach
  void spreadTablets() {
    Wire.TABLETS.subList(4, 7).forEach(tablet -> cluster.tablets.groups.put(tablet, 2));
    cluster.tablets.groups.put(TABLET, GROUP);
    // A range that does not straddle, so that its move leaves a trace in one group only.
    cluster.await(cluster.admin.split(POSITION - 1));
    cluster.await(cluster.admin.split(POSITION + 1));
    cluster.runFor(seconds(0.1));
  }

  @Test
  void anElectionStopsNoWriteElsewhereAndItsLeaderStays() {
    silenceForAll();
    restartControllers();
    cluster.runFor(seconds(5));
    String leader = cluster.leader();

    for (int i = 0; i < 300; i++) {
      cluster.runFor(seconds(0.1));
      assertThat(HEALTHY).allMatch(cluster::takesWrites);
    }
    assertThat(cluster.leader()).isEqualTo(leader);
  }

  @Test
  void serversThatAllStartAnewGetEveryPositionButTheSilentOnes() {
    silenceForAll();
    List.of(a, b, c).forEach(owner -> owner.process.crash());
    restartControllers();
    List.of(a, b, c).forEach(owner -> cluster.startOwner(owner.name()));

    cluster.runUntil(() -> HEALTHY.stream().allMatch(cluster::takesWrites), seconds(12));
    assertThat(cluster.ownerAt(POSITION)).isNull();

    answer();
    cluster.settle(seconds(5));
  }

  @Test
  void aDeadOwnersRangeThatStraddlesItIsTakenOverInPart() {
    long beside = TABLET.last() + 1;
    silenceForAll();
    cluster.runFor(seconds(5));

    cluster.ownerAt(beside).process.crash();

    cluster.runUntil(() -> HEALTHY.stream().allMatch(cluster::takesWrites), seconds(6));
    answer();
    cluster.settle(seconds(5));
  }

  @Test
  void aDeadOwnersRangeIsTakenOverThoughTheLeaderAloneCannotReachItsGroup() {
    silenceForControllers();
    restartControllers();
    cluster.runFor(seconds(5));
    answer();
    cluster.wires.get(cluster.leader()).silent.add(GROUP);
    a.process.crash();
    cluster.runFor(seconds(30));

    assertThat(takenOver()).as("taken over").isTrue();
  }

  @Test
  void patienceWithADeadServerRunsWhileRestartedControllersWaitForStorage() {
    cluster.wires.values().forEach(wire -> wire.silent.addAll(List.of(0, GROUP, 2)));
    a.process.crash();
    restartControllers();
    cluster.runFor(seconds(8));

    answer();
    cluster.runUntil(() -> b.agent.lease().isValid(), seconds(3));
    cluster.await(cluster.admin.status());
    cluster.runFor(seconds(3));
    assertThat(cluster.status().expiredLeases()).isZero();
    cluster.runFor(seconds(1.2));
    assertThat(cluster.status().expiredLeases()).isOne();
  }

  @Test
  void withNoControllerItSuspendsOnlyItsOwnPositionsAndTheyResumeUnbroken() {
    Tenure tenure = a.agent.tenureAt(POSITION);
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::crashController);
    cluster.runFor(seconds(5));

    silenceForAll();
    for (int i = 0; i < 500; i++) {
      cluster.runFor(seconds(0.01));
      assertThat(HEALTHY).allMatch(cluster::takesWrites);
      assertThat(i < 54 || !a.serves(POSITION)).isTrue();
    }

    answer();
    cluster.runUntil(() -> a.writes(POSITION), seconds(2.5));
    assertThat(a.agent.tenureAt(POSITION)).isSameAs(tenure);
    assertThat(List.of(a, b, c)).noneMatch(owner -> owner.events.contains("lease lapsed"));
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 90, 130, 190, 260})
  void aGroupThatComesBackSlowerThanTheOthersIsWaitedForAgain(int millis) {
    Wire wire = cluster.wires.get(a.name());
    List.of(0, 2).forEach(group -> wire.latencies.put(group, Duration.ofMillis(80)));
    wire.latencies.put(GROUP, Duration.ofMillis(millis));
    silenceForAll();
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::crashController);
    cluster.runFor(seconds(5));

    answer();
    cluster.runFor(seconds(3));

    for (int i = 0; i < 200; i++) {
      cluster.runFor(seconds(0.01));
      assertThat(a.writes(POSITION)).isTrue();
    }
  }

  @Test
  void aGroupThatIsSilentWhenTheTermEndsLapsesNoLease() {
    silenceForAll();
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::crashController);

    for (int i = 0; i < 600; i++) {
      cluster.runFor(seconds(0.01));
      assertThat(HEALTHY).allMatch(cluster::takesWrites);
    }
  }

  @Test
  void aLeaseThatLapsedIsRevivedWhereverStorageStillNamesIt() {
    List<Long> own = HEALTHY.stream().filter(a::serves).toList();
    silenceForAll();
    cluster.wires.get(a.name()).cut = true;
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::crashController);
    cluster.runFor(seconds(5));
    restartControllers();
    cluster.runFor(seconds(5));
    assertThat(a.agent.lease().isValid()).isTrue();
    assertThat(own).isNotEmpty().noneMatch(a::serves);

    cluster.wires.get(a.name()).cut = false;
    cluster.runFor(seconds(0.5));
    assertThat(own).allMatch(a::writes);
    assertThat(a.serves(POSITION)).isFalse();

    answer();
    cluster.runUntil(() -> a.writes(POSITION), seconds(3));
  }

  @Test
  void aRenewalThatOutlastedItsTermResumesNothing() {
    long lost = HEALTHY.stream().filter(a::serves).findFirst().orElseThrow();
    silenceForAll();
    cluster.wires.get(a.name()).silent.clear(); // Nobody can fence A there, so its lease goes on.
    cluster
        .world
        .wires()
        .holdAt("controller-*", a.name(), LeaseMessage.LeaseEnded.class::isInstance);
    cluster.world.wires().hold("controller-*", a.name());
    cluster.runFor(seconds(0.5));
    cluster.world.wires().hold(a.name(), "controller-*");
    cluster.runUntil(() -> b.serves(lost) || c.serves(lost), seconds(3));
    assertThat(a.serves(POSITION)).isTrue();

    cluster.world.wires().release("controller-*", a.name());
    cluster.runFor(seconds(0.2));

    assertThat(a.serves(POSITION)).isTrue();
    assertThat(a.serves(lost)).isFalse();
  }

  @Test
  void aForgottenOwnerIsLeftAloneUntilItsGroupAnswersAndThenHaltsALaterLeader() {
    forgetAMoveToB();
    cluster.runUntil(() -> HEALTHY.stream().allMatch(this::isAsOrCs), seconds(15));
    restartControllers();
    cluster.runFor(seconds(10));
    assertThat(cluster.ownerAt(POSITION)).as("on storage's word").isEqualTo(b);
    assertThat(HEALTHY).allMatch(cluster::takesWrites);

    answer();
    cluster.runFor(seconds(3));
    assertThatThrownBy(cluster::status).hasMessageContaining("older than storage");

    cluster.await(cluster.admin.recover());
    cluster.world.wires().heal();
    cluster.settle(seconds(10));
  }

  @Test
  void aForgottenGuardIsFoundInAGroupThatHasNewerTokens() {
    forgetAMoveToB();
    cluster.runFor(seconds(15));

    cluster.tablets.groups.put(TABLET, 0);
    cluster.runFor(seconds(3));

    assertThatThrownBy(cluster::status).hasMessageContaining("older than storage");
  }

  @Test
  void aTabletThatMovesInBesideNewerTokensHaltsNobody() {
    silenceForAll();
    a.process.crash();
    restartControllers();
    cluster.runFor(seconds(15));

    cluster.tablets.groups.put(TABLET, 0);

    cluster.settle(seconds(5));
  }

  @Test
  void aSilentTabletGetsAFloorOnlyOnceItHasAnsweredAndThenHaltsNobody() {
    silenceForAll();
    restartControllers();
    CompletableFuture<Token> floor = cluster.admin.takeFloor();
    cluster.runFor(seconds(10));
    assertThat(floor).as("a floor would hide the tokens of its records").isNotDone();

    answer();
    cluster.tablets.highest.put(TABLET, cluster.await(floor));
    cluster.runFor(seconds(3));

    cluster.settle(seconds(1));
  }

  @Test
  void aFreshTokenWaitsUntilItsGroupHasAnswered() {
    silenceForControllers();
    restartControllers();
    cluster.runFor(seconds(5));
    Token guard = cluster.storage.guard(POSITION);

    a.agent.guardRefused(POSITION, guard);
    a.writes(POSITION);
    cluster.runFor(seconds(5));
    assertThat(cluster.storage.guard(POSITION)).isEqualTo(guard);

    answer();
    cluster.runUntil(() -> a.writes(POSITION), seconds(3));
  }

  @Test
  void aForgottenElectionShowsInWhicheverGroupAnswers() {
    long copy = cluster.group().end().index();
    restartControllers();
    cluster.runFor(seconds(3));

    cluster.wires.values().forEach(wire -> wire.silent.addAll(List.of(0, 2)));
    restore(copy);
    cluster.runFor(seconds(5));

    assertThatThrownBy(cluster::status).hasMessageContaining("older than storage");
  }

  /** A does not hear that the move was recorded, and B is cut off, so only storage can tell. */
  private void forgetAMoveToB() {
    long copy = cluster.group().end().index();
    cluster.world.wires().holdAt("controller-*", a.name(), LeaseMessage.Assigned.class::isInstance);
    cluster.await(cluster.admin.move(POSITION, b.name()));
    silenceForControllers();
    restore(copy);
    cluster.world.wires().heal();
    cutFromControllers(b);
  }

  private boolean isAsOrCs(long position) {
    return a.writes(position) || c.writes(position);
  }

  private void restartControllers() {
    restore(cluster.group().end().index());
  }

  private void silenceForAll() {
    cluster.wires.values().forEach(wire -> wire.silent.add(GROUP));
  }

  private void silenceForControllers() {
    cluster.controllers.keySet().forEach(name -> cluster.wires.get(name).silent.add(GROUP));
  }

  private void answer() {
    cluster.wires.values().forEach(wire -> wire.silent.clear());
  }
}
