package dev.rangefence.controller;

import static dev.rangefence.controller.Story.POSITION;
import static dev.rangefence.controller.Story.seconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.control.admin.AdminMessage.Loss;
import dev.rangefence.controller.leader.Charter;
import dev.rangefence.core.Token;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Gate;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.testkit.SimProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Real controllers and agents on a database that restarts, fails over and goes back (H2 to H9). */
class HistoryTest {
  @TempDir Path folder;

  private final FakeDatabase database = new FakeDatabase();
  private ControlPlane cluster;
  private Owner owner;
  private Tenure tenure;

  @Test
  void aRestartEndsNoTenureAndAFailOverEndsAll() {
    start(1);
    database.restart();
    cluster.runFor(seconds(1));
    assertThat(commit(owner)).isTrue();
    assertThat(tenure.isUnbroken(POSITION)).isTrue();

    database.failOver();
    cluster.runFor(seconds(1));
    assertThat(tenure.isUnbroken(POSITION)).isFalse();
    cluster.settle(seconds(3));
    assertThat(commit(owner)).isTrue();
  }

  @Test
  void noCommitIsAcknowledgedWhileTheNameLeadsElsewhere() {
    start(1);
    assertThat(cluster.await(database.recordedCommitFrom(owner.name()))).isTrue();

    database.nameHasMoved = true;
    assertThat(cluster.await(database.recordedCommitFrom(owner.name()))).isFalse();

    database.nameHasMoved = false;
    cluster.runFor(seconds(1));
    assertThat(cluster.await(database.recordedCommitFrom(owner.name()))).isTrue();
  }

  @Test
  void aWriteThatEndedAsUnknownOnAFormerPrimaryNeedsNoAcceptedLoss() {
    commitOnAFormerPrimary();

    database.rollBack(1);
    database.failOver();
    cluster.runFor(seconds(1));
    database.nameHasMoved = false;

    assertThat(cluster.await(cluster.admin.loss())).isEmpty();
    cluster.settle(seconds(5));
    assertThat(commit(owner)).isTrue();
  }

  @Test
  void aSuccessorThatAlsoLacksARecordedWriteIsRefused() {
    commitOnAFormerPrimary();

    database.rollBack(2);
    database.failOver();
    cluster.runFor(seconds(3));

    assertRefused();
  }

  private void commitOnAFormerPrimary() {
    start(1);
    assertThat(cluster.await(database.recordedCommitFrom(owner.name()))).isTrue();
    database.nameHasMoved = true;
    assertThat(cluster.await(database.recordedCommitFrom(owner.name()))).isFalse();
  }

  @Test
  void aLossThatOnlyOneSlowServerKnowsOfIsFound() {
    start(1);
    assertThat(commit(owner)).isTrue();
    owner.process.pause();
    database.rollBack(1);
    cluster.runFor(seconds(3));
    assertThat(commit(cluster.otherThan(owner))).isFalse();

    owner.process.resume();
    cluster.runFor(seconds(1));
    assertRefused();
    assertThat(acceptLoss()).isEqualTo(1);
    cluster.settle(seconds(3));
    assertThat(commit(owner)).isTrue();
  }

  @Test
  void whatAnAcceptedLossTookOfTheCharterOutlivesTheControllersAllTheSame() {
    start(1);
    cluster.await(cluster.admin.setSharder(false));
    assertThat(commit(owner)).isTrue();
    database.rollBack(1);
    cluster.erase(Charter.COPIES);
    cluster.runFor(seconds(1));
    assertThat(acceptLoss()).isPositive();

    loseControllersAndServers(() -> {});
    cluster.await(cluster.admin.recover());

    assertThat(cluster.status().sharderOn()).isFalse();
  }

  @Test
  void afterAnAcceptedLossNoCommitIsAcknowledgedBeforeTheCharterIsBack() {
    start(1);
    assertThat(commit(owner)).isTrue();
    database.rollBack(1);
    cluster.erase(Charter.COPIES);
    cluster.runFor(seconds(1));
    CompletableFuture<Void> storageAnswers = new CompletableFuture<>();
    cluster.wires.get(cluster.leader()).keysAnswer = storageAnswers;
    database.forgiveLoss();
    cluster.admin.acceptLoss(cluster.await(cluster.admin.loss()).orElseThrow());
    cluster.runFor(seconds(3));

    CompletableFuture<Boolean> early = database.recordedCommitFrom(owner.name());
    cluster.runFor(seconds(1));
    assertThat(early.getNow(false)).isFalse();

    storageAnswers.complete(null);
    cluster.runFor(seconds(1));
    assertThat(cluster.await(database.recordedCommitFrom(owner.name()))).isTrue();
  }

  @Test
  void whileALossIsRefusedTheLeaderSeeksAHostThatHasIt() {
    start(1);
    CommitLevel lost = database.gateOf(owner.name()).level();

    database.rollBack(1);
    database.failOver();
    cluster.runFor(seconds(5));

    assertRefused();
    assertThat(database.gateOf(cluster.leader()).level().covers(lost)).isTrue();
  }

  @Test
  void onceALossIsAcceptedTheLeaderSeeksNoHostThatHasIt() {
    start(1);
    database.restart();
    cluster.runFor(seconds(1));
    CommitLevel ofFormerPrimary = database.gateOf(owner.name()).level();
    database.rollBack(1);
    database.failOver();
    cluster.runFor(seconds(1));
    Loss loss = cluster.await(cluster.admin.loss()).orElseThrow();
    database.forgiveLoss();
    owner.process.pause(); // The new life is not admitted without its word.
    var accepted = cluster.admin.acceptLoss(loss);
    cluster.runFor(seconds(1));

    var gate = database.gateOf(cluster.leader());
    assertThat(gate.problem()).get().asString().contains("once every cache server has reported");
    assertThat(ofFormerPrimary.covers(gate.level())).as("the former primary would do").isFalse();

    owner.process.resume();
    cluster.await(accepted);
    cluster.settle(seconds(5));
    assertThat(commit(owner)).isTrue();
  }

  @Test
  void aConsentDoesNotCoverALossThatHasGrownSinceItWasShown() {
    start(1);
    Runnable formerPrimary = database.keepRunning();
    database.rollBack(1);
    database.failOver();
    Runnable promoted = database.keepRunning();
    cluster.runFor(seconds(1));
    Loss shown = cluster.await(cluster.admin.loss()).orElseThrow();
    formerPrimary.run();
    cluster.runFor(seconds(5));
    assertThat(cluster.await(database.recordedCommitFrom(owner.name()))).isTrue();
    promoted.run();
    cluster.runFor(seconds(1));
    database.forgiveLoss(); // Or the fake itself would stop the new life.

    assertThatThrownBy(() -> cluster.await(cluster.admin.acceptLoss(shown)))
        .hasMessageContaining("look again");
    assertRefused();
    assertThat(acceptLoss()).isEqualTo(shown.commits() + 1);
  }

  @Test
  void aCommitWhoseReplyComesAfterTheExaminationIsNotAcknowledged() {
    start(1);
    var reply = database.commitFrom(owner.name(), seconds(2));
    database.rollBack(1);

    assertThat(cluster.await(reply)).isFalse();
    assertThat(commit(owner)).isTrue();
  }

  @Test
  void aServerThatCannotSeeTheDatabaseStopsItsHitsOnTheLeadersWord() {
    start(1);
    cluster.wires.get(owner.name()).cut = true;
    database.rollBack(1);
    cluster.runFor(seconds(0.5));
    assertRefused();
  }

  @Test
  void aServerStopsItsHitsThoughNoControllerCanSeeTheDatabase() {
    start(1);
    cluster.controllers.keySet().forEach(name -> cluster.wires.get(name).cut = true);
    database.rollBack(1);
    cluster.runFor(seconds(0.5));
    assertThat(owner.serves(POSITION)).isFalse();
  }

  @Test
  void theLevelOutlivesEveryProcess() {
    start(1);
    for (String name : List.copyOf(cluster.controllers.keySet())) {
      cluster.crashController(name);
    }
    cluster.owners.values().forEach(each -> each.process.crash());
    database.rollBack(1);
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::startController);
    List.copyOf(cluster.owners.keySet()).forEach(cluster::startOwner);
    cluster.runFor(seconds(20));
    assertRefused();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyIsRefusedIfAServerDiedWithItsLevel(boolean controllersRestart) {
    start(1);
    assertThat(cluster.await(database.recordedCommitFrom(owner.name()))).isTrue();
    owner.process.crash();
    database.rollBack(1);
    database.failOver();
    cluster.runFor(seconds(15));
    cluster.startOwner(owner.name());
    if (controllersRestart) {
      List.copyOf(cluster.controllers.keySet()).forEach(cluster::crashController);
      List.of("controller-1", "controller-2", "controller-3").forEach(cluster::startController);
    }
    cluster.runFor(seconds(15));

    assertRefused();
    assertThat(database.gateOf(owner.name()).problem())
        .get()
        .asString()
        .contains("lacks acknowledged commits");
    assertThat(acceptLoss()).isPositive();
    cluster.settle(seconds(5));
    assertThat(commit(cluster.ownerAt(POSITION))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRollbackThatLooksLikeARestartIsRefused(boolean controllersDieToo) {
    start(1);
    cluster.await(database.recordedCommitFrom(owner.name()));
    rollBackAsTheOwnerDies(controllersDieToo);
    assertRefused();
  }

  @Test
  void aWriteThatNoControllerCanRecordIsNotAcknowledgedSoItsRollbackLosesNothing() {
    start(1);
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::crashController);

    assertThat(cluster.await(database.recordedCommitFrom(owner.name()))).isFalse();

    rollBackAsTheOwnerDies(true);
    assertThat(commit(cluster.ownerAt(POSITION))).isTrue();
  }

  private void rollBackAsTheOwnerDies(boolean controllersDieToo) {
    owner.process.crash();
    database.rollBack(1);
    if (controllersDieToo) {
      List.copyOf(cluster.controllers.keySet()).forEach(cluster::crashController);
      List.of("controller-1", "controller-2", "controller-3").forEach(cluster::startController);
    }
    cluster.runFor(seconds(15));
    cluster.startOwner(owner.name());
    cluster.runFor(seconds(5));
  }

  @Test
  void writesStopSoonAfterTheControllersFallSilentAndGoOnOnceTheyAreBack() {
    start(1);
    Gate gate = database.gateOf(owner.name());
    cluster.world.wires().hold(owner.name(), "controller-*");
    var first = database.recordedCommitFrom(owner.name());
    cluster.runFor(seconds(0.2));
    assertThat(gate.lacksRecorder()).isFalse();
    cluster.runFor(seconds(0.1));
    assertThat(gate.lacksRecorder()).isTrue();
    var second = database.recordedCommitFrom(owner.name());
    cluster.runFor(seconds(0.5));
    assertThat(second).isCompletedWithValue(false);
    assertThat(first).isNotDone();

    cluster.world.wires().heal();
    assertThat(cluster.await(first)).isTrue();
    assertThat(gate.lacksRecorder()).isFalse();
    assertThat(cluster.await(database.recordedCommitFrom(owner.name()))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIdleServerLearnsOfTheirSilenceWithoutAWriteAndKeepsItsTenure(boolean killed) {
    start(1);
    if (killed) {
      List.copyOf(cluster.controllers.keySet()).forEach(cluster::crashController);
    } else {
      cluster.controllers.values().forEach(SimProcess::pause);
    }
    cluster.runFor(seconds(killed ? 0.05 : 2));
    assertThat(database.gateOf(owner.name()).lacksRecorder()).isTrue();

    cluster.runFor(seconds(10));
    assertThat(owner.serves(POSITION)).isTrue();
  }

  @Test
  void aLostCommitIsNotTakenForRecordedWhenAnotherHasItsCount() {
    start(1);
    var gate = database.gateOf(owner.name());
    long former = ((Ruling.Open) gate.ruling()).instance();
    CommitLevel lost = gate.level().max(CommitLevel.of(gate.level().life(), 1, 2));
    database.restart();
    cluster.runFor(seconds(1));
    assertThat(cluster.await(database.recordedCommitFrom(owner.name()))).isTrue();

    assertThat(gate.level().covers(lost)).isTrue();
    assertThat(gate.whenRecorded(former, lost)).isCompletedWithValue(false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "fail-over", "long after"})
  void aDeadServerHoldsUpNothingThatCannotHaveLostItsCommits(String how) {
    start(1);
    assertThat(commit(owner)).isTrue();
    owner.process.crash();
    switch (how) {
      case "restart" -> database.restart();
      case "fail-over" -> database.failOver();
      default -> {
        cluster.runFor(seconds(10));
        database.failOver();
      }
    }
    cluster.runFor(seconds(15));

    assertThat(commit(cluster.ownerAt(POSITION))).isTrue();
  }

  @Test
  void aCopyThatWasMadeAfterAllWereKilledNeedsNobody() {
    start(1);
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::crashController);
    cluster.owners.values().forEach(each -> each.process.crash());
    database.failOver();
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::startController);
    List.copyOf(cluster.owners.keySet()).forEach(cluster::startOwner);
    cluster.runFor(seconds(20));

    assertThat(commit(cluster.ownerAt(POSITION))).isTrue();
  }

  @Test
  void aPromotedHostIsUsedOnceItIsAdoptedWhichMayBeRepeated() {
    start(1);
    database.promoteANamedHost();
    cluster.runFor(seconds(20));
    assertThat(commit(owner)).isFalse();
    assertThatThrownBy(() -> cluster.await(cluster.admin.loss())).hasMessageContaining("adopt it");

    cluster.await(cluster.admin.adopt("db2"));
    cluster.settle(seconds(5));
    Tenure next = cluster.ownerAt(POSITION).agent.tenureAt(POSITION);
    cluster.await(cluster.admin.adopt("db2"));

    assertThat(commit(owner)).isTrue();
    assertThat(next.isUnbroken(POSITION)).isTrue();
  }

  @Test
  void aRefusalAsksForTheAdoptionOnceAnUnadoptedHostReplacesTheRefusedOne() {
    start(1);
    Runnable whole = database.copy();
    database.rollBack(1);
    cluster.runFor(seconds(2));
    assertRefused();

    whole.run();
    database.promoteANamedHost();
    cluster.runFor(seconds(2));

    assertThat(database.gateOf(owner.name()).problem()).contains("adopt it");
    assertThat(database.gateOf(cluster.leader()).problem()).contains("adopt it");
  }

  @Test
  void aRefusalFirstNamesAStandbyThatHasEveryCommit() {
    start(1);
    database.wholeStandby = "db3";
    database.rollBack(1);
    cluster.runFor(seconds(2));

    assertRefused();
    assertThat(database.gateOf(cluster.leader()).problem())
        .get()
        .asString()
        .containsSubsequence("nothing is lost", "rangefence adopt db3", "accept-loss");
  }

  @Test
  void anAdoptionGivesUpNoCommit() {
    start(1);
    database.rollBack(1);
    database.promoteANamedHost();

    assertThatThrownBy(() -> cluster.await(cluster.admin.adopt("db2")))
        .hasMessageContaining("accept-loss");
    cluster.runFor(seconds(5));
    assertRefused();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAdmissionThatCommitsAfterItWasGivenUpIsNoLoss(boolean leaderChanges) {
    start(1);
    Runnable undo = database.nameAStandbyThatIsAway();
    cluster.runFor(seconds(5));
    if (leaderChanges) {
      cluster.crashController(cluster.leader());
    }
    undo.run();
    cluster.runFor(seconds(10));

    assertThat(commit(owner)).isTrue();
    cluster.runFor(seconds(5));
    assertThat(cluster.await(cluster.admin.loss())).isEmpty();
    assertThat(commit(owner)).isTrue();
  }

  @Test
  void aServerThatIsCutOffHoldsUpNoFailOverAndTakesNoAnswer() {
    start(1);
    Gate gate = database.gateOf(owner.name());
    long former = ((Ruling.Open) gate.ruling()).instance();
    assertThat(gate.whenRecorded(former, CommitLevel.NONE)).isCompletedWithValue(true);
    cluster.world.wires().hold(owner.name(), "controller-*");
    cluster.world.wires().hold("controller-*", owner.name());
    database.failOver();
    cluster.runFor(seconds(15));

    assertThat(commit(cluster.otherThan(owner))).isTrue();
    assertThat(gate.whenRecorded(former, CommitLevel.NONE)).isCompletedWithValue(false);
  }

  @Test
  void aServerThatTheControllersNoLongerWaitForKnowsItsRulingToBeOld() {
    start(1);
    database.replaceGateOf(owner.name());
    database.restart();
    cluster.runFor(seconds(1));
    assertThat(database.gateOf(owner.name()).isRulingCurrent()).isTrue();
    cluster.world.wires().hold(owner.name(), "controller-*");
    cluster.runUntil(() -> cluster.status().expiredLeases() > 0, seconds(15));
    assertThat(database.gateOf(owner.name()).isRulingCurrent()).isFalse();

    cluster.world.wires().heal();
    cluster.runFor(seconds(5));
    assertThat(database.gateOf(owner.name()).isRulingCurrent()).isTrue();
  }

  @Test
  void aCopyWithOtherCommitsOfTheSameNumberIsRefused() {
    start(1);
    Runnable backup = database.copy();
    database.commitFrom(owner.name(), seconds(2)); // Its reply comes too late.
    Runnable original = database.copy();
    backup.run();
    cluster.runFor(seconds(3));
    assertThat(commit(owner)).isTrue();

    original.run();
    cluster.runFor(seconds(1));
    assertRefused();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noLifeBeginsOnADatabaseWithTokensThatTheseControllersNeverIssued(long seed) {
    start(seed);
    CommitLevel before = database.gateOf(owner.name()).level();
    database.showToken(new Token(1L << 38));
    database.failOver();
    cluster.runFor(seconds(5));

    assertThat(database.gateOf(owner.name()).level()).isEqualTo(before);

    database.showToken(Token.NONE);
    cluster.runFor(seconds(25));
    assertThat(commit(cluster.ownerAt(POSITION))).isTrue();
  }

  @Test
  void aFormerDatabaseIsRefusedThoughEachOfItsCountsIsHigher() {
    start(1);
    database.meetTheFormerDatabase();
    cluster.runFor(seconds(5));
    assertRefused();

    assertThat(acceptLoss()).isEqualTo(1);
    cluster.settle(seconds(5));
    assertThat(commit(owner)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noRecoveryTakesAFormerDatabaseWhileTheServersOrTheControllersKnowBetter(
      boolean controllersKnow) {
    start(1);
    if (controllersKnow) {
      cluster.owners.values().forEach(each -> each.process.crash());
      database.meetTheFormerDatabase();
      database.showTheFormerDatabasesToken();
      List.copyOf(cluster.owners.keySet()).forEach(cluster::startOwner);
      cluster.runFor(seconds(5));
    } else {
      loseControllers(database::meetTheFormerDatabase);
    }

    assertRecoveryStops(cluster.admin.recover(), "accept-loss");
  }

  /** Controllers that have just started may be a copy, whose level only a former database has. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHaltOverItsTokensEndsOnceItsSuccessorIsBackUnlessAllHaveRestarted(boolean restarted) {
    start(1);
    database.showTheFormerDatabasesToken();
    cluster.runFor(seconds(5));
    assertThatThrownBy(cluster::status).hasMessageContaining("older than storage");
    if (restarted) {
      List.copyOf(cluster.controllers.keySet()).forEach(cluster::crashController);
      List.of("controller-1", "controller-2", "controller-3").forEach(cluster::startController);
    }

    database.bringBackTheSuccessor();
    cluster.runFor(seconds(25));

    if (restarted) {
      assertThatThrownBy(cluster::status).hasMessageContaining("older than storage");
    } else {
      assertThat(cluster.status().unsettledRanges()).isZero();
      assertThat(commit(cluster.ownerAt(POSITION))).isTrue();
    }
  }

  @Test
  void aLeaderThatCannotSeeARestartGivesWay() {
    start(1);
    cluster.wires.get(cluster.leader()).cut = true;
    cluster.runFor(seconds(10));
    database.restart();
    cluster.runFor(seconds(10));
    assertThat(commit(owner)).isTrue();
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 20));
  }

  static LongStream seedsAndThoseThatFailed() {
    return LongStream.concat(seeds(), LongStream.of(293, 540, 776, 1216));
  }

  /**
   * The term outlasts each fault, so no lease ends here: what only its holder knew would be gone
   * with it.
   */
  @ParameterizedTest
  @MethodSource("seedsAndThoseThatFailed")
  void noLossGetsPastRandomFaultsAndEachIsPutRight(long seed) {
    start(seed, ControllerSettings.defaults().withLeaseTerm(seconds(6)));
    loseCommitsAmidFaults();
    assertThat(cluster.status().expiredLeases()).isZero();
  }

  /** Leases do end under the default term, but none while the database is in doubt (L11). */
  @ParameterizedTest
  @MethodSource("seedsAndThoseThatFailed")
  void noLossGetsPastRandomFaultsUnderTheDefaultTerm(long seed) {
    start(seed, ControllerSettings.defaults());
    loseCommitsAmidFaults();
  }

  private void loseCommitsAmidFaults() {
    RandomGenerator random = cluster.world.random();
    for (int round = 0; round < 12; round++) {
      for (int step = 0; step < 30; step++) {
        Owner any = cluster.owners.get("cache-" + random.nextInt(1, 4));
        if (any.process.running()) {
          database.commitFrom(any.name(), Duration.ofMillis(random.nextInt(300)));
        }
        fault(random, any);
        cluster.runFor(Duration.ofMillis(random.nextInt(100)));
      }
      cluster.world.wires().heal();
      cluster.world.processes().forEach(SimProcess::resume);
      cluster.wires.values().forEach(wire -> wire.cut = false);
      cluster.runFor(seconds(5));
      boolean lacking = database.lacksAcknowledged();
      if (lacking) {
        assertRefused();
      }
      boolean mayBeRefused = database.lacksConfirmed();
      assertThat(acceptLoss() > 0).isIn(lacking, mayBeRefused);
      cluster.settle(seconds(20));
    }
  }

  private void fault(RandomGenerator random, Owner any) {
    String controller = "controller-" + random.nextInt(1, 4);
    switch (random.nextInt(40)) {
      case 0 -> database.restart();
      case 1 -> database.failOver();
      case 2 -> database.rollBack(random.nextInt(1, 4));
      case 3 -> any.process.pause();
      case 4 -> cluster.world.wires().hold(any.name(), "controller-*");
      case 5 -> cluster.world.wires().hold("controller-*", any.name());
      case 6 -> cluster.world.wires().reset(any.name(), "controller-*");
      case 7 -> cluster.wires.get(random.nextBoolean() ? any.name() : controller).cut = true;
      case 8 -> {
        cluster.crashController(controller);
        cluster.startController(controller);
      }
      default -> {}
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecoveryWaitsWhileTheDatabaseLacksWhatALiveServerAcknowledged(boolean givenUp) {
    start(1);
    Runnable bringBack = database.copy();
    loseControllers(() -> {
      database.rollBack(1);
      database.failOver();
    });

    assertThatThrownBy(() -> cluster.await(cluster.admin.recover()))
        .hasMessageContaining("accept-loss");
    cluster.runFor(seconds(30));
    assertThatThrownBy(cluster::status).hasMessageContaining("accept-loss");
    assertThat(ControlPlane.WATCHED).allMatch(position -> cluster.ownerAt(position) == null);

    if (givenUp) {
      assertThat(acceptLoss()).isEqualTo(1);
    } else {
      bringBack.run();
    }
    cluster.runFor(seconds(25));
    assertThat(commit(cluster.ownerAt(POSITION))).isTrue();
  }

  @Test
  void theLifeAfterAnAcceptedLossOutranksTheOneThatWasGivenUp() {
    startInALateLife();
    loseControllers(this::restoreAnEarlyLife);
    assertThatThrownBy(() -> cluster.await(cluster.admin.recover()))
        .hasMessageContaining("accept-loss");
    leaveOnlyAPausedWitness();
    assertThat(acceptLoss()).isPositive();
    cluster.runFor(seconds(25));

    owner.process.resume();

    cluster.runFor(seconds(10));
    assertThat(commit(owner)).isTrue();
  }

  @Test
  void aWitnessOfALaterLifeDoesNotMakeItsDatabasePassForWhole() {
    startInALateLife();
    long lateLife = database.gateOf(owner.name()).level().life();
    Runnable bringBack = database.copy();
    recoverBehindTheOwnersBack(this::restoreAnEarlyLife);
    assertRefused();

    bringBack.run();
    database.failOverInto(lateLife);
    database.forgiveLoss(); // Or the fake itself would stop the new life.

    cluster.runFor(seconds(10));
    assertRefused();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aServerThatReturnsTellsOfALossThoughOtherCommitsHaveTakenItsCounts(int lost) {
    start(1);
    recoverBehindTheOwnersBack(() -> database.rollBack(lost));

    if (lost > 0) {
      assertRefused();
      owner.process.crash();
      cluster.startOwner(owner.name());
      cluster.runFor(seconds(10));
      assertRefused();
      assertThat(acceptLoss()).isPositive();
      cluster.runFor(seconds(10));
    }
    assertThat(commit(cluster.ownerAt(POSITION))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aServerThatReturnsTellsOfALossThoughARecoverysFenceWouldTakeItsCounts(int lost) {
    database.countInstalls();

    aServerThatReturnsTellsOfALossThoughOtherCommitsHaveTakenItsCounts(lost);
  }

  @Test
  void aServerThatReturnsTellsOfNoLossThatWasAcceptedWhileItWasAway() {
    start(1);
    owner.process.pause();
    database.rollBack(1);
    cluster.runFor(seconds(15));
    assertThat(acceptLoss()).isEqualTo(1);
    cluster.runFor(seconds(15));

    owner.process.resume();

    cluster.runFor(seconds(10));
    assertThat(commit(owner)).isTrue();
  }

  @Test
  void anAcceptedLossStaysAcceptedIfTheDatabaseHadRestartedBeforeItWasRestored() {
    acceptALossOfTwoAdmissionsBehindTheOwnersBack(() -> {});
  }

  @Test
  void oneAcceptanceCoversTwoAdmissionsThoughTheLeaderHasChangedInBetween() {
    acceptALossOfTwoAdmissionsBehindTheOwnersBack(() -> {
      cluster.crashController(cluster.leader());
      cluster.runFor(seconds(10));
    });
  }

  private void acceptALossOfTwoAdmissionsBehindTheOwnersBack(Runnable inBetween) {
    start(1);
    Runnable restore = database.backUp();
    assertThat(commit(owner)).isTrue();
    cluster.runFor(seconds(0.5));
    owner.process.pause();
    database.restart();
    cluster.runFor(seconds(15));
    inBetween.run();
    restore.run();
    cluster.runFor(seconds(5));
    assertThat(acceptLoss()).isPositive();
    cluster.runFor(seconds(15));

    owner.process.resume();

    cluster.runFor(seconds(10));
    assertThat(commit(owner)).isTrue();
  }

  /** Earlier recoveries would have raised it so far. */
  private void startInALateLife() {
    start(1);
    database.failOverInto(1L << 38);
    cluster.runFor(seconds(10));
    assertThat(commit(owner)).isTrue();
    cluster.runFor(seconds(0.5));
  }

  private void restoreAnEarlyLife() {
    database.rollBack(1);
    database.failOverInto(0);
  }

  private void leaveOnlyAPausedWitness() {
    owner.process.pause();
    for (Owner other : List.copyOf(cluster.owners.values())) {
      if (!other.equals(owner)) {
        other.process.crash();
        cluster.startOwner(other.name());
      }
    }
  }

  private void recoverBehindTheOwnersBack(Runnable meanwhile) {
    loseControllers(() -> {
      leaveOnlyAPausedWitness();
      meanwhile.run();
      database.forgiveLoss(); // Or the fake itself would stop the recovery.
    });
    cluster.await(cluster.admin.recover());
    cluster.runFor(seconds(10));
    for (int write = 0; write < 3; write++) {
      assertThat(commit(cluster.otherThan(owner))).isTrue();
    }
    owner.process.resume();
    cluster.runFor(seconds(10));
  }

  @Test
  void aRecoveryNeedsNoConsentIfTheDatabaseLacksNothing() {
    start(1);
    loseControllers(database::failOver);

    cluster.await(cluster.admin.recover());

    cluster.runFor(seconds(10));
    assertThat(commit(cluster.ownerAt(POSITION))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "every disk and every memory that knew of the commit is gone",
      withExceptions = AssertionError.class)
  void aRecoveryNoticesARollbackThoughEveryServerHasRestarted() {
    start(1);
    loseControllersAndServers(() -> {
      database.rollBack(1);
      database.forgiveLoss(); // Or the fake itself would stop the recovery.
    });

    assertThatThrownBy(() -> cluster.await(cluster.admin.recover()))
        .hasMessageContaining("accept-loss");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecoveryWaitsForASilentHostThoughEveryServerHasRestarted(boolean givenUp) {
    start(1);
    Runnable bringBack = database.copy();
    loseControllersAndServers(() -> {
      database.rollBack(1);
      database.failOver();
      database.silence("db2");
    });

    assertRecoveryStops(cluster.admin.recover(), "db2 (it is down)");

    if (givenUp) {
      database.forgiveLoss();
      cluster.await(cluster.admin.diagnose()); // The command asks this first.
      cluster.await(cluster.admin.recoverWithoutMissing());
    } else {
      bringBack.run();
      database.silence();
    }
    cluster.runFor(seconds(25));
    assertThat(commit(cluster.ownerAt(POSITION))).isTrue();
  }

  @Test
  void aRecoveryAsksForTheAdoptionOfAPromotedHostAndThenGoesOn() {
    start(1);
    loseControllers(database::promoteANamedHost);
    assertRecoveryStops(cluster.admin.recoverWithoutMissing(), "adopt it");

    cluster.await(cluster.admin.adopt("db2"));

    cluster.runFor(seconds(25));
    assertThat(commit(cluster.ownerAt(POSITION))).isTrue();
  }

  @Test
  void aConsentCoversNeitherABriefSilenceNorOneAfterItsCommand() {
    start(1);
    loseControllersAndServers(() -> database.silence("db2"));
    var consenting = cluster.admin.withTimeout(seconds(20)).recoverWithoutMissing();
    cluster.runFor(seconds(9));
    database.silence("db2", "db3");
    cluster.runFor(seconds(8));
    database.silence("db2");
    cluster.runFor(seconds(30));

    assertThat(consenting).isCompletedExceptionally();
    assertRecoveryStops(cluster.admin.recover(), "db2 (it is down)");
  }

  @Test
  void aConsentCoversNoLossThatALiveServerKnowsOf() {
    start(1);
    loseControllers(() -> {
      database.rollBack(1);
      database.silence("db2");
    });

    assertRecoveryStops(cluster.admin.recoverWithoutMissing(), "accept-loss");

    assertThat(acceptLoss()).isEqualTo(1);
    cluster.runFor(seconds(25));
    assertThat(commit(cluster.ownerAt(POSITION))).isTrue();
  }

  @Test
  void aConsentCoversNoHostThatAnswersWithOtherCommits() {
    start(1);
    loseControllersAndServers(() -> database.divergeFrom("db2"));

    assertRecoveryStops(cluster.admin.recoverWithoutMissing(), "db1 may lack commits of db2");

    database.divergeFrom();
    cluster.runFor(seconds(25));
    assertThat(commit(cluster.ownerAt(POSITION))).isTrue();
  }

  @Test
  void aStandbyThatNeedsSomeSecondsToReplayFailsNoRecovery() {
    start(1);
    loseControllersAndServers(() -> database.divergeFrom("db2"));
    var recovery = cluster.admin.withTimeout(seconds(50)).recover();
    cluster.runFor(seconds(12));
    assertThat(recovery).isNotDone();

    database.divergeFrom();
    cluster.await(recovery);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecoveryNamesAPrimaryWhoseStandbyStaysAway(boolean briefly) {
    start(1);
    loseControllers(() -> database.stall(true));
    var recovery = cluster.admin.withTimeout(seconds(50)).recover();

    if (briefly) {
      cluster.runFor(seconds(12));
    } else {
      assertRecoveryStops(recovery, "db1 takes no commit");
    }

    database.stall(false);
    cluster.runFor(seconds(25));
    assertThat(recovery.isCompletedExceptionally()).isNotEqualTo(briefly);
    assertThat(commit(cluster.ownerAt(POSITION))).isTrue();
  }

  @Test
  void aLeaderThatDiesAsItsRecoveryEndsLeavesWordOfTheDatabaseThatItChose() {
    start(1);
    database.countInstalls();
    loseControllersAndServers(() -> {});
    cluster.admin.withTimeout(seconds(3)).recover();
    cluster.runFor(seconds(4));
    Controller leading = cluster.running.get(cluster.leader());
    cluster.runUntil(() -> !leading.trouble().orElse("").contains("rebuilt"), seconds(30));

    List<String> names = List.copyOf(cluster.controllers.keySet());
    names.forEach(cluster::crashController);
    database.rollBack(2); // The fence, and the write before it.
    database.failOver();
    database.forgiveLoss();
    names.forEach(cluster::startController);
    cluster.runFor(seconds(20));

    assertRefused();
  }

  @Test
  void aRecoveryFailsIfTheDatabaseFailsOverWithALossDuringItsWait() {
    start(1);
    database.countInstalls();
    loseControllersAndServers(() -> {});
    var recovery = cluster.admin.withTimeout(seconds(50)).recover();
    cluster.runFor(seconds(10));
    database.rollBack(2); // The fence, and the write before it.
    database.failOver();

    assertThatThrownBy(() -> cluster.await(recovery)).hasMessageContaining("accept-loss");

    assertThat(acceptLoss()).isPositive();
    cluster.await(cluster.admin.recover());
  }

  private void assertRecoveryStops(CompletableFuture<Void> recovery, String why) {
    assertThatThrownBy(() -> cluster.await(recovery)).hasMessageContaining(why);
    cluster.runFor(seconds(30));
    assertThatThrownBy(cluster::status).hasMessageContaining(why);
    assertThat(ControlPlane.WATCHED).allMatch(position -> cluster.ownerAt(position) == null);
  }

  private void loseControllersAndServers(Runnable meanwhile) {
    loseControllers(() -> {
      cluster.owners.values().forEach(each -> each.process.crash());
      meanwhile.run();
      List.copyOf(cluster.owners.keySet()).forEach(cluster::startOwner);
    });
  }

  private void loseControllers(Runnable meanwhile) {
    List<String> names = List.copyOf(cluster.controllers.keySet());
    names.forEach(cluster::crashController);
    cluster.group().rollBack(0);
    meanwhile.run();
    names.forEach(cluster::startController);
    cluster.runFor(seconds(5));
  }

  private void start(long seed) {
    start(seed, ControllerSettings.defaults());
  }

  private void start(long seed, ControllerSettings settings) {
    cluster = new ControlPlane(seed, folder, settings.withRanges(8), 3, database);
    owner = cluster.ownerAt(POSITION);
    tenure = owner.agent.tenureAt(POSITION);
    assertThat(commit(owner)).isTrue();
    cluster.runFor(seconds(0.5));
  }

  private boolean commit(Owner by) {
    return cluster.await(database.commitFrom(by.name(), Duration.ZERO));
  }

  private long acceptLoss() {
    database.forgiveLoss();
    Optional<Loss> loss = cluster.await(cluster.admin.loss());
    loss.ifPresent(found -> cluster.await(cluster.admin.acceptLoss(found)));
    return loss.map(found -> Math.max(1, found.commits())).orElse(0L);
  }

  private void assertRefused() {
    assertThat(ControlPlane.WATCHED).allMatch(position -> cluster.ownerAt(position) == null);
    for (String name : cluster.owners.keySet()) {
      assertThat(database.gateOf(name).problem()).get().asString().contains("accept-loss");
    }
  }
}
