package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.store.MemoryStorage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/**
 * The controllers' disks go back into the founding, beside empty storage that answers, as a new
 * database does (I8). {@code DiskDisastersTest} draws any moment, on storage nodes.
 */
class SecondFoundingTest extends Story {
  /** The log's length before the entry that ends the founding. */
  private static final int UNFINISHED = 2;

  @Test
  void oneWordFoundsOneCluster() {
    for (long entries = 0; entries <= UNFINISHED; entries++) {
      goBackTo(entries);

      assertThat(cluster.takesWrites(POSITION)).as("serves, with %d entries", entries).isFalse();
    }
  }

  @Test
  @ExpectedToFail(
      value = "assumption 5: storage that went back with the controllers leaves no witness",
      withExceptions = AssertionFailedError.class)
  void aClusterThatWentBackWholeToTheEndOfItsFoundingDoesNotServe() {
    goBackTo(UNFINISHED + 1);

    assertThat(cluster.takesWrites(POSITION)).isFalse();
  }

  @Test
  void aFoundingThatWasInterruptedEndsOnASecondWord() {
    goBackTo(UNFINISHED);
    assertThat(cluster.running.get(cluster.leader()).witnessState().cluster()).isNotNull();
    assertThat(cluster.await(cluster.admin.isCreated())).isFalse();

    cluster.await(cluster.admin.withTimeout(seconds(30)).create(false));
    cluster.settle(seconds(30));

    assertThat(cluster.takesWrites(POSITION)).isTrue();
  }

  @Test
  void aFoundingThatWasInterruptedIsNotEndedByAnotherKindOfCommand() {
    goBackTo(UNFINISHED);

    assertThatThrownBy(() -> cluster.await(cluster.admin.create(true)))
        .hasMessageContaining("a cluster already, which is open");
    assertThat(cluster.await(cluster.admin.isCreated())).isFalse();
  }

  private void goBackTo(long entries) {
    open(folder.resolve("back-to-" + entries), settings());
    List.of(a, b, c).forEach(owner -> owner.process.crash());
    cluster.storage = new MemoryStorage();
    cluster.tablets.highest.clear();
    restore(entries);
    List.of(a, b, c).forEach(owner -> cluster.startOwner(owner.name()));
    cluster.runFor(seconds(20));
  }
}
