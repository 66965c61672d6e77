package dev.rangefence.raft.snapshot;

import dev.rangefence.core.internal.Raw;
import dev.rangefence.raft.Folders;
import dev.rangefence.raft.disk.DamagedException;
import dev.rangefence.raft.disk.DiskShare;
import dev.rangefence.raft.disk.DiskSpace;
import dev.rangefence.raft.disk.NoRoomException;
import dev.rangefence.raft.snapshot.Manifest.Part;
import dev.rangefence.raft.snapshot.SnapshotMessage.Chunk;
import dev.rangefence.raft.snapshot.SnapshotMessage.GetChunk;
import dev.rangefence.raft.snapshot.SnapshotMessage.GetManifest;
import dev.rangefence.raft.snapshot.SnapshotMessage.Listing;
import dev.rangefence.raft.snapshot.SnapshotMessage.Recheck;
import dev.rangefence.raft.snapshot.SnapshotMessage.Request;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * One attempt to copy a peer's snapshot. Files that an earlier attempt finished are not fetched
 * again, nor are those that the last snapshot from that peer shared with this one. So a copy that
 * is interrupted, or outrun by new writes, still gets closer each time.
 */
public final class Download {
  private static final int CHUNKS_IN_FLIGHT = 8;

  /** Syncing as it goes spares the log's own syncs a wait behind one huge flush. */
  private static final long BYTES_PER_SYNC = 4L * SnapshotMessage.CHUNK_BYTES;

  /** Room for the log that the replica takes once it has the snapshot. */
  private static final int BYTES_PER_SPARE_BYTE = 8;

  private static final int BOOK_TRIES = 50;
  private static final Duration BOOK_PAUSE = Duration.ofMillis(100);

  private final String group;
  private final long index;
  private final Shelf shelf;
  private final Function<Request, CompletableFuture<SnapshotMessage>> sender;
  private final DiskShare share;
  private final DiskSpace disk;
  private final CompletableFuture<SnapshotMessage> cancelled = new CompletableFuture<>();
  private volatile CompletableFuture<SnapshotMessage> awaited = cancelled;

  public Download(
      String group,
      long index,
      Shelf shelf,
      Function<Request, CompletableFuture<SnapshotMessage>> sender,
      DiskShare share,
      DiskSpace disk) {
    this.group = group;
    this.index = index;
    this.shelf = shelf;
    this.sender = sender;
    this.share = share;
    this.disk = disk;
  }

  /**
   * Blocks until the snapshot is the shelf's latest.
   *
   * @param onFile is told how long each file took, as it arrives
   * @throws NoRoomException if only deleting the replica's outdated files would let it
   */
  public void run(Consumer<Duration> onFile) throws IOException {
    Manifest manifest =
        await(sender.apply(new GetManifest(group, index)), Listing.class).manifest();
    gatherWhatIsHere(manifest);
    long missingBytes =
        manifest.parts().stream()
            .filter(part -> !Files.exists(waiting(part)))
            .mapToLong(Part::bytes)
            .sum();
    long bookedBytes = book(withSpare(missingBytes), withSpare(manifest.bytes()));
    try {
      Path draft = shelf.newDraft();
      for (int number = 0; number < manifest.parts().size(); number++) {
        Part part = manifest.parts().get(number);
        if (!Files.exists(waiting(part))) {
          long startNanos = System.nanoTime();
          fetch(number, part);
          onFile.accept(Duration.ofNanos(System.nanoTime() - startNanos));
          disk.release(part.bytes());
          bookedBytes -= part.bytes();
        }
        Files.createLink(draft.resolve(part.name()), waiting(part));
      }
    } finally {
      disk.release(bookedBytes);
    }
    shelf.publish(manifest);
  }

  /** Makes {@link #run} fail soon, unless it has all that it needs. Any thread may call it. */
  public void cancel() {
    cancelled.complete(new SnapshotMessage.Unavailable("the copy was cancelled"));
    awaited.complete(cancelled.join());
  }

  public boolean isCancelled() {
    return cancelled.isDone();
  }

  static int chunkBytes(Part part, long offset) {
    return Math.clamp(part.bytes() - offset, 0, SnapshotMessage.CHUNK_BYTES);
  }

  /**
   * The old copy is in the way only if nobody else is copying for the whole wait, since a replica
   * that has just finished is about to drop its own.
   *
   * @param bytesAfresh what a copy takes once the replica's files, shared ones too, are gone
   */
  private long book(long bytes, long bytesAfresh) throws IOException {
    boolean inTheWay = shelf.latest().isPresent();
    for (int tries = 1; !disk.book(bytes); tries++) {
      inTheWay = inTheWay && disk.wouldFitAlone(bytesAfresh, shelf.replicaBytes());
      if (cancelled.isDone()) {
        throw new IOException(cancelled.join().toString());
      } else if (tries == BOOK_TRIES) {
        throw inTheWay
            ? new NoRoomException(bytes)
            : new IOException("the disk has no room for " + bytes + " bytes");
      }
      LockSupport.parkNanos(BOOK_PAUSE.toNanos());
    }
    return bytes;
  }

  private static long withSpare(long bytes) {
    return bytes + bytes / BYTES_PER_SPARE_BYTE;
  }

  private void gatherWhatIsHere(Manifest manifest) throws IOException {
    Set<Path> wanted = manifest.parts().stream().map(this::waiting).collect(Collectors.toSet());
    for (Path file : Folders.list(Folders.create(shelf.incoming()))) {
      if (!wanted.contains(file)) {
        Files.delete(file);
      }
    }
    Optional<Manifest> latest = shelf.latest();
    if (latest.isPresent()) {
      Set<Part> held = new HashSet<>(latest.get().parts());
      for (Part part : manifest.parts()) {
        if (held.contains(part) && !Files.exists(waiting(part))) {
          Files.createLink(waiting(part), shelf.filesOf(latest.get()).resolve(part.name()));
        }
      }
    }
  }

  private void fetch(int number, Part part) throws IOException {
    Path partial = shelf.incoming().resolve("partial");
    Deque<CompletableFuture<SnapshotMessage>> inFlight = new ArrayDeque<>();
    try (FileOutputStream out = new FileOutputStream(partial.toFile())) {
      long asked = 0;
      for (long written = 0; written < part.bytes(); written += SnapshotMessage.CHUNK_BYTES) {
        while (asked < part.bytes() && inFlight.size() < CHUNKS_IN_FLIGHT) {
          inFlight.add(sender.apply(new GetChunk(group, index, number, asked)));
          asked += SnapshotMessage.CHUNK_BYTES;
        }
        if (written > 0 && written % BYTES_PER_SYNC == 0) {
          share.run(() -> out.getChannel().force(false));
        }
        out.write(Raw.array(await(inFlight.remove(), Chunk.class).bytes()));
      }
      share.run(out.getFD()::sync);
    }
    try {
      shelf.check(part, partial);
    } catch (DamagedException e) {
      // Unless the peer finds out, it will offer the same bad file for ever.
      await(sender.apply(new Recheck(group, index, number)), Listing.class);
      throw e;
    }
    Files.move(partial, waiting(part));
  }

  private <T> T await(CompletableFuture<SnapshotMessage> call, Class<T> expected)
      throws IOException {
    awaited = call;
    SnapshotMessage reply;
    try {
      reply = cancelled.isDone() ? cancelled.join() : call.join();
    } catch (CompletionException e) {
      throw new IOException("the peer did not answer", e);
    }
    if (!expected.isInstance(reply)) {
      throw new IOException(reply.toString());
    }
    return expected.cast(reply);
  }

  private Path waiting(Part part) {
    return shelf
        .incoming()
        .resolve("%s.%d.%x".formatted(part.name(), part.bytes(), part.checksum()));
  }
}
