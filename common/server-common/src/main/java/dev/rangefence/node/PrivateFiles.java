package dev.rangefence.node;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Writes small files that may hold secrets. */
public final class PrivateFiles {
  private static final String OWNER = "unix:uid";
  private static final Integer ROOT = 0;

  private PrivateFiles() {}

  /**
   * Writes {@code file} durably, whole or not at all, for its owner's eyes only. Root leaves it to
   * the owner that it had.
   */
  public static void replace(Path file, String text) throws IOException {
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Files.createDirectories(folder);
    // A temporary file is created with no rights for anybody else.
    Path draft = Files.createTempFile(folder, ".draft", "");
    try (FileChannel entries = FileChannel.open(folder)) {
      Files.writeString(draft, text, WRITE, SYNC);
      if (Files.getAttribute(draft, OWNER).equals(ROOT) && Files.exists(file)) {
        Files.setAttribute(draft, OWNER, Files.getAttribute(file, OWNER), NOFOLLOW_LINKS);
      }
      Files.move(draft, file, ATOMIC_MOVE);
      entries.force(true);
    } finally {
      Files.deleteIfExists(draft);
    }
  }
}
