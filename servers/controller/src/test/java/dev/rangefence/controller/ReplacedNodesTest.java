package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.owner.Tenure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/**
 * An operator replaces nodes that are only cut off, together with a cache server. No message passes
 * between the two sides, so each has a world of its own.
 */
class ReplacedNodesTest extends Story {
  @Test
  void oldControllersLetNoServerAnswerAfterARecovery() {
    recoverBesideTheOldControllers();
    cluster.runFor(seconds(60));

    assertThat(a.serves(POSITION)).as("hits beside the new owner").isFalse();
  }

  @Test
  void hitsEndBeforeARecoveryCouldHoweverOftenTheLeadChanges() {
    cluster.wires.values().forEach(wire -> wire.cut = true);
    for (int i = 0; i < 6; i++) {
      cluster.runFor(seconds(2));
      cluster.running.get(cluster.leader()).handOver();
    }

    for (int i = 0; i < 100; i++) {
      assertThat(a.serves(POSITION)).as("hits, 12 s after the last word of storage").isFalse();
      cluster.runFor(seconds(0.1));
    }
  }

  @Test
  void hitsGoOnInAShortOutageOfStorageAndResumeUnderTheSameTenureAfterALongOne() {
    Tenure tenure = a.agent.tenureAt(POSITION);
    cluster.wires.values().forEach(wire -> wire.cut = true);
    cluster.runFor(seconds(2));
    cluster.running.get(cluster.leader()).handOver();
    for (int i = 0; i < 60; i++) {
      cluster.runFor(seconds(0.1));
      assertThat(a.serves(POSITION)).isTrue();
    }

    cluster.runFor(seconds(60));
    cluster.wires.values().forEach(wire -> wire.cut = false);

    cluster.runUntil(() -> a.writes(POSITION), seconds(5));
    assertThat(a.agent.tenureAt(POSITION)).isSameAs(tenure);
  }

  private void recoverBesideTheOldControllers() {
    ControlPlane successor = new ControlPlane(2, folder.resolve("successor"), settings(), 1);
    List<String> controllers = List.copyOf(successor.controllers.keySet());
    controllers.forEach(successor::crashController);
    successor.owners.get("cache-1").process.crash();
    successor.group().rollBack(0);
    successor.tablets.highest.clear();
    successor.tablets.highest.putAll(cluster.tablets.highest);
    successor.storage = cluster.storage;
    cluster.wires.values().forEach(wire -> wire.cut = true);
    controllers.forEach(successor::startController);
    successor.startOwner("cache-1");

    successor.await(successor.admin.withTimeout(seconds(50)).recover());
    successor.settle(seconds(30));
  }

  @Test
  @ExpectedToFail(
      value = "to old storage this is an outage of the controllers",
      withExceptions = AssertionFailedError.class)
  void oldStorageLetsNoServerAnswerAfterTheClusterWasCreatedAnew() {
    killControllers();

    new ControlPlane(2, folder.resolve("successor"), settings(), 1).settle(seconds(30));
    cluster.runFor(seconds(60));

    assertThat(a.serves(POSITION)).as("hits beside the new cluster").isFalse();
  }
}
