package dev.rangefence.gateway;

import dev.rangefence.client.copies.Board;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The file that holds a {@link Board}. Everybody may read it, and nobody write it. It is not
 * mapped, here or by readers, since a mapped file that is cut short kills the process.
 */
final class BoardFile implements Board.Sheet {
  private static final Logger LOG = System.getLogger(BoardFile.class.getName());
  private static final String PREFIX = "rangefence-board-";

  /** A reader uses a board for a second after a command whose reply named it (U2). */
  private static final Duration LONGEST_USE = Duration.ofMillis(1100);

  /** Only on these is a reader of the same file on this host, and sees each write at once. */
  private static final List<String> LOCAL_FILE_SYSTEMS =
      List.of("tmpfs", "devtmpfs", "ramfs", "ext4", "xfs", "btrfs", "zfs", "overlay");

  private final Path path;
  private final RandomAccessFile file;
  private volatile @Nullable String name;

  private BoardFile(Path path) throws IOException {
    this.path = path;
    file = new RandomAccessFile(path.toFile(), "rw");
    file.getChannel().lock(); // Tells later gateways that the file is in use.
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("r--r--r--"));
    Map<String, Object> inode = Files.readAttributes(path, "unix:dev,ino");
    name =
        Long.toUnsignedString((Long) inode.getOrDefault("dev", 0L))
            + ":"
            + Long.toUnsignedString((Long) inode.getOrDefault("ino", 0L))
            + ":"
            + path.toAbsolutePath();
  }

  static BoardFile createIn(Path folder) throws IOException {
    return createIn(folder, Files.getFileStore(folder).type());
  }

  /** First deletes the files of gateways that were killed. */
  static BoardFile createIn(Path folder, String fileSystem) throws IOException {
    if (!LOCAL_FILE_SYSTEMS.contains(fileSystem)) {
      throw new IOException(
          "%s is on %s, where a client might miss a recall; use a folder on one of %s"
              .formatted(folder, fileSystem, String.join(", ", LOCAL_FILE_SYSTEMS)));
    }
    try (DirectoryStream<Path> earlier = Files.newDirectoryStream(folder, PREFIX + "*")) {
      earlier.forEach(BoardFile::deleteIfAbandoned);
    }
    return new BoardFile(Files.createTempFile(folder, PREFIX, ""));
  }

  /** An empty one may be about to be locked. */
  private static void deleteIfAbandoned(Path other) {
    if (Files.isRegularFile(other, LinkOption.NOFOLLOW_LINKS)) {
      try (FileChannel channel = FileChannel.open(other)) {
        if (channel.size() > 0 && channel.tryLock(0, Long.MAX_VALUE, true) != null) {
          Files.delete(other);
        }
      } catch (IOException | OverlappingFileLockException notOurs) {
        LOG.log(Level.DEBUG, () -> "leaving " + other + ": " + notOurs);
      }
    }
  }

  /** The device, inode and path, by which a reader knows that it has this very file. */
  @Nullable String name() {
    return name;
  }

  @Override
  public synchronized void write(int offset, byte[] bytes) {
    if (name == null) {
      return;
    }
    try {
      file.seek(offset);
      file.write(bytes);
      VarHandle.fullFence(); // Before the acknowledgement of a recall.
    } catch (IOException e) {
      name = null;
      outwaitReaders();
      LOG.log(Level.WARNING, "Python and Node clients keep no more copies: " + path + ": " + e);
    }
  }

  private static void outwaitReaders() {
    long endNanos = System.nanoTime() + LONGEST_USE.toNanos();
    for (long left = LONGEST_USE.toNanos(); left > 0; left = endNanos - System.nanoTime()) {
      LockSupport.parkNanos(left);
    }
  }

  /** Only after a last notice that ends every sublease, since readers may keep the file open. */
  synchronized void close() {
    name = null;
    try (file) {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOG.log(Level.WARNING, "cannot delete " + path + ": " + e);
    }
  }
}
