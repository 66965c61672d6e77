package dev.rangefence.storage;

import dev.rangefence.raft.Folders;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;

/** Keeps a node stopped across a restart, though no controller may be there to say so (G18). */
public final class DisputeFile {
  private static final Logger LOG = System.getLogger(DisputeFile.class.getName());
  private static final String NAME = "_disputed";
  private static final String WHY =
      "the cluster had stopped between two histories when this node last ran: start the"
          + " controllers";

  private final Path path;
  private final Groups groups;

  private DisputeFile(Path path, Groups groups) {
    this.path = path;
    this.groups = groups;
  }

  /** Notes in a stopped node's folder that an operator has chosen its history. */
  public static void clear(Path folder) throws IOException {
    Files.deleteIfExists(folder.resolve(NAME));
  }

  static void keep(Path folder, Groups groups, Executor disk) {
    DisputeFile file = new DisputeFile(folder.resolve(NAME), groups);
    groups.watchDispute(() -> disk.execute(file::update));
    if (Files.exists(file.path)) {
      groups.setDispute(WHY);
    }
    file.update();
  }

  /** Makes the file, which is empty, exist just while there is a dispute. */
  private synchronized void update() {
    try {
      if (groups.dispute().isEmpty()) {
        Files.deleteIfExists(path);
      } else if (path.toFile().createNewFile()) {
        Folders.sync(path);
      }
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "the dispute was not stored", e);
    }
  }
}
