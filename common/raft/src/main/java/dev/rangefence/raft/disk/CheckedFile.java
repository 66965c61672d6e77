package dev.rangefence.raft.disk;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.raft.Folders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** A file that holds one value, and is replaced whole: a checksum, a format version, the value. */
public final class CheckedFile<T> {
  /** The format of the log, the vote and the snapshots' manifests. */
  private static final int FIRST_FORMAT = 2;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Path path;
  private final int format;
  private final Codec<T> codec;
  private final Map<Integer, Function<ByteBuffer, T>> olderFormats;

  public CheckedFile(Path path, Codec<T> codec) {
    this(path, FIRST_FORMAT, codec, Map.of());
  }

  public CheckedFile(
      Path path, int format, Codec<T> codec, Map<Integer, Function<ByteBuffer, T>> olderFormats) {
    this.path = path;
    this.format = format;
    this.codec = codec;
    this.olderFormats = olderFormats;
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
    Function<ByteBuffer, T> reader = version == format ? codec::decode : olderFormats.get(version);
    if (reader == null) {
      throw new IOException(
          "%s has disk format %d, but this release reads only format %d"
              .formatted(path, version, format));
    }
    return Optional.of(reader.apply(content));
  }

  /** Replaces the value, atomically and durably. */
  public void write(T value) throws IOException {
    byte[] body = codec.encode(value);
    ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + body.length);
    content.putInt(0).putInt(format).put(body);
    Path draft = path.resolveSibling(path.getFileName() + ".new");
    Files.write(draft, content.putInt(0, checksum(content.array())).array());
    Folders.sync(draft);
    Folders.rename(draft, path);
  }

  private static int checksum(byte[] content) {
    CRC32C crc = new CRC32C();
    crc.update(content, Integer.BYTES, content.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
