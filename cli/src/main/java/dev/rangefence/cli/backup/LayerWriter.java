package dev.rangefence.cli.backup;

import dev.rangefence.cli.backup.Manifest.Checksummed;
import dev.rangefence.cli.backup.Manifest.Layer;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.store.Stored;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;

/**
 * Writes one layer. For each key, the first file has its length in 2 bytes, the key, its version in
 * 8 and its value's {@link Compression#header} in 4, all big-endian. Version 0 says that the key
 * was deleted.
 */
final class LayerWriter implements Closeable {
  /** What the first file has for a key, besides the key. */
  static final int OVERHEAD_BYTES = Short.BYTES + Long.BYTES + Integer.BYTES;

  private static final class Output implements Closeable {
    final DataOutputStream data;
    private final String name;
    private final FileOutputStream file;
    private final MessageDigest digest = BackupFolder.newDigest();

    Output(BackupFolder folder, String name) throws IOException {
      this.name = name;
      file = new FileOutputStream(folder.resolve(name).toFile());
      data =
          new DataOutputStream(
              new BufferedOutputStream(new DigestOutputStream(file, digest), 1 << 18));
    }

    Checksummed finish() throws IOException {
      data.flush();
      file.getFD().sync();
      return new Checksummed(
          name, file.getChannel().size(), HexFormat.of().formatHex(digest.digest()));
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }

  private final Output keys;
  private final Output values;

  LayerWriter(BackupFolder folder, String name) throws IOException {
    keys = new Output(folder, name + ".keys");
    values = new Output(folder, name + ".values");
  }

  /** Call it in the order of the keys. */
  void add(Key key, Stored stored) throws IOException {
    Bytes value = stored.value() == null ? Bytes.EMPTY : stored.value();
    keys.data.writeShort(key.length());
    keys.data.write(Raw.array(key));
    keys.data.writeLong(stored.version().value());
    keys.data.writeInt(Compression.header(value));
    values.data.write(Compression.stored(value));
  }

  Layer finish() throws IOException {
    return new Layer(keys.finish(), values.finish());
  }

  @Override
  public void close() throws IOException {
    try (values) {
      keys.close();
    }
  }
}
