package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.control.admin.ClusterStatus.State;
import dev.rangefence.core.Interval;
import dev.rangefence.core.link.ClusterQuery;
import dev.rangefence.protocol.map.CacheServer;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server that takes no new connections, while its old clients keep it busy (L8). */
class ClosedPortTest extends Story {
  private static final List<Long> EVERY_RANGE =
      Interval.ALL.divide(64).stream().map(Interval::middle).toList();

  @BeforeEach
  void openPorts() {
    List.of(a, b, c).forEach(ClosedPortTest::open);
  }

  @Test
  void itLosesItsRangesThoughFewComplainAndGetsNoneUntilItsPortOpens() {
    close(a);
    complainOf(a, 20);
    assertThat(cluster.statusOf(a).ranges()).isZero();
    assertThat(complainOf(a, 100)).as("ranges on trial").isZero();

    open(a);
    cluster.runFor(seconds(60));

    assertThat(cluster.statusOf(a).ranges()).isGreaterThan(15);
  }

  @Test
  void aFewComplaintsDoNotBarAServerThatAnswers() {
    complainOf(a, 20);

    assertThat(cluster.statusOf(a).ranges()).isGreaterThan(15);
  }

  @Test
  void aFewComplaintsDoNotBarAServerThatTheControllersReachNoWorseThanTheOthers() {
    List.of(a, b, c).forEach(ClosedPortTest::close);

    complainOf(a, 20);

    assertThat(cluster.statusOf(a).ranges()).isGreaterThan(15);
  }

  @Test
  void aNewLeaderKeepsItBarred() {
    close(a);
    complainOf(a, 20);

    cluster.controllers.get(cluster.leader()).crash();

    assertThat(complainOf(a, 30)).isZero();
  }

  @Test
  void controllersThatAllStartFromASnapshotKeepItBarred() {
    close(a);
    complainOf(a, 20);

    restartFromASnapshot();

    assertThat(complainOf(a, 60)).isZero();
    open(a);
    cluster.runFor(seconds(60));
    assertThat(cluster.statusOf(a).ranges()).isGreaterThan(15);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewLeaderHoldsNothingAgainstOneThatPassedItsTrialOrWasPardoned(boolean pardoned) {
    close(a);
    complainOf(a, 20);
    open(a);
    if (pardoned) {
      cluster.await(cluster.admin.undrain(a.name()));
    } else {
      cluster.runFor(seconds(60));
    }

    cluster.crashController(cluster.leader());
    cluster.runFor(seconds(4));

    assertThat(cluster.statusOf(a).state()).isEqualTo(State.UP);
  }

  @Test
  void oneUserWithPrefixesBarsAServerOnlyIfItsPortIsClosed() {
    floodWithComplaintsOfA("sales");
    assertThat(a.events).isEmpty();

    close(a);
    floodWithComplaintsOfA("sales");
    assertThat(cluster.statusOf(a).ranges()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "an honest user's complaints look like those of one who only wants it barred",
      withExceptions = AssertionError.class)
  void aServerLosesItsRangesIfItsOnlyUserCannotReachIt() {
    floodWithComplaintsOfA("sales");

    assertThat(cluster.statusOf(a).ranges()).isZero();
  }

  @Test
  void twoSuchUsersAreBelievedButOneCannotSpoilTheTrial() {
    floodWithComplaintsOfA("sales", "hr");
    assertThat(cluster.statusOf(a).ranges()).isZero();

    for (int i = 0; i < 3; i++) {
      floodWithComplaintsOfA("sales");
    }
    assertThat(cluster.statusOf(a).ranges()).isGreaterThan(15);
  }

  @Test
  void twoClosedPortsDoNotExcuseEachOther() {
    List<Owner> oldest =
        a.agent.map().servers().stream()
            .sorted(Comparator.comparingLong(CacheServer::id))
            .map(server -> cluster.owners.get(server.name()))
            .limit(2)
            .toList();
    oldest.forEach(ClosedPortTest::close);

    complainOf(oldest.getFirst(), 20);

    assertThat(cluster.statusOf(oldest.getFirst()).ranges()).isZero();
  }

  @Test
  void aServerThatHasLostStorageLosesItsRangesWhileOneGroupIsStopped() {
    List<Long> working = stopGroups(1);

    cluster.wires.get(a.name()).cut = true;
    cluster.runFor(seconds(30));

    assertThat(cluster.statusOf(a).ranges()).isLessThan(10);
    assertThat(working).allMatch(at -> b.writes(at) || c.writes(at));
  }

  @Test
  void aServerThatHasLostOneGroupWhileManyAreStoppedLosesItsRangesUntilItIsBack() {
    List<Long> working = stopGroups(4);

    cluster.wires.get(a.name()).silent.add(0);
    cluster.runFor(seconds(30));
    assertThat(working).allMatch(at -> b.writes(at) || c.writes(at));
    for (int second = 0; second < 30; second++) {
      cluster.runFor(seconds(1));
      assertThat(cluster.statusOf(a).state()).isEqualTo(State.UNFIT);
    }

    cluster.wires.get(a.name()).silent.remove(0);
    cluster.runFor(seconds(12));
    assertThat(cluster.statusOf(a).state()).isEqualTo(State.UP);
  }

  @Test
  void aServerWhosePortIsClosedLosesItsRangesWhileGroupsAreStopped() {
    List<Long> working = stopGroups(2);

    close(a);
    complainOf(a, 20);

    assertThat(working).allMatch(at -> b.writes(at) || c.writes(at));
  }

  @Test
  void groupsThatStopAndReturnInTurnBarNobody() {
    stopGroups(4);
    for (int group = 1; group <= 4; group++) {
      for (Wire wire : cluster.wires.values()) {
        wire.silent.remove(group);
      }
      cluster.runFor(seconds(10));
    }

    assertThat(List.of(a, b, c)).flatExtracting(owner -> owner.events).isEmpty();
  }

  /** Returns positions in the group that works. One is in a range of A that reaches out of it. */
  private List<Long> stopGroups(int count) {
    long beside = Wire.TABLETS.getFirst().last();
    cluster.await(cluster.admin.move(beside, a.name()));
    for (int group = 1; group <= count; group++) {
      cluster.tablets.groups.put(Wire.TABLETS.get(group), group);
      for (Wire wire : cluster.wires.values()) {
        wire.silent.add(group);
      }
    }
    List.of(a, b, c).forEach(owner -> owner.events.clear());
    cluster.runFor(seconds(20));
    return Stream.concat(Stream.of(beside), EVERY_RANGE.stream())
        .filter(at -> cluster.tablets.groupAt(at) == 0)
        .toList();
  }

  /** For 20 s, at both of the other servers. */
  private void floodWithComplaintsOfA(String... users) {
    for (int i = 0; i < 200; i++) {
      for (long position : EVERY_RANGE.stream().filter(a::serves).toList()) {
        for (String user : users) {
          List.of(b, c).forEach(backup -> backup.agent.ownerSilentTo(user, position, 1000));
        }
      }
      cluster.runFor(seconds(0.1));
    }
  }

  private static void open(Owner server) {
    ClusterQuery.serve(server.process, server.process.loop(), server.process.affiliation());
  }

  private static void close(Owner server) {
    server.process.stopServing(ClusterQuery.PROTOCOL);
  }

  /** All are busy, and a tenth of one server's readers complain. Returns the most ranges it had. */
  private long complainOf(Owner server, int forSeconds) {
    long most = 0;
    for (int i = 0; i < 10 * forSeconds; i++) {
      for (Owner owner : List.of(a, b, c)) {
        EVERY_RANGE.stream().filter(owner::serves).forEach(at -> owner.agent.recordLoad(at, 10));
      }
      List<Long> held = EVERY_RANGE.stream().filter(server::serves).toList();
      held.forEach(position -> b.agent.ownerSilent(position, 1));
      most = Math.max(most, held.size());
      cluster.runFor(seconds(0.1));
    }
    return most;
  }
}
