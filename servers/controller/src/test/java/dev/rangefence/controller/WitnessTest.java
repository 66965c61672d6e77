package dev.rangefence.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.controller.leader.Charter;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerMachine;
import dev.rangefence.controller.state.Effects;
import dev.rangefence.controller.witness.SoleFounder;
import dev.rangefence.controller.witness.StorageNodeSurvey;
import dev.rangefence.controller.witness.StorageSurvey;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Role;
import dev.rangefence.raft.Consensus;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Replica;
import dev.rangefence.raft.Witnesses;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Store;
import dev.rangefence.store.Write;
import dev.rangefence.store.directory.NodeReport;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.StorageCounters;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Storage as the controllers' witness (I4 to I6). */
class WitnessTest extends Story {
  @Test
  void restoredControllersDoNotReviveALeaseThatTheyHaveForgottenEnding() {
    long copy = cluster.group().end().index();
    cutFromControllers(a);
    cluster.runUntil(this::takenOver, seconds(10));

    restore(copy);
    cluster.world.wires().heal();
    cluster.runFor(seconds(30));

    assertThat(List.of(a, b, c)).noneMatch(owner -> owner.agent.lease().isValid());
    assertThatThrownBy(cluster::status).hasMessageContaining("rangefence recover");
    assertThat(cluster.await(cluster.admin.diagnose()).empty()).isFalse();
  }

  @Test
  void aRecoveryOutlastsAnOwnerThatIsCutOffAndGoesOnAboveItsToken() {
    Token before = cluster.storage.guard(POSITION);
    cutFromControllers(a);
    restore(0);

    cluster.await(cluster.admin.recover());
    assertThat(a.serves(POSITION)).isFalse();
    cluster.settle(seconds(10));

    assertThat(cluster.storage.guard(POSITION)).isGreaterThan(before);
    cluster.world.wires().heal();
    cluster.runFor(seconds(10));
    assertThat(a.agent.map().servers()).contains(a.agent.self()).isEqualTo(b.agent.map().servers());
  }

  @Test
  void restoredControllersThatMissAVoterAskForItAndThenRebuildByThemselves() {
    long copy = cluster.group().end().index();
    cluster.await(cluster.admin.move(POSITION, b.name()));
    restore(copy);
    cluster.crashController("controller-1");
    cluster.runFor(seconds(5));
    assertThatThrownBy(cluster::status).hasMessageContaining("one of them is away");

    cluster.startController("controller-1");
    cluster.runFor(seconds(3));
    assertThatThrownBy(cluster::status).hasMessageContaining("being rebuilt");
    cluster.runFor(seconds(12));
    cluster.settle(seconds(10));
  }

  @Test
  void theyWaitForAnOperatorIfOtherControllersHaveUsedStorageSince() {
    long copy = cluster.group().end().index();
    cluster.await(cluster.admin.move(POSITION, b.name()));
    Key key = Charter.COPIES.getFirst();
    Charter theirs =
        new Charter(
            cluster.await(cluster.admin.takeFloor()),
            List.of(SimWorld.addressOf("controller-4")),
            List.of());
    Write write =
        Write.of(
            key,
            Version.of(cluster.storage.guard(key.position()), Version.MAX_SEQUENCE),
            Bytes.wrap(Codec.of(Charter.class).encode(theirs)));
    cluster.await(a.process.call(() -> cluster.wires.get(a.name()).write(write)));
    Token guard = cluster.storage.guard(POSITION);
    restore(copy);
    cluster.crashController("controller-1");
    cluster.runFor(seconds(5));

    cluster.startController("controller-1");
    cluster.runFor(seconds(20));

    assertThat(cluster.storage.guard(POSITION)).as("no fence").isEqualTo(guard);
    assertThatThrownBy(cluster::status).hasMessageContaining("as after a restore from a copy");
  }

  @Test
  void aMoveThatWasFencedAndNeverRecordedHaltsNobodyAndEndsNoLease() {
    CompletableFuture<RangeInfo> move = fenceWithoutRecord();
    cluster.await(move);
    cluster.settle(seconds(1));
    assertThat(b.serves(POSITION)).isTrue();
    assertThat(cluster.status().expiredLeases()).isZero();
  }

  @Test
  void anUnrecordedMoveAndADeadServerCostOnlyThatServersLease() {
    long other = otherPositionOf(a);
    Tenure tenure = a.agent.tenureAt(other);
    c.process.crash();
    CompletableFuture<RangeInfo> move = fenceWithoutRecord();
    cluster.runUntil(move::isDone, seconds(3));
    move.join();
    cluster.settle(seconds(6)); // A new leader gives a silent lease that long (L11).
    assertThat(cluster.status().expiredLeases()).isOne();
    assertThat(tenure.isUnbroken(other)).isTrue();
  }

  @Test
  void aServerThatIsWelcomedAndThenSilentKeepsItsRangesForThatTerm(@TempDir Path disk) {
    open(disk, settings().withLeaseTerm(seconds(6)));
    long position = otherPositionOf(c);
    cluster.world.wires().hold(c.name(), "controller-*");
    fenceWithoutRecord();
    cluster.runFor(seconds(2.5));
    cluster.world.wires().release(c.name(), "controller-*");
    cluster.world.wires().holdAt(c.name(), "controller-*", LeaseMessage.Renew.class::isInstance);
    CompletableFuture<Void> welcomed = new CompletableFuture<>();
    cluster
        .world
        .wires()
        .onNext(LeaseMessage.Welcome.class::isInstance, () -> welcomed.complete(null));
    cluster.runUntil(welcomed::isDone, seconds(2));
    cluster.world.wires().hold(c.name(), "controller-*");

    cluster.runFor(seconds(5));
    assertThat(c.serves(position)).as("on storage's word").isTrue();
    cluster.runUntil(() -> a.serves(position) || b.serves(position), seconds(5));

    assertThat(c.serves(position)).isFalse();
  }

  @Test
  void aForgottenMoveThatOnlyItsCutOffTargetHeardOfIsOutlasted() {
    long copy = cluster.group().end().index();
    cluster.world.wires().holdAt("controller-*", a.name(), LeaseMessage.Assigned.class::isInstance);
    cluster.await(cluster.admin.move(POSITION, b.name()));
    cutFromControllers(b);
    restore(copy);
    cluster.runFor(seconds(4));
    assertThat(cluster.ownerAt(POSITION)).as("on storage's word").isEqualTo(b);

    assertThatThrownBy(cluster::status).hasMessageContaining("rangefence recover");

    cluster.await(cluster.admin.recover());
    assertThat(b.serves(POSITION)).isFalse();
    cluster.runUntil(() -> a.writes(POSITION) || c.writes(POSITION), seconds(10));
  }

  @Test
  void storageThatThePreviousReleaseLeftInMidMoveOpensWithoutAnOperator() {
    Token lent = cluster.await(cluster.admin.takeFloor()).next();
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::crashController);
    Store store = cluster.wires.get(b.name());
    cluster.await(
        b.process.call(() -> store.install(Interval.at(POSITION), lent, HolderId.NOBODY)));
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::startController);

    cluster.runFor(seconds(25));

    assertThat(ControlPlane.WATCHED).allMatch(cluster::takesWrites);
    assertThat(cluster.storage.guard(POSITION)).isGreaterThan(lent);
  }

  /** Restarts all controllers between the target's install and the commit that would record it. */
  private CompletableFuture<RangeInfo> fenceWithoutRecord() {
    Token before = cluster.storage.guard(POSITION);
    CompletableFuture<RangeInfo> move = cluster.admin.move(POSITION, b.name());
    cluster.runUntil(() -> cluster.storage.guard(POSITION).isAbove(before), seconds(1));
    assertThat(b.serves(POSITION)).as("the fence is not recorded").isFalse();
    restore(cluster.group().end().index());
    return move;
  }

  private long otherPositionOf(Owner owner) {
    return ControlPlane.WATCHED.stream()
        .filter(position -> position != POSITION && owner.serves(position))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aClusterThatWorksIsNotRecovered() {
    Tenure tenure = a.agent.tenureAt(POSITION);

    assertThatThrownBy(() -> cluster.await(cluster.admin.diagnose()))
        .hasMessageContaining("nothing to recover");
    cluster.await(cluster.admin.recover());
    cluster.runFor(seconds(20));

    assertThat(tenure.isUnbroken(POSITION)).isTrue();
  }

  @Test
  void tokensThatWereIssuedButNeverUsedAreNotIssuedAgain() {
    long copy = cluster.group().end().index();
    Token forgotten = cluster.await(cluster.admin.takeFloor());

    restore(copy);
    cluster.settle(seconds(10));

    assertThat(cluster.await(cluster.admin.takeFloor()).value())
        .isGreaterThan(forgotten.value() + 1000);
  }

  @Test
  void aLeaderHaltsWhenOtherControllersPutATokenIntoStorage() {
    Token foreign = new Token(cluster.await(cluster.admin.takeFloor()).value() + 1000);
    Store store = cluster.wires.get(c.name());
    cluster.await(c.process.call(() -> store.install(Interval.at(0), foreign, HolderId.NOBODY)));

    cluster.runFor(seconds(1.2));

    assertThat(List.of(a, b, c)).noneMatch(owner -> owner.agent.lease().isValid());
  }

  @Test
  void leasesOutlastAChangeOfLeadersWhileStorageIsDown() {
    cluster.runFor(seconds(1));
    cluster.controllers.keySet().forEach(name -> cluster.wires.get(name).cut = true);
    cluster.crashController(cluster.leader());

    cluster.runFor(seconds(30));

    assertThat(List.of(a, b, c)).allMatch(owner -> owner.events.isEmpty());
  }

  @Test
  void aLeaderThatCannotReachStorageMakesWayForOneThatCan() {
    String cutOff =
        cluster.controllers.keySet().stream()
            .filter(name -> !name.equals(cluster.leader()))
            .findFirst()
            .orElseThrow();
    cluster.wires.get(cutOff).cut = true;
    cluster.group().elect(cutOff);
    a.process.crash();

    cluster.runUntil(this::takenOver, seconds(20));
  }

  @Test
  void aLogFromBeforeThereWereIdsTakesStoragesIdAndNeedsNoRecovery() {
    Token highest = cluster.await(cluster.admin.takeFloor());
    ClusterId id = a.process.affiliation().id();
    List<String> names = List.copyOf(cluster.controllers.keySet());
    names.forEach(cluster::crashController);
    cluster.group().rollBack(0);
    writeLog(names, new Command.Begin(5, true), new Command.Refresh(List.of(), highest));

    names.forEach(cluster::startController);
    cluster.settle(seconds(10));

    assertThat(cluster.status().ranges()).isBetween(5, 10);
    assertThat(cluster.controllers.values())
        .allMatch(process -> id.equals(process.affiliation().id()));
  }

  @Test
  void storageNodesWithDataButNoIdAreNeverTakenForNewStorage() {
    StorageNodeSurvey survey = new StorageNodeSurvey(new Affiliation(), a.process.clock(), 1);
    List<NodeReport.ReplicaReport> replicas =
        List.of(new NodeReport.ReplicaReport(1, 1, 0, false, null));
    report(survey, "storage-1", List.of());
    assertThat(survey.survey(null))
        .as("others have had no time to report")
        .isCompletedExceptionally();

    report(survey, "storage-2", replicas);
    cluster.runFor(seconds(1));

    assertThat(survey.survey(null)).isCompletedWithValue(new StorageSurvey.Finding(null, true));
  }

  private static void report(
      StorageNodeSurvey survey, String name, List<NodeReport.ReplicaReport> replicas) {
    NodeReport report =
        new NodeReport(
            name,
            SimWorld.addressOf(name),
            "",
            false,
            replicas,
            new StorageCounters(0, 0, 0, 0, 0, 0));
    assertThat(
            survey.admits(
                Peer.trusted("simulated", name, Role.STORAGE), new PlacementMessage.Report(report)))
        .isFalse();
  }

  /** Commits {@code commands} with no controller running, as an earlier release would have. */
  private void writeLog(List<String> names, Command... commands) {
    ControllerMachine.Observer idle =
        new ControllerMachine.Observer() {
          @Override
          public void onLead() {}

          @Override
          public void onApplied(Effects effects) {}

          @Override
          public void onStepDown() {}
        };
    List<Replica<Command, Long>> replicas = new ArrayList<>();
    for (String name : names) {
      Consensus consensus = cluster.raft.start(new Member(name, SimWorld.addressOf(name)));
      replicas.add(
          consensus.open(
              Controller.GROUP,
              List.of(),
              new ControllerMachine(idle),
              a.process.loop(),
              Witnesses.NONE));
    }
    cluster.runUntil(() -> replicas.stream().anyMatch(Replica::leading), seconds(5));
    Replica<Command, Long> leader =
        replicas.stream().filter(Replica::leading).findAny().orElseThrow();
    for (Command command : commands) {
      cluster.await(a.process.call(() -> leader.submit(command)));
    }
  }

  @Test
  void aSoleFounderFoundsItsGroupOnlyOnUnusedStorageOrToRecover() {
    Witnesses.Question founding = new Witnesses.Question(Witnesses.Occasion.FOUNDING, 0);
    SoleFounder fresh = soleFounder(completedFuture(new StorageSurvey.Finding(null, false)));
    SoleFounder cutOff =
        soleFounder(CompletableFuture.failedFuture(new IllegalStateException("silence")));
    SoleFounder wiped = soleFounder(completedFuture(new StorageSurvey.Finding(null, true)));

    cluster.await(fresh.ask(founding));
    assertThatThrownBy(() -> cluster.await(cutOff.ask(founding))).hasMessageContaining("silence");
    assertThatThrownBy(() -> cluster.await(wiped.ask(founding)))
        .hasMessageContaining("rangefence recover");
    wiped.allowRecovery();
    cluster.await(wiped.ask(founding));
  }

  private SoleFounder soleFounder(CompletableFuture<StorageSurvey.Finding> finding) {
    return new SoleFounder(_ -> finding, a.process.loop());
  }

  @Test
  void restoredControllersGiveNoFloorWhileAForgottenOwnerMayStillServe() {
    long copy = cluster.group().end().index();
    cluster.world.wires().holdAt("controller-*", a.name(), LeaseMessage.Assigned.class::isInstance);
    cluster.await(cluster.admin.move(POSITION, b.name()));
    cutFromControllers(b);
    List.of(a, c).forEach(owner -> owner.process.crash());
    cluster.wires.get(b.name()).cut = true;
    cluster.tablets.highest.clear();
    restore(copy);

    cluster.await(cluster.admin.takeFloor());

    assertThat(b.serves(POSITION)).isFalse();
  }

  @Test
  void controllersThatHaveLongWaitedForStorageGiveNoFloorUntilItsLastWordHasRunOut() {
    cluster.storage.setDown(true);
    restore(cluster.group().end().index());
    cluster.runFor(seconds(4));
    CompletableFuture<Token> floor = cluster.admin.takeFloor();

    cluster.storage.setDown(false);
    cluster.runFor(LeaseMessage.FENCE_GRACE);

    assertThat(floor).isNotDone();
    cluster.await(floor);
  }
}
