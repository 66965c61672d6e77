package dev.rangefence.storage;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.raft.disk.CheckedFile;
import dev.rangefence.store.directory.PlacementMessage.ControllerLog;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.concurrent.Executor;

/**
 * Where the controllers' log was when all of this node's replicas last worked, or nowhere while
 * they do. It tells which history a replica is from if its group has left no end (G18).
 */
final class AwaySince {
  private static final Logger LOG = System.getLogger(AwaySince.class.getName());

  private final CheckedFile<ControllerLog> file;
  private final Executor disk;
  private volatile ControllerLog entry;

  AwaySince(Path folder, Executor disk) throws IOException {
    this.file = new CheckedFile<>(folder.resolve("_away-since"), Codec.of(ControllerLog.class));
    this.disk = disk;
    this.entry = ControllerLogWitness.read(file);
  }

  ControllerLog entry() {
    return entry;
  }

  /** Call it before {@code known} is replaced. */
  void update(ControllerLog known, boolean replicasWork) {
    ControllerLog next = replicasWork ? ControllerLog.NONE : known;
    if ((replicasWork || entry.equals(ControllerLog.NONE)) && !next.equals(entry)) {
      entry = next;
      disk.execute(this::write);
    }
  }

  private synchronized void write() {
    try {
      file.write(entry);
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "the start of this node's absence was not stored", e);
    }
  }
}
