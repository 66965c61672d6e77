package dev.rangefence.net.internal;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.internal.Borrower;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Sends a batch with one {@code writev}, its large values straight from the cache's memory. What the
 * socket does not take at once is copied, so nothing is borrowed for longer than one call. It goes
 * past the pipeline, and so needs a plain socket with no backlog. Each loop has one.
 */
final class GatheringWrite extends Borrower {
  /** Each makes two vectors, of which Linux takes 1,024. */
  private static final int MAX_LOANS = 500;

  private static final int VECTOR_BYTES = 2 * Long.BYTES;

  /** Those on which a vector is two little-endian words of 64 bits. */
  private static final boolean SUPPORTED = System.getProperty("os.arch", "").matches("amd64|aarch64");

  private static final FastThreadLocal<GatheringWrite> OF_LOOP =
      new FastThreadLocal<>() {
        @Override
        protected GatheringWrite initialValue() {
          GatheringWrite made = new GatheringWrite();
          made.enlist();
          return made;
        }

        @Override
        protected void onRemoval(GatheringWrite ended) {
          ended.vectors.release();
        }
      };

  private final ByteBuf vectors = PooledByteBufAllocator.DEFAULT.directBuffer((2 * MAX_LOANS + 1) * VECTOR_BYTES);

  // For each loan: where in the batch it belongs, and its memory.
  private final int[] offsets = new int[MAX_LOANS];
  private final long[] addresses = new long[MAX_LOANS];
  private final int[] lengths = new int[MAX_LOANS];

  private @Nullable Channel channel;
  private @Nullable ByteBuf batch;
  private @Nullable Copier copier;
  private int loans;
  private int borrowedBytes;

  private GatheringWrite() {}

  static GatheringWrite ofLoop() {
    return OF_LOOP.get();
  }

  /** Takes loans for {@code batch}, until {@link #end}. */
  void begin(Channel channel, ByteBuf batch) {
    this.channel = channel;
    this.batch = batch;
  }

  void end() {
    channel = null;
    batch = null;
    loans = 0;
    borrowedBytes = 0;
  }

  int borrowedBytes() {
    return borrowedBytes;
  }

  @Override
  @SuppressWarnings({"ReferenceEquality", "PMD.CompareObjectsWithEquals"}) // equals reads the bytes.
  protected boolean borrow(long address, int length, ByteBuf out, Copier copier) {
    if (out != batch || loans == MAX_LOANS || (loans == 0 && !maySkipPipeline(out))) {
      return false;
    }
    this.copier = copier;
    offsets[loans] = out.writerIndex();
    addresses[loans] = address;
    lengths[loans++] = length;
    borrowedBytes += length;
    return true;
  }

  private boolean maySkipPipeline(ByteBuf out) {
    if (!SUPPORTED || !(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
      return false;
    }
    ChannelOutboundBuffer unsent = socket.unsafe().outboundBuffer();
    return out.hasMemoryAddress()
        && unsent != null
        && unsent.totalPendingWriteBytes() == 0
        && socket.pipeline().get(SslHandler.class) == null;
  }

  /** Writes the batch and its loans, and returns a copy of whatever the socket did not take. */
  @Nullable ByteBuf write() {
    ByteBuf own = requireNonNull(batch);
    EpollSocketChannel socket = (EpollSocketChannel) requireNonNull(channel);
    vectors.clear();
    int from = 0;
    for (int i = 0; i < loans; i++) {
      vectors.writeLongLE(own.memoryAddress() + from).writeLongLE(offsets[i] - from);
      vectors.writeLongLE(addresses[i]).writeLongLE(lengths[i]);
      from = offsets[i];
    }
    vectors.writeLongLE(own.memoryAddress() + from).writeLongLE(own.writerIndex() - from);
    int sentBytes;
    try {
      sentBytes = (int) socket.fd().writevAddresses(vectors.memoryAddress(), 2 * loans + 1);
    } catch (IOException broken) {
      sentBytes = 0; // The pipeline's own write meets the same error, and closes the link.
    }
    int leftBytes = own.writerIndex() + borrowedBytes - sentBytes;
    return leftBytes == 0 ? null : copyAllBut(sentBytes, socket.alloc().directBuffer(leftBytes));
  }

  private ByteBuf copyAllBut(int sentBytes, ByteBuf rest) {
    long toSkip = sentBytes;
    while (vectors.isReadable()) {
      long address = vectors.readLongLE();
      long length = vectors.readLongLE();
      long skipped = Math.min(toSkip, length);
      toSkip -= skipped;
      requireNonNull(copier).copy(address + skipped, (int) (length - skipped), rest);
    }
    return rest;
  }
}
