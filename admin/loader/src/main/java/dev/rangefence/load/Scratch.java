package dev.rangefence.load;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/** A temporary file in which threads write and read side by side. It ends with its process. */
public final class Scratch implements Closeable {
  private static final int WRITING_BYTES = 256 << 10;
  private static final int READING_BYTES = 32 << 10;

  private final Path folder;
  private final FileChannel file;
  private final AtomicLong end = new AtomicLong();

  /** Its file could not be written, as on a full disk. */
  public static final class Unwritable extends IOException {
    private Unwritable(Path folder, IOException cause) {
      super("cannot write a temporary file in " + folder + ": " + cause.getMessage(), cause);
    }
  }

  public Scratch(Path folder) throws IOException {
    this.folder = folder;
    try {
      Path name = Files.createTempFile(folder, "rangefence-import-", "");
      file = FileChannel.open(name, READ, WRITE, DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw new Unwritable(folder, e);
    }
  }

  public Path folder() {
    return folder;
  }

  /** Returns where the caller may write so many bytes. */
  long reserve(long bytes) {
    return end.getAndAdd(bytes);
  }

  DataOutputStream writerAt(long start) {
    return new DataOutputStream(new BufferedOutputStream(new Writer(start), WRITING_BYTES));
  }

  DataInputStream readerOf(long start, long bytes) {
    return new DataInputStream(
        new BufferedInputStream(new Reader(start), Math.clamp(bytes, 1, READING_BYTES)));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private final class Writer extends OutputStream {
    private long position;

    Writer(long start) {
      position = start;
    }

    @Override
    public void write(int one) throws IOException {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      try {
        for (ByteBuffer rest = ByteBuffer.wrap(bytes, offset, length); rest.hasRemaining(); ) {
          position += file.write(rest, position);
        }
      } catch (IOException e) {
        throw new Unwritable(folder, e);
      }
    }
  }

  private final class Reader extends InputStream {
    private long position;

    Reader(long start) {
      position = start;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      int count = file.read(ByteBuffer.wrap(bytes, offset, length), position);
      position += Math.max(0, count);
      return count;
    }
  }
}
