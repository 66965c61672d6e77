package dev.rangefence.raft.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.disk.DiskShare;
import dev.rangefence.raft.disk.DiskSpace;
import dev.rangefence.raft.disk.FileCheck;
import dev.rangefence.raft.disk.NoRoomException;
import dev.rangefence.raft.snapshot.Manifest.Part;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DownloadTest {
  private static final long RESERVE_BYTES = 1000;

  @TempDir Path folder;

  @Test
  void anOldCopyIsNotGivenUpIfTheNewOneWouldNotFitEvenThen() throws IOException {
    assertThatThrownBy(() -> downloadOf3000MoreBytes(1000).run(_ -> {}))
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(NoRoomException.class)
        .hasMessageContaining("no room");
  }

  @Test
  void anOldCopyIsGivenUpIfThatMakesRoom() throws IOException {
    assertThatThrownBy(() -> downloadOf3000MoreBytes(4000).run(_ -> {}))
        .isInstanceOf(NoRoomException.class);
  }

  /** The two snapshots share 9,000 bytes, and the disk has 1,000 to spare. */
  private Download downloadOf3000MoreBytes(int outdatedBytes) throws IOException {
    Shelf shelf = new Shelf(folder.resolve("snapshots"), FileCheck.NONE);
    Path draft = shelf.newDraft();
    Files.write(draft.resolve("both"), new byte[9000]);
    Files.write(draft.resolve("outdated"), new byte[outdatedBytes]);
    shelf.publish(new LogPoint(1, 1), 1, Bytes.EMPTY);
    Part both = shelf.latest().orElseThrow().parts().getFirst();
    Manifest newer =
        new Manifest(new LogPoint(2, 2), 2, Bytes.EMPTY, List.of(both, new Part("new", 3000, 0)));
    return new Download(
        "group",
        2,
        shelf,
        _ -> completedFuture(new SnapshotMessage.Listing(newer)),
        new DiskShare(),
        new DiskSpace(() -> RESERVE_BYTES + 1000, RESERVE_BYTES));
  }
}
