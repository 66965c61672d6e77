package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Interval;
import dev.rangefence.core.link.ClusterQuery;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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
  void norOneThatTheControllersReachNoWorseThanTheOthers() {
    List.of(a, b, c).forEach(ClosedPortTest::close);

    complainOf(a, 20);

    assertThat(cluster.statusOf(a).ranges()).isGreaterThan(15);
  }

  @Test
  @ExpectedToFail("only the leader knows who is barred")
  void aNewLeaderKeepsItBarred() {
    close(a);
    complainOf(a, 20);

    cluster.controllers.get(cluster.leader()).crash();

    assertThat(complainOf(a, 30)).isZero();
  }

  @Test
  @ExpectedToFail("every server then reports trouble with storage, so none is believed")
  void aServerThatHasLostStorageLosesItsRangesWhileOneGroupIsStopped() {
    cluster.wires.values().forEach(wire -> wire.silent.add(0));
    List.of(a, b, c).forEach(owner -> owner.agent.storageFailed(0));
    cluster.runFor(seconds(10));

    cluster.wires.get(a.name()).cut = true;
    cluster.runFor(seconds(30));

    assertThat(cluster.statusOf(a).ranges()).isLessThan(10);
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
