package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.control.admin.ExpiredServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What operators and their own sharders are told. */
class ReportingTest extends Story {
  @Test
  void anExpiredServerIsListedUnderAnyLeaderUntilItJoinsAgain() {
    a.process.crash();
    cluster.runUntil(this::takenOver, seconds(10));
    cluster.crashController(cluster.leader());

    assertThat(cluster.await(cluster.admin.expiredServers()))
        .containsExactly(new ExpiredServer(a.name(), a.process.address()));
    assertThat(leader().serverTrouble()).get().asString().contains(a.name());

    cluster.startOwner(a.name());
    cluster.runFor(seconds(2));
    assertThat(cluster.await(cluster.admin.expiredServers())).isEmpty();
    assertThat(leader().serverTrouble()).isEmpty();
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

  @Test
  void anIdleLeaderSaysForHowLongStorageDoesNotAnswerIt() {
    cluster.storage.setDown(true);
    cluster.runFor(seconds(3));
    assertThat(leader().storageTrouble()).get().asString().contains("does not answer");

    cluster.storage.setDown(false);
    cluster.runFor(seconds(2));
    assertThat(leader().storageTrouble()).isEmpty();
  }

  @Test
  void aSharderThatFollowsTheClusterRefillsARestartedServer() {
    cluster.await(cluster.admin.setSharder(false));
    ClusterStatus seen = cluster.status();
    CompletableFuture<ClusterStatus> next = cluster.admin.nextChange(seen);
    cluster.runFor(seconds(40));
    assertThat(next).as("longer than a request's timeout, with no change").isNotDone();

    cluster.await(a.agent.leave());
    seen = cluster.await(next);
    Owner again = cluster.startOwner(a.name());
    cluster.runFor(seconds(1));
    seen = cluster.await(cluster.admin.nextChange(seen));
    assertThat(seen.servers().getLast())
        .matches(it -> it.state() == ClusterStatus.State.UP && it.ranges() == 0);

    next = cluster.admin.nextChange(seen);
    cluster.await(cluster.admin.move(POSITION, again.name()));
    assertThat(cluster.await(next).servers().getLast().ranges()).isOne();
  }

  @Test
  void aServerThatStopsWithItsControllersGivesUpWithinSeconds() {
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::crashController);
    cluster.wires.get(b.name()).cut = true;
    CompletableFuture<Void> withStorage = a.agent.leave();
    CompletableFuture<Void> withNothing = b.agent.leave();

    cluster.runFor(seconds(3));
    assertThat(withNothing).isCompletedExceptionally();
    assertThat(withStorage).as("an election may be under way").isNotDone();
    cluster.runFor(seconds(2.5));
    assertThat(withStorage).isCompletedExceptionally();
  }

  @Test
  void aServerThatStopsWithStorageGivesUpOnceItHasReleasedItsRanges() {
    cluster.storage.setDown(true);
    CompletableFuture<Void> left =
        CompletableFuture.allOf(a.agent.leave(), b.agent.leave(), c.agent.leave());

    cluster.runUntil(left::isDone, seconds(7));
    assertThat(left).isCompletedExceptionally();
  }

  private Controller leader() {
    return cluster.running.get(cluster.leader());
  }
}
