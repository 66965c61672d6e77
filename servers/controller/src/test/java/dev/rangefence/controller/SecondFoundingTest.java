package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.store.MemoryStorage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The controllers' disks go back to each moment of the founding, beside empty storage (I8). */
class SecondFoundingTest extends Story {
  @Test
  void oneWordFoundsOneCluster() {
    long founded = cluster.group().end().index();
    for (long entries = 0; entries <= founded; entries++) {
      goBackTo(entries);

      assertThat(cluster.takesWrites(POSITION)).as("serves, with %d entries", entries).isFalse();
    }
  }

  @Test
  void aFoundingThatWasInterruptedEndsOnASecondWord() {
    goBackTo(2);
    assertThat(cluster.await(cluster.admin.isCreated())).isFalse();

    cluster.await(cluster.admin.withTimeout(seconds(30)).create(false));
    cluster.settle(seconds(30));

    assertThat(cluster.takesWrites(POSITION)).isTrue();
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
