package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.control.admin.ExpiredServer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ExpiredServersTest extends Story {
  @Test
  void anExpiredServerIsListedUnderAnyLeaderUntilItJoinsAgain() {
    a.process.crash();
    cluster.runUntil(this::takenOver, seconds(10));
    cluster.crashController(cluster.leader());

    assertThat(cluster.await(cluster.admin.expiredServers()))
        .containsExactly(new ExpiredServer(a.name(), a.process.address()));

    cluster.startOwner(a.name());
    cluster.runFor(seconds(2));
    assertThat(cluster.await(cluster.admin.expiredServers())).isEmpty();
  }

  @Test
  void aSnapshotKeepsItListedForTheRestOfItsHour() {
    a.process.crash();
    cluster.runUntil(this::takenOver, seconds(10));

    restartFromASnapshot();
    cluster.runFor(seconds(5));

    assertThat(cluster.await(cluster.admin.expiredServers()))
        .containsExactly(new ExpiredServer(a.name(), a.process.address()));

    // Simulated clocks differ by up to an hour.
    cluster.controllers.values().forEach(each -> each.clock().stepWall(Duration.ofHours(2)));
    assertThat(cluster.await(cluster.admin.expiredServers())).isEmpty();
  }

  @Test
  void aServerThatRestartsOrLeavesInOrderIsNotListed() {
    a.process.crash();
    cluster.startOwner(a.name());
    cluster.await(b.agent.leave());
    cluster.runFor(seconds(10));

    assertThat(cluster.status().expiredLeases()).isOne();
    assertThat(cluster.await(cluster.admin.expiredServers())).isEmpty();
  }
}
