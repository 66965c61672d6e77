package dev.rangefence.raft;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Changes to folders, in the forms that survive a loss of power. */
public final class Folders {
  private Folders() {}

  /** Makes a file's content, or a folder's list of names, durable. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Creates {@code folder} and any missing parents, durably. */
  public static Path create(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path parent = create(parentOf(folder));
      Files.createDirectories(folder);
      sync(parent);
    }
    return folder;
  }

  /** Renames atomically and durably. What {@code from} holds must be durable already. */
  public static void rename(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    sync(parentOf(to));
  }

  /** What {@code folder} holds, in order of name. */
  public static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.sorted().toList();
    }
  }

  /** Deletes {@code path} and all below it, if it exists. A crash may leave any part behind. */
  public static void delete(Path path) throws IOException {
    if (Files.exists(path)) {
      try (Stream<Path> paths = Files.walk(path)) {
        for (Path each : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(each);
        }
      }
    }
  }

  private static Path parentOf(Path path) {
    return path.toAbsolutePath().resolve("..").normalize();
  }
}
