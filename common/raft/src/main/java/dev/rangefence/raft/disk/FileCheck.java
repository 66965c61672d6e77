package dev.rangefence.raft.disk;

import java.io.IOException;
import java.nio.file.Path;

/** Holds a file to the checksums that its writer put in it. Any thread may call it. */
@FunctionalInterface
public interface FileCheck {
  /** For files that are written whole just before they are summed. */
  FileCheck NONE = (_, _) -> {};

  /**
   * @param name what the writer called the file
   * @throws DamagedException if it does not hold what was written
   */
  void verify(String name, Path file) throws IOException;
}
