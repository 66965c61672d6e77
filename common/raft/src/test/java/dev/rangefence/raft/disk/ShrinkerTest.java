package dev.rangefence.raft.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.snapshot.Shelf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShrinkerTest {
  private static final byte[] LARGE = new byte[5 << 20];

  @TempDir Path folder;

  @Test
  void aNewSnapshotLeavesWholeWhatTheMachineOrAPeerStillReads() throws IOException {
    Shelf shelf = new Shelf(folder.resolve("shelf"), FileCheck.NONE);
    Path machinesFile = Files.write(folder.resolve("live"), LARGE);
    Files.createLink(shelf.newDraft().resolve("live"), machinesFile);
    publish(shelf, 1);

    Files.write(shelf.newDraft().resolve("own"), LARGE);
    publish(shelf, 2);
    assertThat(machinesFile).hasSize(LARGE.length);

    Path lent = shelf.filesOf(shelf.lend().orElseThrow()).resolve("own");
    Files.write(shelf.newDraft().resolve("own"), LARGE);
    publish(shelf, 3);
    assertThat(lent).hasSize(LARGE.length);

    Path dead = shelf.filesOf(shelf.latest().orElseThrow()).resolve("own");
    shelf.newDraft();
    publish(shelf, 4);
    assertThat(dead).doesNotExist();
  }

  private static void publish(Shelf shelf, long index) throws IOException {
    shelf.publish(new LogPoint(1, index), index, Bytes.utf8(""));
  }
}
