package dev.rangefence.storage.engine;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.rangefence.raft.disk.DiskSpace;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;

/**
 * A file that only takes up room, and gives it back when the disk is nearly out. The reserve keeps
 * this node from filling its disk, but not another program. A delete frees nothing until memory has
 * been flushed and keys compacted, and this is the room for that.
 */
final class SpareRoom {
  private static final Logger LOG = System.getLogger(SpareRoom.class.getName());
  private static final int LEAST_BYTES = 8 << 20;
  private static final int STEP_BYTES = 2 << 20;

  /** A program that is still writing would take the room, so it is left to fail first. */
  static final int PATIENT_STEPS = 5;

  private final Path file;
  private final DiskSpace disk;
  private long stepsWithoutRoom;

  SpareRoom(Path folder, DiskSpace disk) {
    this.file = folder.resolve("spare-room");
    this.disk = disk;
  }

  /** Takes one step towards the right size. Call it often, on a thread that may wait. */
  void tend(long unflushedBytes) {
    long wanted = Math.min(LEAST_BYTES + 2 * unflushedBytes, disk.reserveBytes() / 2);
    long quarter = disk.reserveBytes() / 4;
    stepsWithoutRoom = disk.freeBytes() < quarter ? stepsWithoutRoom + 1 : 0;
    try {
      if (stepsWithoutRoom > PATIENT_STEPS) {
        Files.deleteIfExists(file);
      } else if (disk.freeBytes() > 3 * quarter && file.toFile().length() < wanted) {
        grow();
      }
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "cannot keep " + file, e);
    }
  }

  private void grow() throws IOException {
    byte[] noise = new byte[STEP_BYTES];
    // Some file systems give no room to zeros, or to a block that they have already.
    new SplittableRandom(file.toFile().length()).nextBytes(noise);
    try (FileChannel channel = FileChannel.open(file, CREATE, APPEND)) {
      channel.write(ByteBuffer.wrap(noise));
      channel.force(false);
    }
  }
}
