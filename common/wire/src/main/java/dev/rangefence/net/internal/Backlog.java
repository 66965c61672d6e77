package dev.rangefence.net.internal;

import dev.rangefence.core.internal.FairShare;
import dev.rangefence.core.internal.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the replies that one socket has not taken yet against a limit for the whole process. It
 * goes first in a pipeline. A socket that takes everything at once touches nothing shared.
 *
 * <p>A slow peer looks like a stalled one for seconds, so neither may be closed soon. Instead large
 * replies may take only an eighth of the limit in each half second. Stalled peers then need four
 * seconds to fill it, and by that time the first of them have been closed.
 *
 * <pre>
 * all backlogs together
 * above half the limit    a peer that has read nothing for 3.5 s is closed
 * near the limit          there is no room for large replies, the largest first
 * above the limit         a channel is writable only while it has no backlog at all
 * above 1.5 times that    a channel whose backlog grows is closed
 * </pre>
 */
public final class Backlog extends ChannelOutboundHandlerAdapter {
  /** A reply of this size is never refused. The kernel nearly always takes it whole. */
  public static final int SMALL_BYTES = 64 << 10;

  /** The JVM's limit on direct memory is that on its heap, unless it is set apart. */
  private static final Pool OF_PROCESS = new Pool(MemoryBudget.bytesOfHeap(4));

  /** Above the size of a refusal, or of the empty write below. */
  private static final int TRIFLE_BYTES = 1 << 10;

  private static final int LOOK_MILLIS = 500;
  private static final int STALLED_LOOKS = 7;

  /** Room for three of the largest replies at a time, however small the heap. */
  private static final long MIN_RECENT_BYTES = 64 << 20;

  /** One of the flags by which Netty lets handlers make a channel unwritable. */
  private static final int WRITABILITY_FLAG = 1;

  /** Of the bytes that are held, the recent ones have come since their links' last looks. */
  record Pool(long limitBytes, AtomicLong heldBytes, AtomicLong recentBytes) {
    Pool(long limitBytes) {
      this(limitBytes, new AtomicLong(), new AtomicLong());
    }

    long freeBytes() {
      long recentLimit = Math.max(MIN_RECENT_BYTES, limitBytes / (STALLED_LOOKS + 1));
      return Math.min(limitBytes - heldBytes.get(), recentLimit - recentBytes.get());
    }
  }

  private final Pool pool;
  private long heldBytes;
  private long recentBytes;
  private boolean awaitingDrain;
  private boolean looking;
  private int stalledLooks;
  private long lastProgress;

  public Backlog() {
    this(OF_PROCESS);
  }

  Backlog(Pool pool) {
    this.pool = pool;
  }

  /** Whether a reply of this size may join the backlog now. On the channel's loop. */
  public boolean hasRoomFor(long bytes) {
    return bytes <= SMALL_BYTES || FairShare.allows(heldBytes + bytes, pool.freeBytes() - bytes);
  }

  /** Netty counts a buffer's contents, so one that has to wait must not be mostly empty. */
  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (heldBytes > 0
        && message instanceof ByteBuf roomy
        && roomy.isWritable(roomy.writerIndex())) {
      ByteBuf tight;
      try {
        tight = context.alloc().directBuffer(roomy.readableBytes()).writeBytes(roomy);
      } finally {
        roomy.release();
      }
      context.write(tight, promise);
    } else {
      context.write(message, promise);
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    context.flush();
    measure(context);
  }

  private void measure(ChannelHandlerContext context) {
    ChannelOutboundBuffer unsent = context.channel().unsafe().outboundBuffer();
    long grownBytes = (unsent == null ? 0 : unsent.totalPendingWriteBytes()) - heldBytes;
    if (heldBytes == 0 && grownBytes == 0) {
      return;
    }
    heldBytes += grownBytes;
    long allBytes = pool.heldBytes.addAndGet(grownBytes);
    setRecent(Math.min(heldBytes, recentBytes + Math.max(0, grownBytes)));
    if (unsent == null) {
      return;
    }
    unsent.setUserDefinedWritability(
        WRITABILITY_FLAG, heldBytes == 0 || allBytes <= pool.limitBytes);
    if (heldBytes > 0) {
      watch(context);
    }
    if (grownBytes > TRIFLE_BYTES && allBytes > pool.limitBytes + pool.limitBytes / 2) {
      close(context);
    }
  }

  private void setRecent(long bytes) {
    pool.recentBytes.addAndGet(bytes - recentBytes);
    recentBytes = bytes;
  }

  /** An empty write ends once all before it have left, or the channel has closed. */
  private void watch(ChannelHandlerContext context) {
    if (!awaitingDrain) {
      awaitingDrain = true;
      Runnable drained =
          () -> {
            awaitingDrain = false;
            stalledLooks = 0;
            measure(context);
          };
      context
          .writeAndFlush(Unpooled.EMPTY_BUFFER)
          .addListener(left -> context.executor().execute(drained));
    }
    lookLater(context);
  }

  private void lookLater(ChannelHandlerContext context) {
    if (!looking) {
      looking = true;
      context.executor().schedule(() -> look(context), LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Counts looks and not time, so that a pause of this process is not blamed on its peers. */
  private void look(ChannelHandlerContext context) {
    looking = false;
    setRecent(0);
    ChannelOutboundBuffer unsent = context.channel().unsafe().outboundBuffer();
    if (unsent == null || heldBytes == 0) {
      return;
    }
    boolean shrank = unsent.totalPendingWriteBytes() < heldBytes;
    stalledLooks = shrank || unsent.currentProgress() != lastProgress ? 0 : stalledLooks + 1;
    lastProgress = unsent.currentProgress();
    measure(context);
    if (stalledLooks >= STALLED_LOOKS && pool.heldBytes.get() > pool.limitBytes / 2) {
      close(context);
    }
  }

  /** From here, since TLS would first wait for its farewell to be read. */
  private static void close(ChannelHandlerContext context) {
    context.fireExceptionCaught(new IOException("the other end does not read"));
    context.close();
  }
}
