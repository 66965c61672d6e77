package dev.rangefence.raft.log;

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Writes whole blocks of a file, each write one system call that returns once they are durable.
 *
 * <p>It goes round the page cache where the file system allows. Linux caches a file in pieces of
 * many blocks, and a commit through the cache pays for each piece that it touches.
 */
final class DurableWriter implements Closeable {
  private final FileChannel channel;

  /** The file must exist. */
  DurableWriter(Path path) throws IOException {
    channel = open(path);
  }

  /** Has {@code fill} put all of {@code bytes}. Both numbers are multiples of a block. */
  void write(long offset, int bytes, Consumer<ByteBuffer> fill) throws IOException {
    int room = bytes + Framing.BLOCK_BYTES;
    ByteBuf memory = ByteBufAllocator.DEFAULT.directBuffer(room);
    try {
      ByteBuffer blocks = memory.nioBuffer(0, room).alignedSlice(Framing.BLOCK_BYTES).limit(bytes);
      fill.accept(blocks);
      blocks.flip();
      while (blocks.hasRemaining()) {
        channel.write(blocks, offset + blocks.position());
      }
    } finally {
      memory.release();
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /**
   * Some file systems refuse direct writes, and ZFS wants larger ones than a batch is. The option
   * is looked up by name, since the JDK does not promise to keep it.
   */
  private static FileChannel open(Path path) throws IOException {
    try {
      if (Framing.BLOCK_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
        Class<?> extended = Class.forName("com.sun.nio.file.ExtendedOpenOption");
        return FileChannel.open(
            path, WRITE, DSYNC, (OpenOption) extended.getField("DIRECT").get(null));
      }
    } catch (IOException | UnsupportedOperationException | ReflectiveOperationException refused) {
      // Any other fault recurs below.
    }
    return FileChannel.open(path, WRITE, DSYNC);
  }
}
