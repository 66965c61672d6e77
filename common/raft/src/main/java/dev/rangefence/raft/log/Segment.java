package dev.rangefence.raft.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.rangefence.raft.disk.DamagedException;
import dev.rangefence.raft.log.Framing.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ObjIntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One file of the log. Its name is its place in the order of files, and its salt. */
final class Segment implements Closeable {
  private static final Pattern NAME = Pattern.compile("(\\d{12})-(\\p{XDigit}{16})");

  /**
   * One block. Linux caches a file in pieces as large as its first writes, and each commit is
   * charged for, and walks, every piece that it touches.
   */
  private static final ByteBuffer ZEROS =
      ByteBuffer.allocateDirect(Framing.BLOCK_BYTES).asReadOnlyBuffer();

  /** Zeros are synced in steps, so that no commit waits behind one large flush. */
  private static final int ZEROS_PER_SYNC = 1 << 20;

  private static final int PRELOAD_BYTES = 256 << 10;

  final Path path;
  final long number;
  private final Framing framing;
  private final FileChannel channel;
  private int end;

  /** Opens the file, or creates it. */
  Segment(Path path) throws IOException {
    Matcher name = NAME.matcher(path.getFileName().toString());
    if (!name.matches()) {
      throw new DamagedException(path, "it is not named like a part of the log");
    }
    this.path = path;
    this.number = Long.parseLong(name.group(1));
    this.framing = new Framing(Long.parseUnsignedLong(name.group(2), 16));
    this.channel = FileChannel.open(path, CREATE, READ, WRITE);
  }

  static boolean isSegment(Path path) {
    return NAME.matcher(path.getFileName().toString()).matches();
  }

  static Path newPath(Path folder, long number) {
    return folder.resolve("%012d-%016x".formatted(number, ThreadLocalRandom.current().nextLong()));
  }

  /** Where the next batch goes. */
  int end() {
    return end;
  }

  /** Whether the file begins with an intact record, whose index is at most {@code index}. */
  boolean startsBy(long index) throws IOException {
    Frame first = framing.read(bytesAt(0, Framing.sizeAt(bytesAt(0, Framing.HEADER_BYTES))), 0);
    return first != null && first.record().index() <= index;
  }

  /** Makes the file about so long or longer, with blocks that are really written. */
  void preallocate(int bytes) throws IOException {
    channel.truncate(2L * bytes);
    for (long size = channel.size(); size < bytes; size += ZEROS.capacity()) {
      writeFully(ZEROS.duplicate(), size);
      if (size % ZEROS_PER_SYNC < ZEROS.capacity()) {
        channel.force(false);
      }
    }
    channel.force(false);
  }

  /** Writes and syncs {@code batch}. */
  void append(List<LogRecord> batch) throws IOException {
    int size = Framing.sizeOf(batch);
    ByteBuf memory = ByteBufAllocator.DEFAULT.directBuffer(size);
    try {
      ByteBuffer bytes = memory.nioBuffer(0, size).slice();
      framing.write(batch, bytes, ZEROS);
      writeFully(bytes.flip(), end);
      sync();
      end += size;
    } finally {
      memory.release();
    }
  }

  void preload(int start, int stop) throws IOException {
    ByteBuffer scratch = ByteBuffer.allocate(PRELOAD_BYTES);
    for (long at = start; at < stop; at += PRELOAD_BYTES) {
      channel.read(scratch.clear(), at);
    }
  }

  LogRecord read(int offset, int size) throws IOException {
    Frame frame = framing.read(bytesAt(offset, size), 0);
    if (frame == null) {
      throw new DamagedException(path, "the record at byte " + offset + " fails its checksum");
    }
    return frame.record();
  }

  /**
   * Gives each record of each whole batch to {@code found}, with its offset. The last batch may be
   * torn, and is then left out: it was never acknowledged.
   *
   * @throws DamagedException if a broken batch is not the last, since it had then been synced
   */
  void scan(ObjIntConsumer<LogRecord> found) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path));
    for (List<LogRecord> batch = batchAt(bytes); !batch.isEmpty(); batch = batchAt(bytes)) {
      for (LogRecord record : batch) {
        found.accept(record, end);
        end += Framing.sizeOf(record);
      }
      end = Framing.roundUp(end);
    }
    for (int at = end + Framing.BLOCK_BYTES; at < bytes.limit(); at += Framing.BLOCK_BYTES) {
      Frame frame = framing.read(bytes, at);
      if (frame != null && frame.opensBatch()) {
        throw new DamagedException(path, "the batch at byte " + end + " fails its checksum");
      }
    }
    // A process that died may have left its last batch in memory only.
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Fewer than {@code size} if the file ends first. */
  private ByteBuffer bytesAt(int offset, int size) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(Math.clamp(channel.size() - offset, 0, size));
    int count = 0;
    while (bytes.hasRemaining() && count >= 0) {
      count = channel.read(bytes, (long) offset + bytes.position());
    }
    return bytes.flip();
  }

  private List<LogRecord> batchAt(ByteBuffer bytes) {
    List<LogRecord> batch = new ArrayList<>();
    int at = end;
    for (Frame frame = framing.read(bytes, at); frame != null; frame = framing.read(bytes, at)) {
      batch.add(frame.record());
      if (frame.closesBatch()) {
        return batch;
      }
      at += Framing.sizeOf(frame.record());
    }
    return List.of();
  }

  /**
   * After a failed sync Linux still serves the data from memory, but never tries to write it again.
   * So the batch is spoilt, or the next scan would take it for durable.
   */
  private void sync() throws IOException {
    try {
      channel.force(false);
    } catch (IOException e) {
      writeFully(ZEROS.slice(0, Framing.HEADER_BYTES), end);
      throw e;
    }
  }

  private void writeFully(ByteBuffer bytes, long offset) throws IOException {
    while (bytes.hasRemaining()) {
      channel.write(bytes, offset + bytes.position());
    }
  }
}
