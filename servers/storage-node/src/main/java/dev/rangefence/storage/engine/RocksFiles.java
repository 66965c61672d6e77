package dev.rangefence.storage.engine;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.rangefence.raft.disk.DamagedException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Filter;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;

/**
 * Holds RocksDB's files to the checksums that it wrote into them, which it does itself only for the
 * parts that it happens to read. Its Java interface can check a table, but neither a blob file nor
 * a manifest, so their framing is followed here (blob_log_format.h and log_format.h).
 */
final class RocksFiles {
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int BLOB_MAGIC = 2_395_959;
  private static final int BLOB_HEADER_BYTES = 30;

  /** Of a record's header and of the footer alike. */
  private static final int BLOB_FRAME_BYTES = 32;

  private static final int MANIFEST_BLOCK_BYTES = 32 << 10;
  private static final int MANIFEST_FRAME_BYTES = 7;
  private static final int CRC_MASK = 0xa282ead8;

  private RocksFiles() {}

  static void verify(String name, Path file) throws IOException {
    if (name.endsWith(".sst")) {
      verifyTable(file);
    } else if (name.endsWith(".blob") || name.startsWith("MANIFEST-")) {
      try (InputStream in = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES)) {
        if (!(name.endsWith(".blob") ? isWholeBlobFile(in, Files.size(file)) : isWholeLog(in))) {
          throw new DamagedException(file, "it does not hold what RocksDB wrote to " + name);
        }
      }
    }
  }

  /** The parts of a filter are checked as the table opens, and only if it is to use them. */
  private static void verifyTable(Path file) throws IOException {
    try (Filter bloom = new BloomFilter();
        Options options =
            new Options().setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(bloom));
        SstFileReader table = new SstFileReader(options)) {
      table.open(file.toString());
      table.verifyChecksum();
    } catch (RocksDBException e) {
      // Such as a lack of file descriptors, which says nothing against the file.
      boolean unread = e.getStatus() != null && e.getStatus().getCode() == Status.Code.IOError;
      throw unread ? new IOException(e) : new DamagedException(file, e.toString());
    }
  }

  private static boolean isWholeBlobFile(InputStream in, long size) throws IOException {
    // Version 1, the default column family, no compression and no expiry.
    ByteBuffer header = ByteBuffer.allocate(BLOB_HEADER_BYTES).order(LITTLE_ENDIAN);
    if (!next(in, BLOB_HEADER_BYTES).equals(header.putInt(0, BLOB_MAGIC).putInt(4, 1))) {
      return false;
    }
    long left = size - BLOB_HEADER_BYTES - BLOB_FRAME_BYTES;
    long records = 0;
    for (; left > BLOB_FRAME_BYTES; records++) {
      // The key's length, the value's, an expiry, the checksum of those, and that of key and value.
      ByteBuffer frame = next(in, BLOB_FRAME_BYTES);
      long length = frame.getLong(0) + frame.getLong(8);
      left -= BLOB_FRAME_BYTES + length;
      if (checksum(frame.slice(0, 24)) != frame.getInt(24)
          || left < 0
          || checksum(next(in, Math.toIntExact(length))) != frame.getInt(28)) {
        return false;
      }
    }
    ByteBuffer footer = next(in, BLOB_FRAME_BYTES);
    return left == 0
        && checksum(footer.slice(0, 28)) == footer.getInt(28)
        && footer.getLong(4) == records;
  }

  /** RocksDB takes a record that runs past the end for one that a crash cut, and drops it. */
  private static boolean isWholeLog(InputStream in) throws IOException {
    for (ByteBuffer block = next(in, MANIFEST_BLOCK_BYTES);
        block.hasRemaining();
        block = next(in, MANIFEST_BLOCK_BYTES)) {
      while (block.remaining() >= MANIFEST_FRAME_BYTES) {
        int expected = block.getInt();
        int typeAndData = 1 + Short.toUnsignedInt(block.getShort());
        if (typeAndData > block.remaining()
            || checksum(block.slice(block.position(), typeAndData)) != expected) {
          return false;
        }
        block.position(block.position() + typeAndData);
      }
    }
    return true;
  }

  private static ByteBuffer next(InputStream in, int bytes) throws IOException {
    byte[] read = new byte[bytes];
    return ByteBuffer.wrap(read, 0, in.readNBytes(read, 0, bytes)).order(LITTLE_ENDIAN);
  }

  private static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return Integer.rotateRight((int) crc.getValue(), 15) + CRC_MASK;
  }
}
