package dev.rangefence.raft.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.disk.DiskShare;
import dev.rangefence.raft.disk.DiskSpace;
import dev.rangefence.raft.disk.FileCheck;
import dev.rangefence.raft.disk.NoRoomException;
import dev.rangefence.raft.snapshot.Manifest.Part;
import dev.rangefence.raft.snapshot.SnapshotMessage.GetChunk;
import dev.rangefence.raft.snapshot.SnapshotMessage.Request;
import dev.rangefence.raft.snapshot.SnapshotMessage.Unavailable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DownloadTest {
  private static final long RESERVE_BYTES = 1000;

  @TempDir Path folder;

  @Test
  void anOldCopyIsNotGivenUpIfTheNewOneWouldNotFitEvenThen() throws IOException {
    assertThatThrownBy(() -> downloadOf3000MoreBytes(1000).run(Runnable::run, _ -> {}))
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(NoRoomException.class)
        .hasMessageContaining("no room");
  }

  @Test
  void anOldCopyIsGivenUpIfThatMakesRoom() throws IOException {
    assertThatThrownBy(() -> downloadOf3000MoreBytes(4000).run(Runnable::run, _ -> {}))
        .isInstanceOf(NoRoomException.class);
  }

  @Test
  void fourFilesAreFetchedAtOnceAndThoseThatArriveOutliveTheFailureOfAnother() throws Exception {
    Shelf source = new Shelf(folder.resolve("source"), FileCheck.NONE);
    Path draft = source.newDraft();
    for (int file = 0; file < 4; file++) {
      Files.writeString(draft.resolve("file-" + file), "contents " + file);
    }
    source.publish(new LogPoint(1, 1), 1, Bytes.EMPTY);
    Manifest snapshot = source.lend().orElseThrow();
    Shelf target = new Shelf(folder.resolve("target"), FileCheck.NONE);
    DiskSpace disk = new DiskSpace(() -> 10 * RESERVE_BYTES, RESERVE_BYTES);
    Function<Request, SnapshotMessage> upload =
        request -> Upload.answer(source, new DiskShare(), request, _ -> {});
    Queue<Integer> asked = new ConcurrentLinkedQueue<>();
    CompletableFuture<Void> allAsked = new CompletableFuture<Void>().orTimeout(1, MINUTES);
    CompletableFuture<SnapshotMessage> lastFile = new CompletableFuture<>();
    Function<Request, CompletableFuture<SnapshotMessage>> failing =
        request -> {
          if (!(request instanceof GetChunk chunk)) {
            return completedFuture(upload.apply(request));
          }
          asked.add(chunk.part());
          if (asked.size() == 4) {
            allAsked.complete(null);
          }
          return allAsked.thenCompose(
              _ -> chunk.part() == 3 ? lastFile : completedFuture(upload.apply(request)));
        };

    try (ExecutorService workers = Executors.newCachedThreadPool()) {
      Download first = new Download("group", 1, target, failing, new DiskShare(), disk);
      assertThatThrownBy(
              () -> first.run(workers, _ -> lastFile.complete(new Unavailable("it is gone"))))
          .hasMessageContaining("it is gone");
      assertThat(target.latest()).isEmpty();
      assertThat(disk.wouldFitAlone(0, 0)).as("no room stays booked").isTrue();

      asked.clear();
      lastFile.obtrudeValue(upload.apply(new GetChunk("group", 1, 3, 0)));
      new Download("group", 1, target, failing, new DiskShare(), disk).run(workers, _ -> {});
    }

    assertThat(asked).containsExactly(3);
    assertThat(target.latest()).contains(snapshot);
    assertThat(target.filesOf(snapshot).resolve("file-2")).hasContent("contents 2");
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
