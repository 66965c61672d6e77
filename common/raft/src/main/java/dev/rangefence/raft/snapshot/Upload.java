package dev.rangefence.raft.snapshot;

import dev.rangefence.core.Bytes;
import dev.rangefence.raft.disk.DiskShare;
import dev.rangefence.raft.snapshot.Manifest.Part;
import dev.rangefence.raft.snapshot.SnapshotMessage.Chunk;
import dev.rangefence.raft.snapshot.SnapshotMessage.GetChunk;
import dev.rangefence.raft.snapshot.SnapshotMessage.GetManifest;
import dev.rangefence.raft.snapshot.SnapshotMessage.Listing;
import dev.rangefence.raft.snapshot.SnapshotMessage.Recheck;
import dev.rangefence.raft.snapshot.SnapshotMessage.Request;
import dev.rangefence.raft.snapshot.SnapshotMessage.Unavailable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;

/** The leader's side of copying a snapshot. */
public final class Upload {
  private Upload() {}

  /** Blocks for the disk. Only a snapshot that is lent can be read. */
  public static SnapshotMessage answer(
      Shelf shelf, DiskShare share, Request request, Consumer<Throwable> faults) {
    Optional<Manifest> lent = shelf.findLent(request.index());
    if (lent.isEmpty()) {
      return new Unavailable("the snapshot is no longer on offer");
    }
    try {
      return switch (request) {
        case GetManifest _ -> new Listing(lent.get());
        case Recheck doubted -> {
          Part part = lent.get().parts().get(doubted.part());
          shelf.check(part, shelf.filesOf(lent.get()).resolve(part.name()));
          yield new Listing(lent.get());
        }
        case GetChunk wanted -> {
          Part part = lent.get().parts().get(wanted.part());
          byte[] bytes = new byte[Download.chunkBytes(part, wanted.offset())];
          Path file = shelf.filesOf(lent.get()).resolve(part.name());
          share.run(() -> read(file, wanted.offset(), bytes));
          yield new Chunk(Bytes.wrap(bytes));
        }
      };
    } catch (IOException e) {
      // A snapshot that was taken back meanwhile may have been deleted, which is no fault.
      if (shelf.findLent(request.index()).isPresent()) {
        faults.accept(e);
      }
      return new Unavailable(e.toString());
    }
  }

  private static void read(Path path, long offset, byte[] bytes) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      file.seek(offset);
      file.readFully(bytes);
    }
  }
}
