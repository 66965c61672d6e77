package dev.rangefence.raft.history;

import dev.rangefence.core.Bytes;
import dev.rangefence.raft.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A folder as it was at one instant, as a volume snapshot has it. Hard links keep the files' inodes
 * alive, so that a rollback can put the old bytes back into the very same files.
 */
final class DiskImage {
  /** A file, or a folder if it has no content. */
  private record Item(Path name, @Nullable Bytes content, FileTime modified) {}

  private final List<Item> items;
  private final Path inodes;

  private DiskImage(List<Item> items, Path inodes) {
    this.items = items;
    this.inodes = inodes;
  }

  /** Reads until nothing changes meanwhile, so the folder's process must be paused or gone. */
  static DiskImage of(Path folder) throws IOException {
    while (true) {
      Path inodes = Files.createTempDirectory(folder.getParent(), "image");
      try {
        List<Item> items = read(folder);
        for (int i = 0; i < items.size(); i++) {
          if (items.get(i).content() != null) {
            Files.createLink(inodes.resolve("" + i), folder.resolve(items.get(i).name()));
          }
        }
        if (items.equals(read(folder))) {
          return new DiskImage(items, inodes);
        }
      } catch (NoSuchFileException | UncheckedIOException changed) {
        if (!Files.isDirectory(folder)) {
          throw changed;
        }
      }
      Folders.delete(inodes);
    }
  }

  /** Replaces {@code folder}. With the old inodes, nothing else may be using them. */
  void restoreTo(Path folder, boolean sameInodes) throws IOException {
    Folders.delete(folder);
    for (int i = 0; i < items.size(); i++) {
      Item item = items.get(i);
      Path path = folder.resolve(item.name());
      if (item.content() == null) {
        Files.createDirectories(path);
      } else {
        if (sameInodes) {
          Files.createLink(path, inodes.resolve("" + i));
        }
        Files.write(path, item.content().toByteArray());
        Files.setLastModifiedTime(path, item.modified());
      }
    }
  }

  private static List<Item> read(Path folder) throws IOException {
    List<Item> items = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.sorted().toList()) {
        Bytes content = Files.isDirectory(path) ? null : Bytes.wrap(Files.readAllBytes(path));
        items.add(new Item(folder.relativize(path), content, Files.getLastModifiedTime(path)));
      }
    }
    return items;
  }
}
