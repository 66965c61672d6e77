package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.control.admin.ClusterStatus.State;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.core.Interval;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A range leaves a working owner only for a server that can serve it (L6, L8). */
class FitTargetTest extends Story {
  private static final List<Long> EVERY_RANGE =
      Interval.ALL.divide(64).stream().map(Interval::middle).toList();

  @Test
  void noMoveStartsWhileStorageIsDownAndAllGoOnOnceItIsBack() {
    cluster.storage.setDown(true);
    List<CompletableFuture<RangeInfo>> moves =
        EVERY_RANGE.stream().filter(a::serves).map(at -> cluster.admin.move(at, b.name())).toList();
    cluster.runFor(seconds(5));
    assertThat(a.events).isEmpty();

    cluster.storage.setDown(false);

    moves.forEach(move -> assertThat(cluster.await(move).owner()).isEqualTo(b.name()));
  }

  @Test
  void aTargetThatHasOnlyJustLostStorageIsGivenNothing() {
    cluster.wires.get(b.name()).cut = true;
    cluster.admin.move(POSITION, b.name());
    cluster.runFor(seconds(10));

    assertThat(a.serves(POSITION)).isTrue();
    assertThat(a.events).doesNotContain("recall");
  }

  @Test
  void aServerThatIsStoppingLetsGoWhileStorageIsDown() {
    cluster.storage.setDown(true);
    CompletableFuture<Void> left = a.agent.leave();
    cluster.runUntil(() -> a.events.contains("drain"), seconds(5));

    cluster.storage.setDown(false);

    cluster.runUntil(left::isDone, seconds(5));
  }

  @Test
  void aServerThatHasNeverReachedStorageInheritsNothingFromADeadOne() {
    Owner late = cluster.startOwner("late");
    cluster.wires.get(late.name()).cut = true;
    c.process.crash();
    boolean granted = false;

    for (int i = 0; i < 300; i++) {
      cluster.runFor(seconds(0.1));
      granted |= EVERY_RANGE.stream().anyMatch(at -> late.agent.tenureAt(at) != null);
    }

    assertThat(granted).isFalse();
    assertThat(EVERY_RANGE).allMatch(cluster::takesWrites);
    assertThat(cluster.statusOf(late).state()).isEqualTo(State.UNFIT);
  }

  @Test
  void aServerStaysUnfitWhileItIsCutOffFromStorageEvenOnceOthersAreToo() {
    cluster.wires.get(a.name()).cut = true;
    a.agent.storageFailed(POSITION);
    cluster.runFor(seconds(10));
    cluster.storage.setDown(true);

    cluster.runFor(seconds(20));

    assertThat(cluster.statusOf(a).state()).isEqualTo(State.UNFIT);
  }

  @Test
  void aServerThatClientsStillCannotReachIsTriedWithOneRangeAtATime() {
    shun(a, 10);
    assertThat(cluster.statusOf(a).ranges()).isZero();

    assertThat(shun(a, 200)).isOne();
  }

  @Test
  void aServerThatClientsReachAgainGetsItsShareBack() {
    shun(a, 10);
    cluster.runFor(seconds(60));

    assertThat(cluster.statusOf(a).state()).isEqualTo(State.UP);
    assertThat(cluster.statusOf(a).ranges()).isGreaterThan(15);
  }

  @Test
  void aServerWhoseLinksAreSlowLosesItsRanges() {
    cluster.wires.get(a.name()).latencies.put(0, seconds(0.4));

    answerSlowly(List.of(a), 25);

    assertThat(cluster.statusOf(a).ranges()).isZero();
    assertThat(cluster.status().expiredLeases()).isZero();
  }

  @Test
  void nothingMovesIfEveryServersLinksAreSlow() {
    cluster.wires.values().forEach(wire -> wire.latencies.put(0, seconds(0.4)));

    answerSlowly(List.of(a, b, c), 25);

    assertThat(cluster.status().moves()).isZero();
  }

  private void answerSlowly(List<Owner> servers, int forSeconds) {
    for (int i = 0; i < forSeconds / 0.7; i++) {
      servers.forEach(server -> cluster.world.wires().hold("controller-*", server.name()));
      cluster.runFor(Duration.ofMillis(680)); // A whole number of ticks, with the next step.
      cluster.world.wires().heal();
      cluster.runFor(seconds(0.02));
    }
  }

  /** Clients complain of every range that {@code server} has. Returns the most that it had. */
  private long shun(Owner server, int forSeconds) {
    long most = 0;
    for (int i = 0; i < 10 * forSeconds; i++) {
      List<Long> held = EVERY_RANGE.stream().filter(server::serves).toList();
      held.forEach(position -> b.agent.ownerSilent(position, 1));
      most = Math.max(most, held.size());
      cluster.runFor(seconds(0.1));
    }
    return most;
  }
}
