package dev.rangefence.raft.disk;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.raft.Folders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;

/** A file that holds one value, and is replaced whole: a checksum, a format version, the value. */
public final class CheckedFile<T> {
  /** The version of everything that a replica keeps on disk, apart from its machine's files. */
  public static final int FORMAT_VERSION = 2;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Path path;
  private final Codec<T> codec;

  public CheckedFile(Path path, Codec<T> codec) {
    this.path = path;
    this.codec = codec;
  }

  /**
   * Returns nothing if there is no such file.
   *
   * @throws DamagedException if it fails its checksum
   */
  public Optional<T> read() throws IOException {
    if (!Files.exists(path)) {
      return Optional.empty();
    }
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
    if (content.remaining() < HEADER_BYTES || content.getInt() != checksum(content.array())) {
      throw new DamagedException(path, "its checksum is wrong");
    }
    int version = content.getInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "%s has disk format %d, but this release reads only format %d"
              .formatted(path, version, FORMAT_VERSION));
    }
    return Optional.of(codec.decode(content));
  }

  /** Replaces the value, atomically and durably. */
  public void write(T value) throws IOException {
    Path draft = newDraft();
    fill(draft, value);
    publish(draft);
  }

  /** The first of the three steps of {@link #write}: makes a new, empty file. */
  public Path newDraft() throws IOException {
    Path draft = path.resolveSibling(path.getFileName() + ".new");
    Files.deleteIfExists(draft);
    return Files.createFile(draft);
  }

  public void fill(Path draft, T value) throws IOException {
    byte[] body = codec.encode(value);
    ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + body.length);
    content.putInt(0).putInt(FORMAT_VERSION).put(body);
    Files.write(draft, content.putInt(0, checksum(content.array())).array());
  }

  public void publish(Path draft) throws IOException {
    Folders.sync(draft);
    Folders.rename(draft, path);
  }

  private static int checksum(byte[] content) {
    CRC32C crc = new CRC32C();
    crc.update(content, Integer.BYTES, content.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
