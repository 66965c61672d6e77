package dev.rangefence.node;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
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
        keepReaders(file, draft);
      }
      Files.move(draft, file, ATOMIC_MOVE);
      entries.force(true);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** A node may read the file as its owner, or through a group that it was given. */
  private static void keepReaders(Path file, Path draft) throws IOException {
    PosixFileAttributes former = Files.readAttributes(file, PosixFileAttributes.class);
    PosixFileAttributeView next =
        Files.getFileAttributeView(draft, PosixFileAttributeView.class, NOFOLLOW_LINKS);
    if (!former.group().equals(next.readAttributes().group())
        && former.permissions().contains(PosixFilePermission.GROUP_READ)) {
      next.setGroup(former.group());
      next.setPermissions(PosixFilePermissions.fromString("rw-r-----"));
    }
    next.setOwner(former.owner());
  }
}
