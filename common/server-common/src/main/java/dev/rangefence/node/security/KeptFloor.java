package dev.rangefence.node.security;

import dev.rangefence.net.internal.UsersFence;
import dev.rangefence.node.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The floor of a {@link UsersFence}, in a controller's or a storage node's data folder. Since each
 * of them keeps it, it outlives the loss of all controllers.
 */
final class KeptFloor {
  private final Path file;
  private final UsersFence fence;
  private volatile long kept;

  /** A damaged file counts as none. The node then learns the floor from its peers. */
  KeptFloor(Path dataFolder, UsersFence fence) throws IOException {
    this.file = dataFolder.resolve("users-floor");
    this.fence = fence;
    String text = Files.exists(file) ? UsersFile.textOf(file).strip() : "";
    kept = text.matches("\\d{1,18}") ? Long.parseLong(text) : 0;
    fence.raiseFloor(kept);
  }

  /** What is on disk. Any thread may ask. */
  long value() {
    return kept;
  }

  /** It waits for the disk, so it is not for an event loop. */
  void catchUp() throws IOException {
    long floor = fence.floor();
    if (floor > kept) {
      PrivateFiles.replace(file, floor + "\n");
      kept = floor;
    }
  }
}
