package dev.rangefence.raft.disk;

import java.io.IOException;
import java.nio.file.Path;

/** A file that could be read, but does not hold what was written to it. */
public final class DamagedException extends IOException {
  public DamagedException(Path file, String how) {
    super(file + " is damaged: " + how);
  }
}
