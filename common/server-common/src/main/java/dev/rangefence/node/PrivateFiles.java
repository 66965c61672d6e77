package dev.rangefence.node;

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
  private PrivateFiles() {}

  /** Writes {@code file} durably, whole or not at all, for its owner's eyes only. */
  public static void replace(Path file, String text) throws IOException {
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Files.createDirectories(folder);
    // A temporary file is created with no rights for anybody else.
    Path draft = Files.createTempFile(folder, ".draft", "");
    try (FileChannel entries = FileChannel.open(folder)) {
      Files.writeString(draft, text, WRITE, SYNC);
      Files.move(draft, file, ATOMIC_MOVE);
      entries.force(true);
    } finally {
      Files.deleteIfExists(draft);
    }
  }
}
