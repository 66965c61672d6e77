package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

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
  @ExpectedToFail(
      value = "to the old controllers this is an outage of storage, during which hits go on",
      withExceptions = AssertionFailedError.class)
  void oldControllersLetNoServerAnswerAfterARecovery() {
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
    cluster.runFor(seconds(60));

    assertThat(a.serves(POSITION)).as("hits beside the new owner").isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "to old storage this is an outage of the controllers, during which hits go on",
      withExceptions = AssertionFailedError.class)
  void oldStorageLetsNoServerAnswerAfterTheClusterWasCreatedAnew() {
    killControllers();

    new ControlPlane(2, folder.resolve("successor"), settings(), 1).settle(seconds(30));
    cluster.runFor(seconds(60));

    assertThat(a.serves(POSITION)).as("hits beside the new cluster").isFalse();
  }
}
