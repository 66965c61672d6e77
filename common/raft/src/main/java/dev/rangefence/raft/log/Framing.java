package dev.rangefence.raft.log;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The layout of records in one segment.
 *
 * <pre>
 * batch  = record+, then zeros up to a multiple of 4 KiB
 * record = checksum:4 dataBytes:4 index:8 term:8 flags:1 data</pre>
 *
 * <p>A batch is what one sync makes durable. It starts a block of its own, so a write that is torn
 * cannot harm one that was acknowledged. Checksums include the segment's salt, so what a file held
 * before it was reused never passes, and nor does a value that imitates a record.
 */
record Framing(long salt) {
  static final int BLOCK_BYTES = 4096;
  static final int HEADER_BYTES = 25;

  private static final int FIRST = 1;
  private static final int LAST = 2;
  private static final int CONTROL = 4;

  /** A record as it was found. Its data is a view of the bytes that were searched. */
  record Frame(LogRecord record, boolean opensBatch, boolean closesBatch) {}

  static int sizeOf(LogRecord record) {
    return HEADER_BYTES + record.data().remaining();
  }

  static int sizeOf(List<LogRecord> batch) {
    int bytes = 0;
    for (LogRecord record : batch) {
      bytes += sizeOf(record);
    }
    return roundUp(bytes);
  }

  /** The size that a record with this header claims to have, before anything is checked. */
  static int sizeAt(ByteBuffer header) {
    return header.limit() < HEADER_BYTES
        ? 0
        : Math.clamp((long) HEADER_BYTES + header.getInt(4), 0, Integer.MAX_VALUE);
  }

  static int roundUp(int offset) {
    return Math.ceilDiv(offset, BLOCK_BYTES) * BLOCK_BYTES;
  }

  /** Fills {@code out}, which has exactly the batch's size left. */
  void write(List<LogRecord> batch, ByteBuffer out, ByteBuffer zeros) {
    for (int i = 0; i < batch.size(); i++) {
      LogRecord record = batch.get(i);
      int flags =
          (i == 0 ? FIRST : 0)
              | (i == batch.size() - 1 ? LAST : 0)
              | (record.control() ? CONTROL : 0);
      int start = out.position();
      out.putInt(0)
          .putInt(record.data().remaining())
          .putLong(record.index())
          .putLong(record.term());
      out.put((byte) flags).put(record.data().duplicate());
      out.putInt(start, checksum(out, start, sizeOf(record)));
    }
    out.put(zeros.slice(0, out.remaining()));
  }

  /** Returns the record at {@code offset}, or null if what is there is not an intact one. */
  @Nullable Frame read(ByteBuffer in, int offset) {
    int room = in.limit() - offset - HEADER_BYTES;
    if (room < 0) {
      return null;
    }
    int dataBytes = in.getInt(offset + 4);
    long index = in.getLong(offset + 8);
    int flags = in.get(offset + 24);
    boolean plausible = dataBytes >= 0 && dataBytes <= room && index > 0 && flags >>> 3 == 0;
    if (!plausible || in.getInt(offset) != checksum(in, offset, HEADER_BYTES + dataBytes)) {
      return null;
    }
    ByteBuffer data = in.slice(offset + HEADER_BYTES, dataBytes);
    LogRecord record = new LogRecord(index, in.getLong(offset + 16), (flags & CONTROL) != 0, data);
    return new Frame(record, (flags & FIRST) != 0, (flags & LAST) != 0);
  }

  private int checksum(ByteBuffer bytes, int start, int size) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, salt));
    crc.update(bytes.slice(start + Integer.BYTES, size - Integer.BYTES));
    return (int) crc.getValue();
  }
}
