package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.store.MemoryStorage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The controllers' disks go back to each moment of the founding, beside empty storage (I8). */
class SecondFoundingTest extends Story {
  @Test
  @ExpectedToFail(
      value = "disks that go back to just after the word look like a crash at that moment",
      withExceptions = AssertionError.class)
  void oneWordFoundsOneCluster() {
    long founded = cluster.group().end().index();
    for (long entries = 0; entries <= founded; entries++) {
      open(folder.resolve("back-to-" + entries), settings());
      List.of(a, b, c).forEach(owner -> owner.process.crash());
      cluster.storage = new MemoryStorage();
      cluster.tablets.highest.clear();
      restore(entries);
      List.of(a, b, c).forEach(owner -> cluster.startOwner(owner.name()));
      cluster.runFor(seconds(20));

      assertThat(cluster.takesWrites(POSITION)).as("serves, with %d entries", entries).isFalse();
    }
  }
}
