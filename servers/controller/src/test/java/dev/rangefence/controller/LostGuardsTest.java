package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Storage loses the guards of 5,120 ranges, and each of three servers is told so by a write. */
class LostGuardsTest {
  private static final int RANGES = 5120;
  private static final List<Long> POSITIONS =
      Interval.ALL.divide(RANGES).stream().map(Interval::first).toList();

  @TempDir Path folder;

  private ControlPlane cluster;
  private Token floor;

  @BeforeEach
  void start() {
    ControllerSettings settings = ControllerSettings.defaults().withRanges(RANGES);
    cluster = new ControlPlane(1, folder, settings.withSharder(false), 3);
  }

  private void loseGuards() {
    cluster.storage.dropGuards();
    floor = cluster.await(cluster.admin.takeFloor());
    cluster.owners.values().forEach(owner -> owner.agent.guardsLost(Interval.ALL, floor));
  }

  private boolean isGuarded(long position) {
    return cluster.storage.guard(position).isAbove(floor);
  }

  @Test
  void whereInstallsAreSlowThoseOfIdleRangesDoNotPileUpAheadOfAWrite() {
    cluster.tablets.installTime = Duration.ofMillis(1);
    loseGuards();

    for (long position : POSITIONS.reversed().subList(0, 20)) {
      Owner owner = cluster.ownerAt(position);
      cluster.runUntil(() -> owner.writes(position), Duration.ofMillis(250));
      cluster.runFor(Duration.ofMillis(170));
    }
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(POSITIONS).allMatch(this::isGuarded);
  }

  @Test
  void theWritesThatMeetTheLossGoBeforeAnyIdleRange() {
    loseGuards();
    long position = POSITIONS.getLast();
    Owner owner = cluster.ownerAt(position);

    cluster.runUntil(() -> owner.writes(position), Duration.ofMillis(100));

    assertThat(POSITIONS).filteredOn(this::isGuarded).containsExactly(position);
  }

  @Test
  void ownersDoNotAskStorageAboutEachRangeThatTheyKnowToBeLost() {
    int before = guardQuestions();
    loseGuards();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(POSITIONS).allMatch(this::isGuarded);
    assertThat(guardQuestions() - before).isLessThan(RANGES / 10);
  }

  private int guardQuestions() {
    return cluster.wires.values().stream().mapToInt(wire -> wire.guardQuestions).sum();
  }

  @Test
  void installsThatAreNeverAnsweredDoNotStopTheLine() {
    cluster.wires.values().forEach(wire -> wire.installsAnswer = new CompletableFuture<>());
    loseGuards();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(POSITIONS).allMatch(this::isGuarded);
  }
}
