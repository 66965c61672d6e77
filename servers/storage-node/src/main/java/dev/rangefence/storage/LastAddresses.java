package dev.rangefence.storage;

import dev.rangefence.core.Address;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.raft.disk.CheckedFile;
import dev.rangefence.raft.disk.DamagedException;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;

/**
 * Remembers with which controllers' addresses this node last found its own cluster at work (G18).
 * If another cluster now has them, that one has displaced it, whatever their clocks said. A node
 * that was given other addresses since may only have been given the wrong ones.
 */
final class LastAddresses {
  private static final Logger LOG = System.getLogger(LastAddresses.class.getName());

  record Stored(List<Address> controllers) {}

  private final CheckedFile<Stored> file;
  private final Stored given;
  private volatile List<Address> last;

  LastAddresses(Path folder, List<Address> given) throws IOException {
    this.file = new CheckedFile<>(folder.resolve("last-addresses"), Codec.of(Stored.class));
    this.given = new Stored(given);
    this.last = read(file);
  }

  private static List<Address> read(CheckedFile<Stored> file) throws IOException {
    try {
      return file.read().map(Stored::controllers).orElse(List.of());
    } catch (DamagedException e) {
      return List.of();
    }
  }

  /** Also true if nothing is remembered, as in a folder that an earlier release last ran on. */
  boolean mayBeTheGivenOnes() {
    return last.isEmpty() || !Collections.disjoint(last, given.controllers());
  }

  /** Blocks on the disk, the first time that it succeeds. */
  synchronized void noteClusterAtWork() {
    try {
      if (!last.equals(given.controllers())) {
        file.write(given);
        last = given.controllers();
      }
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "the controllers' addresses were not stored", e);
    }
  }
}
