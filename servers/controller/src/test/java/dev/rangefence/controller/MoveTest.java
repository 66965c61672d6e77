package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.control.admin.AdminException;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MoveTest extends Story {
  @Test
  void rangesStartEvenlySpreadWithNoMoves() {
    ClusterStatus status = cluster.status();
    assertThat(status.servers()).hasSize(3).allMatch(s -> s.ranges() == 21 || s.ranges() == 22);
    assertThat(status.moves()).isZero();
  }

  @Test
  void aMoveTakesItsStepsInOrderAndEndsWithTheFenceIn() {
    Token before = cluster.storage.guard(POSITION);

    RangeInfo moved = cluster.await(cluster.admin.move(POSITION, b.name()));

    assertThat(moved.owner()).isEqualTo(b.name());
    assertThat(cluster.storage.guard(POSITION)).isEqualTo(moved.token()).isGreaterThan(before);
    assertThat(a.events).containsExactly("recall", "ended", "drain");
    assertThat(b.events).containsExactly("prefetch from " + a.name(), "writable");
    assertThat(cluster.status().moves()).isEqualTo(1);
    assertThat(a.agent.map().ownerAt(POSITION)).isEqualTo(b.agent.self());
    cluster.runUntil(() -> b.agent.self().equals(c.agent.map().ownerAt(POSITION)), seconds(1));
  }

  @Test
  void aRangeThatComesBackHasANewTenureThatRefusesOldMaps() {
    Tenure first = a.agent.tenureAt(POSITION);
    long oldEpoch = a.agent.map().epoch();

    cluster.await(cluster.admin.move(POSITION, b.name()));
    cluster.await(cluster.admin.move(POSITION, a.name()));

    assertThat(first.isUnbroken(POSITION)).isFalse();
    assertThat(a.agent.nextVersion(first, POSITION)).isNull();
    assertThat(a.agent.tenureAt(POSITION).firstEpoch())
        .isGreaterThan(oldEpoch)
        .isLessThanOrEqualTo(cluster.status().epoch());
  }

  @Test
  void nothingShowsTheMoveUntilStorageHasTheFence() {
    onceTheMoveHasBegun(() -> cluster.storage.setDown(true));
    CompletableFuture<RangeInfo> move = cluster.admin.move(POSITION, b.name());
    cluster.runFor(seconds(10));

    assertThat(move).isNotDone();
    assertThat(shownOwner()).isEqualTo(a.name());
    assertThat(b.agent.map().ownerAt(POSITION)).isEqualTo(a.agent.self());
    assertThat(cluster.ownerAt(POSITION)).isNull();

    cluster.storage.setDown(false);
    assertThat(cluster.await(move).owner()).isEqualTo(b.name());
  }

  @Test
  void theMetricTimesASlowMoveWholeAndLeavesOutOneThatHadNothingToDo() {
    onceTheMoveHasBegun(() -> cluster.storage.setDown(true));
    CompletableFuture<RangeInfo> move = cluster.admin.move(POSITION, b.name());
    cluster.runFor(seconds(5));
    cluster.storage.setDown(false);
    cluster.await(move);
    cluster.await(cluster.admin.move(POSITION, b.name()));

    Timer timer = cluster.meters.get("rangefence.controller.move.duration").timer();
    assertThat(timer.count()).isEqualTo(1);
    assertThat(timer.totalTime(TimeUnit.SECONDS)).isBetween(4.9, 8.0);
  }

  @Test
  void aLeaderThatCannotCommitReportsNoMoveAndItsSuccessorFinishesIt() {
    cluster.group().holdCommits(true);
    CompletableFuture<RangeInfo> move = cluster.admin.move(POSITION, b.name());
    cluster.runFor(seconds(1));
    assertThat(move).isNotDone();

    cluster.crashController(cluster.leader());
    cluster.group().holdCommits(false);

    assertThat(cluster.await(move).owner()).isEqualTo(b.name());
    cluster.settle(seconds(1));
  }

  @Test
  void theControllerFencesWhenTheNewOwnerDoesNot() {
    onceTheMoveHasBegun(() -> cluster.wires.get(b.name()).cut = true);

    RangeInfo moved = cluster.await(cluster.admin.move(POSITION, b.name()));

    assertThat(cluster.storage.guard(POSITION)).isEqualTo(moved.token());
    assertThat(b.serves(POSITION)).isFalse();
  }

  @Test
  void aPrefetchThatNeverEndsHardlyDelaysTheMove() {
    b.finishesPrefetches = false;
    CompletableFuture<RangeInfo> move = cluster.admin.move(POSITION, b.name());
    cluster.runUntil(move::isDone, seconds(0.05));
    assertThat(b.serves(POSITION)).isTrue();
  }

  @Test
  void aMoveToAPausedServerLeavesTheRangeWhereItIs() {
    b.process.pause();
    CompletableFuture<RangeInfo> move =
        cluster.admin.withTimeout(seconds(3)).move(POSITION, b.name());

    assertThatThrownBy(() -> cluster.await(move)).hasCauseInstanceOf(AdminException.class);
    assertThat(a.events).isEmpty();
  }

  @Test
  void aReleaseThatOnlyTheNextLeaderHearsOfStillEndsInTheMove() {
    String leader = cluster.leader();
    cluster.world.wires().holdAt(a.name(), leader, LeaseMessage.Released.class::isInstance);
    CompletableFuture<RangeInfo> move = cluster.admin.move(POSITION, b.name());
    cluster.runUntil(() -> a.events.contains("drain"), seconds(1));

    cluster.crashController(leader);

    assertThat(cluster.await(move).owner()).isEqualTo(b.name());
    assertThat(cluster.status().expiredLeases()).isZero();
  }

  @Test
  void aReleaseThatArrivesAfterTheRangeHasComeBackIsIgnored() {
    cluster.world.wires().holdAt(a.name(), "controller-*", LeaseMessage.Released.class::isInstance);
    cluster.await(cluster.admin.move(POSITION, b.name()));
    cluster.await(cluster.admin.move(POSITION, a.name()));
    Tenure tenure = a.agent.tenureAt(POSITION);

    cluster.world.wires().heal();
    cluster.runFor(seconds(2));

    assertThat(tenure.isUnbroken(POSITION)).isTrue();
    assertThat(shownOwner()).isEqualTo(a.name());
  }

  @Test
  void aMergeKeepsBothTenuresAndRevivesNeither() {
    long upper = POSITION + 1;
    Tenure original = a.agent.tenureAt(POSITION);
    cluster.await(cluster.admin.split(upper));
    cluster.await(cluster.admin.move(upper, b.name()));
    assertThatThrownBy(() -> cluster.await(cluster.admin.merge(upper)))
        .hasMessageContaining("different owners");
    cluster.await(cluster.admin.move(upper, a.name()));
    Tenure second = a.agent.tenureAt(upper);
    Version before = a.agent.nextVersion(second, upper);

    cluster.await(cluster.admin.merge(upper));
    cluster.runFor(seconds(0.1));

    assertThat(cluster.status().ranges()).isEqualTo(64);
    assertThat(original.isUnbroken(POSITION)).isTrue();
    assertThat(original.isUnbroken(upper)).isFalse();
    assertThat(second.isUnbroken(upper)).isTrue();
    assertThat(a.agent.nextVersion(second, upper)).isGreaterThan(before);
    assertThat(a.agent.nextVersion(original, POSITION).token())
        .isEqualTo(cluster.storage.guard(upper));
  }

  @Test
  void lostGuardsAreReplacedWhileHitsGoOn() {
    Tenure tenure = a.agent.tenureAt(POSITION);
    long epoch = cluster.status().epoch();
    cluster.storage.dropGuards();
    Token floor = cluster.await(cluster.admin.takeFloor());

    a.agent.guardsLost(Interval.ALL, floor);

    assertThat(a.writes(POSITION)).isFalse();
    cluster.runUntil(() -> !a.serves(POSITION) || a.writes(POSITION), seconds(0.1));
    assertThat(a.agent.nextVersion(tenure, POSITION).token())
        .isEqualTo(cluster.storage.guard(POSITION))
        .isGreaterThan(floor);
    assertThat(cluster.status().epoch()).isEqualTo(epoch);
  }

  @Test
  void aFreshTokenIsTakenBeforeTheSequenceRunsOut() {
    Tenure tenure = a.agent.tenureAt(POSITION);
    Version last = Version.ABSENT;
    while (last.sequence() < Version.MAX_SEQUENCE - (1 << 20) + 10) {
      last = a.agent.nextVersion(tenure, POSITION);
    }
    cluster.runFor(seconds(0.1));

    assertThat(a.agent.nextVersion(tenure, POSITION).token()).isGreaterThan(last.token());
  }

  @Test
  void onlyADeleteBringsAFreshTokenWithinTenMinutesSoThatTombstonesCanGo() {
    Tenure tenure = a.agent.tenureAt(POSITION);
    Token used = a.agent.nextVersion(tenure, POSITION).token();
    Token unused = cluster.storage.guard(Long.MIN_VALUE);

    cluster.runFor(seconds(601));
    assertThat(cluster.storage.guard(POSITION)).isEqualTo(used);
    a.agent.noteDelete(POSITION);
    cluster.runFor(seconds(601));

    assertThat(cluster.storage.guard(POSITION)).isGreaterThan(used);
    assertThat(cluster.storage.guard(Long.MIN_VALUE)).isEqualTo(unused);
    assertThat(tenure.isUnbroken(POSITION)).isTrue();
  }

  @Test
  void aServerThatJoinsIsGivenNoRangeUntilItIsWarm() {
    cluster.warmUp = new CompletableFuture<>();
    Owner late = cluster.startOwner("late");
    cluster.runFor(seconds(1));
    CompletableFuture<RangeInfo> move = cluster.admin.move(POSITION, late.name());
    c.process.crash();
    cluster.runFor(seconds(8));
    assertThat(cluster.statusOf(late).state()).isEqualTo(ClusterStatus.State.WARMING);
    assertThat(late.events).containsExactly("lease valid");

    late.process.run(() -> cluster.warmUp.complete(null));
    assertThat(cluster.await(move).owner()).isEqualTo(late.name());
  }

  @Test
  void aServerThatIsStillWarmingTakesTheRangesThatNobodyElseCan() {
    cluster.warmUp = new CompletableFuture<>();
    Owner late = cluster.startOwner("late");
    cluster.runFor(seconds(1));
    List.of(a, b, c).forEach(owner -> owner.process.crash());
    cluster.runUntil(() -> late.writes(POSITION), seconds(10));
    assertThat(cluster.warmUp).isDone();
  }

  @Test
  void aServerWithRangesGoesOnWarmingUntilAClientAsksItSomething() {
    cluster.warmUp = new CompletableFuture<>();
    Owner late = cluster.startOwner("late");
    late.asked = false;
    cluster.runFor(seconds(1));
    List.of(a, b, c).forEach(owner -> owner.process.crash());
    cluster.runUntil(() -> late.writes(POSITION), seconds(10));
    cluster.runFor(seconds(2));
    assertThat(cluster.warmUp).isNotDone();

    late.asked = true;
    cluster.runFor(seconds(1));
    assertThat(cluster.warmUp).isDone();
    assertThat(cluster.statusOf(late).state()).isEqualTo(ClusterStatus.State.UP);
  }

  @Test
  void aDrainedServerTakesNothingUntilItIsUndrained() {
    cluster.await(cluster.admin.drain(a.name()));
    cluster.runFor(seconds(5));
    assertThat(cluster.statusOf(a).ranges()).isZero();
    assertThatThrownBy(() -> cluster.await(cluster.admin.move(POSITION, a.name())))
        .hasMessageContaining("is drained");

    cluster.await(cluster.admin.undrain(a.name()));
    cluster.runFor(seconds(2));
    assertThat(cluster.statusOf(a).ranges()).isBetween(20, 22);
  }

  @Test
  void drainsThatArriveTogetherStillLeaveOneServer() {
    cluster.group().holdCommits(true);
    List<CompletableFuture<Void>> drains =
        Stream.of(a, b, c).map(owner -> cluster.admin.drain(owner.name())).toList();
    cluster.runFor(Duration.ofMillis(200));
    cluster.group().holdCommits(false);
    cluster.runFor(seconds(5));

    assertThat(drains).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
    assertThat(Stream.of(a, b, c).map(owner -> cluster.statusOf(owner).ranges()))
        .containsExactlyInAnyOrder(0, 0, 64);
  }

  @Test
  void theLastServerCannotBeDrainedButCanLeave() {
    cluster.await(CompletableFuture.allOf(b.agent.leave(), c.agent.leave()));
    assertThatThrownBy(() -> cluster.await(cluster.admin.drain(a.name())))
        .hasMessageContaining("no other cache server");
    Token guard = cluster.storage.guard(POSITION);

    cluster.await(a.agent.leave());

    assertThat(cluster.status().servers()).isEmpty();
    assertThat(cluster.status().expiredLeases()).isZero();
    assertThat(shownOwner()).isNull();
    assertThat(cluster.storage.guard(POSITION)).isGreaterThan(guard);
  }
}
