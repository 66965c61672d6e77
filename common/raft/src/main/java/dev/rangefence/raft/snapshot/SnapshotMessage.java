package dev.rangefence.raft.snapshot;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;

/** Copying a snapshot. It has a connection of its own, so that no commit queues behind it. */
public sealed interface SnapshotMessage {
  Protocol<SnapshotMessage> PROTOCOL =
      Protocol.of("raft-snapshot", 1, SnapshotMessage.class, Role.STORAGE, Role.CONTROLLER)
          .openTo(Protocol.Audience.NEWCOMERS);

  int CHUNK_BYTES = 1 << 20;

  /** A question about the snapshot of {@link #group} at {@link #index}. */
  sealed interface Request extends SnapshotMessage {
    String group();

    long index();
  }

  @Tag(1)
  record GetManifest(String group, long index) implements Request {}

  /** Asks for up to {@link #CHUNK_BYTES} of the manifest's file number {@code part}. */
  @Tag(2)
  record GetChunk(String group, long index, int part, long offset) implements Request {}

  /** Says that a file arrived with the wrong checksum. If it is good there, a listing answers. */
  @Tag(6)
  record Recheck(String group, long index, int part) implements Request {}

  /**
   * Asks a follower to lend its latest snapshot, if its log has reached {@code term}. A listing
   * answers.
   */
  @Tag(7)
  record Borrow(String group, long term) implements SnapshotMessage {}

  @Tag(3)
  record Listing(Manifest manifest) implements SnapshotMessage {}

  @Tag(4)
  record Chunk(Bytes bytes) implements SnapshotMessage {}

  @Tag(5)
  record Unavailable(String reason) implements SnapshotMessage {}
}
