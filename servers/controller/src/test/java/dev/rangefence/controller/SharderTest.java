package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.core.Interval;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class SharderTest extends Story {
  @Test
  void aHotKeyGetsARangeOfItsOwnWhichIsMergedAwayLongAfterItCools() {
    RandomGenerator random = cluster.world.random();
    offer(40, () -> random.nextInt(10) < 3 ? POSITION : random.nextLong());

    RangeInfo hot = cluster.await(cluster.admin.locate(POSITION));
    assertThat(hot.interval()).isEqualTo(Interval.at(POSITION));
    assertThat(hot.load()).isBetween(8_000f, 16_000f);
    assertThat(cluster.status().hotKeys().getFirst().position()).isEqualTo(POSITION);
    assertEvenLoad();

    offer(60, random::nextLong);
    assertThat(cluster.await(cluster.admin.locate(POSITION)).interval()).isEqualTo(hot.interval());

    cluster.runFor(seconds(540));
    offer(60, random::nextLong);
    assertThat(cluster.status().ranges()).isEqualTo(64);
    assertEvenLoad();
  }

  @Test
  void aRangeTooBusyForOneServerIsSplitAndSpread() {
    RandomGenerator random = cluster.world.random();
    offer(60, () -> POSITION + random.nextInt(1_000_000));
    assertEvenLoad();
  }

  @Test
  void steadyLoadCausesNoMoves() {
    offer(60, cluster.world.random()::nextLong);
    assertThat(cluster.status().moves()).isZero();
  }

  @Test
  void rangesThatAreBusyOnlyWhileTheyLackReadLeasesComeToRest() {
    List<Long> tags =
        cluster
            .world
            .random()
            .longs()
            .filter(at -> a.equals(cluster.ownerAt(at)))
            .limit(10)
            .boxed()
            .toList();
    Map<Long, Owner> owners = new HashMap<>();
    Map<Long, Integer> unleased = new HashMap<>();
    long movesAtHalfTime = 0;
    for (int tick = 0; tick < 2000; tick++) {
      for (long tag : tags) {
        Owner owner = cluster.ownerAt(tag);
        if (owner != null) {
          int reads = owner.equals(owners.put(tag, owner)) ? unleased.get(tag) * 99 / 100 : 5000;
          unleased.put(tag, reads);
          for (int sample = 0; sample < reads / 100; sample++) {
            owner.agent.recordLoad(tag, 100);
          }
        }
      }
      cluster.runFor(seconds(0.1));
      movesAtHalfTime = tick == 1000 ? cluster.status().moves() : movesAtHalfTime;
    }

    assertThat(cluster.status().moves()).isPositive().isEqualTo(movesAtHalfTime);
  }

  @Test
  void aNewServerGetsItsShare() {
    Owner added = cluster.startOwner("cache-4");
    cluster.runFor(seconds(2));
    assertThat(cluster.statusOf(added).ranges()).isEqualTo(16);
    assertThat(cluster.status().moves()).isEqualTo(16);
  }

  @Test
  void withTheSharderOffOnlyFailuresMoveRanges() {
    cluster.await(cluster.admin.setSharder(false));
    cluster.startOwner("cache-4");
    offer(20, () -> POSITION);
    assertThat(cluster.status().moves()).isZero();
    assertThat(cluster.status().ranges()).isEqualTo(64);

    a.process.crash();
    cluster.runFor(seconds(2));
    cluster.settle(seconds(5));
  }

  /** Offers 40,000 operations a second, each to the owner of its position. */
  private void offer(int seconds, LongSupplier positions) {
    for (int tick = 0; tick < seconds * 10; tick++) {
      for (int i = 0; i < 200; i++) {
        long position = positions.getAsLong();
        Owner owner = cluster.ownerAt(position);
        if (owner != null) {
          owner.agent.recordLoad(position, 20);
        }
      }
      cluster.runFor(seconds(0.1));
    }
  }

  private void assertEvenLoad() {
    assertThat(cluster.status().servers())
        .extracting(ClusterStatus.Server::load)
        .allMatch(load -> load < 1.3 * 40_000 / 3);
  }
}
