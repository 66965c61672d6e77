package dev.rangefence.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/**
 * A node's data folder as it was at one instant. It can come back as a backup does, in new files,
 * or as a volume's snapshot does, in the very files that it was taken from. For that it keeps a
 * hard link to each file, which saves the inode, and a copy, which saves the bytes.
 */
public final class DiskImage implements AutoCloseable {
  /** SIGSTOP lets each thread finish the call that it is in. */
  private static final Duration FREEZING = Duration.ofMillis(100);

  private final LocalNode source;
  private final Path folder;
  private final Path bytes;
  private final Path inodes;

  private DiskImage(LocalNode source, Path folder) {
    this.source = source;
    this.folder = folder;
    this.bytes = folder.resolve("bytes");
    this.inodes = folder.resolve("inodes");
  }

  /** Takes an image. A running node is paused meanwhile, so the image is what a crash leaves. */
  public static DiskImage of(LocalNode node) {
    try {
      if (node.isRunning()) {
        node.pause();
        Waiting.sleep(FREEZING);
      }
      Path data = node.dataFolder();
      DiskImage image =
          new DiskImage(node, Files.createTempDirectory(data.resolve(".."), "image-").toRealPath());
      PathUtils.copyDirectory(data, image.bytes, StandardCopyOption.COPY_ATTRIBUTES);
      image.linkEachFile(data, image.inodes);
      return image;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      node.resume();
    }
  }

  /** Kills {@code node}, and gives it a copy in place of its data. It stays down. */
  public void copyTo(LocalNode node) {
    node.wipe();
    try {
      PathUtils.copyDirectory(bytes, Files.createDirectories(node.dataFolder()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Kills its node, and puts back each file with its inode and its times. It stays down. */
  public void rollBack() {
    source.kill();
    Path data = source.dataFolder();
    try {
      for (Path entry : entriesOf(data).reversed()) {
        if (!Files.isDirectory(bytes.resolve(entry))) {
          Files.delete(data.resolve(entry));
        }
      }
      linkEachFile(inodes, data);
      for (Path entry : entriesOf(bytes)) {
        if (Files.isRegularFile(bytes.resolve(entry))) {
          overwrite(data.resolve(entry), bytes.resolve(entry));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void overwrite(Path file, Path saved) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      Files.copy(saved, out);
    }
    Files.setLastModifiedTime(file, Files.getLastModifiedTime(saved));
  }

  private void linkEachFile(Path from, Path to) throws IOException {
    for (Path entry : entriesOf(bytes)) {
      if (Files.isDirectory(bytes.resolve(entry))) {
        Files.createDirectories(to.resolve(entry));
      } else {
        Files.createLink(to.resolve(entry), from.resolve(entry));
      }
    }
  }

  /** Relative paths, each folder before what it holds. */
  private static List<Path> entriesOf(Path tree) throws IOException {
    if (!Files.exists(tree)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.walk(tree)) {
      return entries.map(tree::relativize).toList();
    }
  }

  static void delete(Path tree) {
    try {
      if (Files.exists(tree)) {
        PathUtils.deleteDirectory(tree);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    delete(folder);
  }
}
