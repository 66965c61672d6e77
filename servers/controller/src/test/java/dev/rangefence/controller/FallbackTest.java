package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.owner.Lease;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Moves that the controllers leave unfinished (M6, M7). */
class FallbackTest extends Story {
  @ParameterizedTest
  @ValueSource(classes = {LeaseMessage.Released.class, LeaseMessage.Installed.class})
  void theOldOwnerTakesWritesAgainWhicheverMessageWasTheLast(Class<?> lost) {
    Version before = a.agent.nextVersion(a.agent.tenureAt(POSITION), POSITION);
    moveUntil(lost);
    killControllers();

    cluster.runFor(seconds(4));
    Tenure tenure = a.agent.tenureAt(POSITION);
    cluster.runFor(seconds(60));

    Version version = a.agent.nextVersion(tenure, POSITION);
    assertThat(version).isGreaterThan(before);
    assertThat(version.token()).isEqualTo(cluster.storage.guard(POSITION));
    assertThat(ControlPlane.WATCHED).allMatch(cluster::takesWrites);

    cluster.world.wires().heal();
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::startController);
    cluster.runFor(seconds(5));
    cluster.settle(seconds(1));
    assertThat(tenure.isUnbroken(POSITION)).isFalse();
    assertThat(cluster.storage.guard(POSITION)).isGreaterThan(version.token());
  }

  @Test
  void aFallbackOutlastsRepliesThatPromiseNoTerm() {
    Tenure fallback = fallBackWhileTheControllersLackStorage();

    cluster.runFor(seconds(2));

    assertThat(fallback.isUnbroken(POSITION)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "controllers with no storage pass the lead around, and each welcome ends a fallback",
      withExceptions = AssertionError.class)
  void aFallbackLastsForAsLongAsTheControllersLackStorage() {
    Tenure fallback = fallBackWhileTheControllersLackStorage();

    cluster.runFor(seconds(20));

    assertThat(fallback.isUnbroken(POSITION)).isTrue();
  }

  private Tenure fallBackWhileTheControllersLackStorage() {
    onceTheMoveHasBegun(() -> {
      cutControllersFromStorage();
      cluster.wires.get(b.name()).cut = true;
    });
    cluster.admin.move(POSITION, b.name());
    cluster.runUntil(() -> !a.serves(POSITION), seconds(1));
    cluster.runUntil(() -> a.writes(POSITION), seconds(15));
    return a.agent.tenureAt(POSITION);
  }

  @Test
  void anOwnerThatWasNeverAskedToReleaseKeepsItsTenure() {
    Tenure tenure = a.agent.tenureAt(POSITION);
    moveUntil(LeaseMessage.Release.class);
    killControllers();

    cluster.runFor(seconds(60));

    assertThat(tenure.isUnbroken(POSITION)).isTrue();
    assertThat(ControlPlane.WATCHED).allMatch(cluster::takesWrites);
  }

  @Test
  void aTargetGivesBackEachOfSeveralUnfinishedMoves() {
    long other =
        Interval.ALL.divide(64).stream()
            .map(Interval::middle)
            .filter(c::serves)
            .findFirst()
            .orElseThrow();
    cluster.world.wires().holdAt("*", "*", LeaseMessage.Installed.class::isInstance);
    cluster.admin.move(POSITION, b.name());
    cluster.admin.move(other, b.name());
    cluster.runFor(seconds(0.05));
    assertThat(List.of(POSITION, other)).noneMatch(cluster::takesWrites);

    killControllers();
    cluster.runFor(seconds(4));

    assertThat(List.of(POSITION, other)).allMatch(cluster::takesWrites);
  }

  @ParameterizedTest
  @ValueSource(classes = {LeaseMessage.Released.class, LeaseMessage.Installed.class})
  void everyRangeOfAnInterruptedDrainTakesWritesAgain(Class<?> last) {
    List<Long> positions = Interval.ALL.divide(64).stream().map(Interval::middle).toList();
    cluster.world.wires().onNext(last::isInstance, this::killControllers);
    for (Owner target : List.of(b, c)) { // Or the drain may end before the controllers do.
      cluster.world.wires().holdAt(target.name(), "*", LeaseMessage.Installed.class::isInstance);
    }
    cluster.admin.drain(a.name());
    cluster.runFor(seconds(1));
    assertThat(positions)
        .filteredOn(position -> !cluster.takesWrites(position))
        .hasSizeGreaterThan(1);

    cluster.runFor(seconds(2));

    assertThat(positions).allMatch(cluster::takesWrites);
  }

  @Test
  void aLateReleaseIsFollowedByTheGrace() {
    cluster.world.wires().holdAt(a.name(), "*", LeaseMessage.Released.class::isInstance);
    cluster.world.wires().hold("controller-*", b.name());
    cluster.world.wires().hold(b.name(), "controller-*");
    cluster.admin.drain(a.name());
    cluster.runUntil(() -> !a.serves(POSITION), seconds(3));
    cluster.world.wires().hold("controller-*", a.name());
    cluster.runUntil(() -> a.writes(POSITION), seconds(4));

    cluster.world.wires().releaseTraps();

    cluster.runUntil(() -> !a.serves(POSITION) && takenOver(), seconds(10));
  }

  @Test
  void aFallbackEndsBeforeTheControllersRenewTheLease() {
    moveUntil(LeaseMessage.Released.class);
    cluster.world.wires().hold("cache-*", "controller-*");
    cluster.runUntil(() -> a.writes(POSITION), seconds(4));
    Tenure fallback = a.agent.tenureAt(POSITION);
    Lease ofAPausedReader = a.agent.lease();

    cluster.world.wires().heal();
    long onStoragesWord = LeaseMessage.FENCE_GRACE.toNanos();
    cluster.runUntil(() -> a.agent.lease().nanosLeft() > onStoragesWord, seconds(5));

    assertThat(fallback.isUnbroken(POSITION)).isFalse();
    assertThat(List.of(fallback.lease(), ofAPausedReader)).noneMatch(Lease::isValid);
  }

  @Test
  void aGuardIsUsedAgainOnlyOnceNoWriteUnderItIsOut() {
    Token token = cluster.storage.guard(POSITION);
    a.writesSettle = new CompletableFuture<>();
    moveUntil(LeaseMessage.Released.class);

    killControllers();
    cluster.runFor(seconds(10));
    assertThat(cluster.ownerAt(POSITION)).isNull();
    assertThat(a.agent.mayServeAgain(POSITION)).isTrue();

    a.writesSettle.complete(null);
    cluster.runUntil(() -> a.writes(POSITION), seconds(0.5));
    assertThat(cluster.storage.guard(POSITION)).isEqualTo(token);
  }

  @Test
  void aTargetThatNeverHeardOfTheCommitLearnsOfItFromTheOldOwner() {
    var wires = cluster.world.wires();
    wires.holdAt(
        "*",
        b.name(),
        message ->
            message instanceof LeaseMessage.Assigned assigned
                && assigned.grants().getFirst().fenced());
    cluster.admin.move(POSITION, b.name());
    cluster.runFor(seconds(0.15));
    cluster.runUntil(() -> b.agent.self().equals(a.agent.map().ownerAt(POSITION)), seconds(2));
    killControllers();
    assertThat(cluster.ownerAt(POSITION)).isNull();

    cluster.runUntil(() -> b.writes(POSITION), seconds(4));
    assertThat(b.agent.map().ownerAt(POSITION)).isEqualTo(b.agent.self());
    cluster.runFor(seconds(60));
    assertThat(ControlPlane.WATCHED).allMatch(cluster::takesWrites);

    wires.heal();
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::startController);
    cluster.runFor(seconds(5));
    cluster.settle(seconds(1));
  }

  /** A merge gives the range a token whose fence counts as recorded, so no grace would follow. */
  @Test
  void aTargetThatHasOfferedItsTokenDoesNotServeUnderAFreshOne() {
    long boundary =
        Interval.ALL.divide(64).stream()
            .filter(range -> range.contains(POSITION))
            .findFirst()
            .orElseThrow()
            .first();
    cluster.await(cluster.admin.move(boundary - 1, b.name()));
    var wires = cluster.world.wires();
    wires.holdAt(b.name(), "*", LeaseMessage.Released.class::isInstance);
    wires.onNext(
        LeaseMessage.Installed.class::isInstance, () -> wires.hold("controller-*", "cache-*"));
    cluster.admin.move(POSITION, b.name());
    cluster.runUntil(() -> !a.serves(POSITION), seconds(1));
    cluster.runUntil(() -> a.writes(POSITION), seconds(4));
    cluster.await(cluster.admin.merge(boundary));

    wires.hold("controller-*", a.name());
    wires.release("controller-*", "cache-*");
    wires.releaseTraps();
    cluster.runUntil(this::takenOver, seconds(10));

    assertThat(a.serves(POSITION)).isFalse();
  }

  /** Some of these times fall between the end of B's term and B's next look at its moves. */
  @ParameterizedTest
  @MethodSource("millisAroundTheEndOfATerm")
  void aRangeTakesWritesAgainWheneverItsTargetHearsOfTheRecord(int lateMillis) {
    var wires = cluster.world.wires();
    wires.holdAt(
        "*",
        b.name(),
        message ->
            message instanceof LeaseMessage.Assigned assigned
                && assigned.grants().getFirst().fenced());
    cluster.admin.move(POSITION, b.name());
    cluster.runUntil(() -> b.agent.self().equals(a.agent.map().ownerAt(POSITION)), seconds(2));
    wires.hold("cache-*", "controller-*");
    cluster.runFor(Duration.ofMillis(lateMillis));
    wires.releaseTraps();

    cluster.runFor(seconds(4).minusMillis(lateMillis));

    assertThat(b.writes(POSITION)).isTrue();
  }

  static IntStream millisAroundTheEndOfATerm() {
    return IntStream.iterate(1200, millis -> millis <= 2100, millis -> millis + 25);
  }

  @Test
  void aTargetThatNeverHeardFromStorageStillGivesTheRangeBack() {
    onceTheMoveHasBegun(() -> cluster.wires.get(b.name()).cut = true);
    Token before = cluster.storage.guard(POSITION);
    cluster.admin.move(POSITION, b.name());
    cluster.runFor(seconds(0.05));
    killControllers();

    cluster.runFor(seconds(4));

    assertThat(a.writes(POSITION)).isTrue();
    assertThat(cluster.storage.guard(POSITION)).isGreaterThan(before);
  }

  @Test
  void aRangeThatIsReleasedBeforeItsFreshTokenIsInFallsBack() {
    long boundary = boundaryBetweenTwoRangesOfA();
    CompletableFuture<Void> answer = new CompletableFuture<>();
    cluster.wires.get(a.name()).installsAnswer = answer;
    cluster.await(cluster.admin.merge(boundary));
    moveUntil(LeaseMessage.Released.class);
    killControllers();
    a.process.run(() -> answer.complete(null));

    cluster.runFor(seconds(4));

    assertThat(List.of(boundary - 1, POSITION)).allMatch(a::writes);
  }

  @Test
  void aTargetWhoseInstallAnswersAfterItsTermServesAllTheSame() {
    CompletableFuture<Void> answer = new CompletableFuture<>();
    cluster.wires.get(b.name()).installsAnswer = answer;
    cluster.await(cluster.admin.move(POSITION, b.name()));
    killControllers();
    cluster.runFor(seconds(3));
    b.process.run(() -> answer.complete(null));

    cluster.runFor(seconds(4));

    assertThat(b.writes(POSITION)).isTrue();
  }

  @Test
  void theRangeThatANewLeaderHasMarkedFallsBackLikeAnyOther() {
    cluster.await(cluster.admin.move(Long.MAX_VALUE, a.name()));
    cluster.await(cluster.running.get(cluster.leader()).handOver());
    cluster.runFor(seconds(3));
    cluster.world.wires().holdAt("*", "*", LeaseMessage.Released.class::isInstance);
    cluster.admin.move(Long.MAX_VALUE, b.name());
    cluster.runUntil(() -> !a.serves(Long.MAX_VALUE), seconds(1));
    killControllers();

    cluster.runFor(seconds(4));

    assertThat(a.writes(Long.MAX_VALUE)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "with no controller, a range takes no write once its token's versions are used up",
      withExceptions = AssertionError.class)
  void aRangeTakesAnyNumberOfWritesWithNoController() {
    killControllers();
    Tenure tenure = a.agent.tenureAt(POSITION);

    for (int sent = 0; sent <= Version.MAX_SEQUENCE; sent++) {
      a.agent.nextVersion(tenure, POSITION);
      if (sent % 100_000 == 0) {
        cluster.runFor(seconds(0.01));
      }
    }
    cluster.runFor(seconds(4));

    assertThat(a.writes(POSITION)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "only a controller gives a range a new owner",
      withExceptions = AssertionError.class)
  void aRangeWhoseServerRestartsWithNoControllerTakesWritesAgain() {
    killControllers();
    cluster.runFor(seconds(4));
    assertThat(cluster.takesWrites(POSITION)).as("before the restart").isTrue();

    a.process.crash();
    cluster.startOwner(a.name());
    cluster.runFor(seconds(30));

    assertThat(cluster.takesWrites(POSITION)).as("30 s after the restart").isTrue();
  }

  @Test
  void everyMapLeadsToTheOwnerThoughOnlyTheLastOfManyServersHeardOfTheMove(@TempDir Path disk) {
    cluster = new ControlPlane(1, disk, settings().withRanges(64), 36);
    a = cluster.ownerAt(POSITION);
    List<Owner> others =
        a.agent.map().servers().stream()
            .map(server -> cluster.owners.get(server.name()))
            .filter(owner -> !owner.equals(a))
            .toList();
    b = others.getFirst();
    c = others.getLast();

    leaveAMoveThatOnlyTheThirdServerHearsOf();

    assertThat(c.agent.map().ownerAt(POSITION)).isEqualTo(cluster.ownerAt(POSITION).agent.self());
  }

  @Test
  void everyMapLeadsToTheServerThatAnUnfinishedMoveFallsBackTo() {
    leaveAMoveThatOnlyTheThirdServerHearsOf();

    assertThat(c.agent.map().ownerAt(POSITION)).isEqualTo(cluster.ownerAt(POSITION).agent.self());
  }

  private void leaveAMoveThatOnlyTheThirdServerHearsOf() {
    var wires = cluster.world.wires();
    wires.onNext(
        LeaseMessage.Installed.class::isInstance,
        () ->
            cluster.owners.values().stream()
                .filter(owner -> !owner.equals(c))
                .forEach(owner -> wires.hold("controller-*", owner.name())));
    cluster.admin.move(POSITION, b.name());
    cluster.runUntil(() -> b.agent.self().equals(c.agent.map().ownerAt(POSITION)), seconds(1));
    killControllers();

    cluster.runFor(seconds(4));
  }

  @Test
  void aMoveThatWasSplitAroundASilentGroupFallsBackOnceThatAnswers() {
    Interval tablet = Wire.TABLETS.get(1);
    List<Long> halves = List.of(tablet.first() - 1, tablet.first());
    cluster.tablets.groups.put(tablet, 1);
    Owner target = cluster.otherThan(cluster.ownerAt(tablet.first()));
    onceTheMoveHasBegun(() -> cluster.wires.values().forEach(wire -> wire.silent.add(1)));
    // Only a half can be installed whole.
    cluster.world.wires().onNext(LeaseMessage.Installed.class::isInstance, this::killControllers);
    cluster.admin.move(tablet.first(), target.name());
    cluster.runUntil(() -> cluster.controllers.get("controller-1").crashed(), seconds(10));
    cluster.wires.values().forEach(wire -> wire.silent.clear());

    cluster.runFor(seconds(6));

    assertThat(halves).allMatch(cluster::takesWrites);
  }

  @Test
  @ExpectedToFail(
      value = "half of a split move stays out if only the other half was recorded",
      withExceptions = AssertionError.class)
  void aMoveThatWasSplitAndHalfRecordedFallsBackToo() {
    Interval tablet = Wire.TABLETS.get(1);
    cluster.tablets.groups.put(tablet, 1);
    Owner target = cluster.otherThan(cluster.ownerAt(tablet.first()));
    onceTheMoveHasBegun(() -> cluster.wires.values().forEach(wire -> wire.silent.add(1)));
    cluster.admin.move(tablet.first(), target.name());
    cluster.runUntil(() -> target.writes(tablet.first() - 1), seconds(10));
    killControllers();
    cluster.wires.values().forEach(wire -> wire.silent.clear());

    cluster.runFor(seconds(6));

    assertThat(cluster.takesWrites(tablet.first())).as("the unrecorded half takes writes").isTrue();
  }

  @Test
  void aMoveWhoseGrantNeverArrivesFallsBackIfTheControllersDie() {
    releaseAsTheControllersAreCutOff();
    killControllers();

    cluster.runFor(seconds(4));

    assertThat(cluster.takesWrites(POSITION)).isTrue();
  }

  @Test
  void aMoveWhoseGrantNeverArrivesFallsBackIfTheControllersLiveAndReachStorage() {
    releaseAsTheControllersAreCutOff();

    cluster.runFor(seconds(30));

    assertThat(cluster.takesWrites(POSITION)).as("the range takes writes").isTrue();
  }

  @Test
  void aMoveFallsBackIfTheControllersStillHearTheServersThatCannotHearThem() {
    var wires = cluster.world.wires();
    wires.onNext(
        LeaseMessage.Released.class::isInstance, () -> wires.hold("controller-*", "cache-*"));
    cluster.admin.move(POSITION, b.name());
    cluster.runUntil(() -> !a.serves(POSITION), seconds(1));

    cluster.runFor(seconds(4));

    assertThat(cluster.takesWrites(POSITION)).isTrue();
  }

  @Test
  void aMoveFallsBackIfTheNextLeaderStakesItsRange() {
    cluster.await(cluster.admin.move(Long.MAX_VALUE, a.name()));
    var wires = cluster.world.wires();
    wires.onNext(
        LeaseMessage.Released.class::isInstance, () -> wires.hold("controller-*", "cache-*"));
    cluster.admin.move(Long.MAX_VALUE, b.name());
    cluster.runFor(seconds(0.05));
    wires.hold("cache-*", "controller-*");
    cluster.runFor(seconds(4));
    assertThat(cluster.takesWrites(Long.MAX_VALUE)).as("under the first leader").isTrue();

    cluster.runFor(seconds(26));

    assertThatTheLastRangeTakesWritesWhereverStorageWould();
  }

  /** The new leader hears no server, so the fallback first asks when the marker is in. */
  @ParameterizedTest
  @ValueSource(classes = {LeaseMessage.Released.class, LeaseMessage.Installed.class})
  void aMovingRangeFallsBackIfTheNextLeaderMarksItAndDies(Class<?> lost) {
    cluster.await(cluster.admin.move(Long.MAX_VALUE, a.name()));
    cluster.world.wires().holdAt("*", "*", lost::isInstance);
    cluster.admin.move(Long.MAX_VALUE, b.name());
    cluster.runFor(seconds(0.05));
    cluster.world.wires().hold("cache-*", "controller-*");
    cluster.crashController(cluster.leader());
    cluster.runUntil(this::isLastPositionMarked, seconds(10));
    killControllers();

    cluster.runFor(seconds(4));

    assertThatTheLastRangeTakesWritesWhereverStorageWould();
  }

  private boolean isLastPositionMarked() {
    return cluster.storage.guard(Long.MAX_VALUE).isAbove(cluster.storage.guard(Long.MAX_VALUE - 1));
  }

  /** Nobody holds a marker's token, so storage takes no write at that one position. */
  private void assertThatTheLastRangeTakesWritesWhereverStorageWould() {
    assertThat(isLastPositionMarked()).isTrue();
    assertThat(a.serves(Long.MAX_VALUE)).as("it serves where its guard has fallen").isFalse();
    for (long position : List.of(Interval.ALL.divide(64).getLast().first(), Long.MAX_VALUE - 1)) {
      assertThat(a.writes(position)).as("the range takes writes").isTrue();
      assertThat(a.agent.nextVersion(a.agent.tenureAt(position), position).token())
          .isEqualTo(cluster.storage.guard(position));
    }
  }

  @Test
  void aReleasedRangeFallsBackIfTheNextLeaderGrantsItAndDies() {
    var wires = cluster.world.wires();
    String first = cluster.leader();
    wires.onNext(LeaseMessage.Release.class::isInstance, () -> wires.hold(a.name(), first));
    cluster.admin.move(POSITION, c.name());
    cluster.runUntil(() -> !a.serves(POSITION), seconds(1));
    Token released = cluster.storage.guard(POSITION);
    cluster.crashController(first);
    cluster.runUntil(() -> cluster.storage.guard(POSITION).isAbove(released), seconds(10));
    killControllers();

    cluster.runFor(seconds(10));

    assertThat(cluster.takesWrites(POSITION)).as("the range takes writes").isTrue();
  }

  @Test
  void aReleasedRangeFallsBackIfTheNextLeaderCanGrantItToNobody() {
    var wires = cluster.world.wires();
    wires.holdAt("*", "*", LeaseMessage.Released.class::isInstance);
    cluster.admin.drain(a.name());
    cluster.runUntil(() -> !a.serves(POSITION), seconds(3));
    List.of(b, c).forEach(owner -> wires.hold(owner.name(), "controller-*"));
    cluster.crashController(cluster.leader());
    cluster.runFor(seconds(3));
    killControllers();

    cluster.runFor(seconds(10));

    assertThat(cluster.takesWrites(POSITION)).as("the range takes writes").isTrue();
  }

  @Test
  void aRangeWhoseTargetLeftWithNoTakerIsPlacedOnceThereIsOne() {
    cluster.await(c.agent.leave());
    onceTheMoveHasBegun(() -> cluster.wires.get(b.name()).cut = true);
    cluster.admin.move(POSITION, b.name());
    cluster.runFor(seconds(0.05));
    cluster.admin.drain(a.name());
    cluster.runFor(seconds(0.05));
    cluster.await(cluster.running.get(cluster.leader()).handOver()); // It forgets the move.
    b.agent.leave();
    cluster.runFor(seconds(3));

    cluster.await(cluster.admin.undrain(a.name()));
    cluster.runFor(seconds(10));

    assertThat(cluster.takesWrites(POSITION)).isTrue();
  }

  private void releaseAsTheControllersAreCutOff() {
    var wires = cluster.world.wires();
    wires.onNext(
        LeaseMessage.Released.class::isInstance, () -> wires.hold("controller-*", "cache-*"));
    cluster.admin.move(POSITION, b.name());
    cluster.runFor(seconds(0.05));
    wires.hold("cache-*", "controller-*");
    assertThat(cluster.takesWrites(POSITION)).isFalse();
  }

  private void moveUntil(Class<?> lost) {
    cluster.world.wires().holdAt("*", "*", lost::isInstance);
    cluster.admin.move(POSITION, b.name());
    cluster.runFor(seconds(0.05));
  }
}
