package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every cache server learns whether a restore is unfinished, whatever it has missed. */
class UnfinishedRestoreTest extends Story {
  @Test
  void itOutlivesEveryProcess() {
    cluster.await(cluster.admin.setRestoring(true));
    assertThat(List.of(a, b, c)).allMatch(owner -> owner.agent.isRestoring());

    restore(cluster.group().end().index());
    a.process.crash();
    cluster.startOwner(a.name());
    cluster.runFor(seconds(15));

    assertThat(cluster.owners.values()).allMatch(owner -> owner.agent.isRestoring());
  }

  @Test
  @ExpectedToFail("a server with no lease goes on reading from storage, and nobody waits for it")
  void aServerThatWasCutOffBeforeItBeganRefusesToo() {
    cutFromControllers(a);
    cluster.runUntil(this::takenOver, seconds(10));

    cluster.await(cluster.admin.setRestoring(true));

    assertThat(a.agent.isRestoring()).isTrue();
  }

  @Test
  @ExpectedToFail("a new process knows of no restore until its welcome, and reads from storage")
  void soDoesOneThatRestartsAndHasYetToBeWelcomed() {
    cluster.await(cluster.admin.setRestoring(true));
    killControllers();
    a.process.crash();

    Owner restarted = cluster.startOwner(a.name());
    cluster.runFor(seconds(1));

    assertThat(restarted.agent.isRestoring()).isTrue();
  }

  @Test
  void aServerThatMissedItsEndLearnsOfItOnItsReturn() {
    cluster.await(cluster.admin.setRestoring(true));
    cutFromControllers(a);
    cluster.runUntil(this::takenOver, seconds(10));
    cluster.await(cluster.admin.setRestoring(false));
    assertThat(List.of(a, b, c)).filteredOn(owner -> owner.agent.isRestoring()).containsExactly(a);

    cluster.world.wires().heal();
    cluster.runFor(seconds(5));

    assertThat(a.agent.isRestoring()).isFalse();
  }
}
