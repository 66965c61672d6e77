package dev.rangefence.raft.admission;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.raft.disk.CheckedFile;
import dev.rangefence.raft.disk.DamagedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Optional;

/**
 * A ledger on disk. The file names its own inode and time of birth, which no copy shares. So a
 * folder that was restored from a backup is recognised even while no peer can be asked.
 */
public final class LedgerFile {
  private record Stamped(String stamp, Ledger ledger) {}

  private static final Codec<Stamped> CODEC = Codec.of(Stamped.class);

  private final Path path;
  private final String node;
  private final CheckedFile<Stamped> file;

  public LedgerFile(Path groupFolder, String node) {
    this.path = groupFolder.resolve("ledger");
    this.node = node;
    this.file = new CheckedFile<>(path, CODEC);
  }

  /**
   * Reads the ledger. A damaged one counts as none, since peers remember what matters in it.
   *
   * @throws IOException if it is another node's, or of another format
   */
  public Ledger read() throws IOException {
    Optional<Stamped> stored;
    try {
      stored = file.read();
    } catch (DamagedException e) {
      stored = Optional.empty();
    }
    if (stored.isEmpty()) {
      return Ledger.blank(node);
    }
    Ledger ledger = stored.get().ledger();
    if (!ledger.node().equals(node)) {
      throw new IOException(
          "%s belongs to node %s, not to %s".formatted(path.getParent(), ledger.node(), node));
    }
    return stored.get().stamp().equals(stamp(path)) ? ledger : ledger.copied();
  }

  public void write(Ledger ledger) throws IOException {
    Path draft = file.newDraft();
    // Where the file system keeps no time of birth, Java gives the time of the last change in its
    // place. Holding that still keeps the stamp true there too.
    FileTime now = FileTime.from(Instant.now());
    Files.setLastModifiedTime(draft, now);
    file.fill(draft, new Stamped(stamp(draft), ledger));
    Files.setLastModifiedTime(draft, now);
    file.publish(draft);
  }

  private static String stamp(Path path) throws IOException {
    return Files.getAttribute(path, "unix:ino") + "@" + Files.getAttribute(path, "creationTime");
  }
}
