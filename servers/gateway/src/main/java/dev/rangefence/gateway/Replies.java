package dev.rangefence.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one connection's replies in the order of their commands, many to a system call.
 *
 * <p>A reply's size is not known until it is here. So the window of replies that may be on their
 * way starts small, grows by one with each, and shrinks at once to fit a large one.
 */
final class Replies {
  private static final int BATCH_BYTES = 256 << 10;

  /** A reply this small is never replaced. */
  private static final int SMALL_BYTES = 1024;

  private static final long MAX_REPLY_BYTES = 1 << 30;

  private static final int MIN_WINDOW = 2;
  private static final int FIRST_WINDOW = 8;
  private static final int MAX_WINDOW = 256;
  private static final long WINDOW_BYTES = 16 << 20;
  private static final int SLOT_BYTES = 160;

  /**
   * For batches alone, and with no cache for each thread. It thus hands out the same memory again
   * and again, which is still in the processor's cache when the kernel copies it.
   */
  private static final ByteBufAllocator BATCHES =
      new PooledByteBufAllocator(
          true, 1, Runtime.getRuntime().availableProcessors(), 8192, 9, 0, 0, false);

  /** The place of one reply in the order. */
  final class Slot {
    private @Nullable Resp reply;
    private boolean resp3;
    private long heldBytes;

    /** Takes the reply. If there is no memory for that of a read, an error takes its place. */
    void fill(Resp answer, boolean inResp3, boolean ofWrite) {
      long bytes = answer.maxBytes();
      window = Math.clamp(Math.min(window + 1, WINDOW_BYTES / bytes), MIN_WINDOW, MAX_WINDOW);
      if (answer instanceof Resp.Charged charged) {
        memory.take(bytes - charged.heldBytes());
      } else if (ofWrite || bytes <= SMALL_BYTES || answer instanceof Resp.Problem) {
        memory.take(bytes);
      } else if (bytes > MAX_REPLY_BYTES || !memory.tryTake(bytes)) {
        fill(Failures.unavailable(ReadRoom.NONE_LEFT), inResp3, false);
        return;
      }
      if (answer instanceof Resp.Problem problem) {
        meters.countError(problem);
      }
      reply = answer;
      resp3 = inResp3;
      heldBytes = bytes;
      ready++;
      readyBytes += bytes;
      queueFlush();
    }
  }

  private final Channel channel;
  private final MemoryPool.Account memory;
  private final GatewayMeters meters;
  private final Runnable onRoom;
  private final Streams streams;
  private final Runnable flush = this::flush;
  private final Queue<Slot> slots = new ShrinkingQueue<>();
  private Resp.@Nullable Problem last;
  private int window = FIRST_WINDOW;
  private int ready;
  private long readyBytes;
  private int unsentBatches;
  private long sentBytes;
  private boolean flushQueued;
  private boolean closing;
  private boolean closed;

  Replies(Channel channel, MemoryPool.Account memory, GatewayMeters meters, Runnable onRoom) {
    this.channel = channel;
    this.memory = memory;
    this.meters = meters;
    this.onRoom = onRoom;
    this.streams = new Streams(channel);
  }

  Slot reserve() {
    Slot slot = new Slot();
    slots.add(slot);
    return slot;
  }

  /** Whether the window has room for another reply. */
  boolean hasRoom() {
    return inWindow() < window;
  }

  /** Whether the widest window has, for a command that cannot wait any longer. */
  boolean hasAnyRoom() {
    return inWindow() < MAX_WINDOW;
  }

  /**
   * Replies that are ready behind a late one leave the window while they are small. Or else one
   * stalled read in each window would set the pace of all the others.
   */
  private int inWindow() {
    boolean pass =
        ready > 0
            && slots.element().reply == null
            && readyBytes + (long) ready * SLOT_BYTES < WINDOW_BYTES / 2
            && memory.poolHasPlenty();
    return slots.size() - (pass ? ready : 0);
  }

  /** Sets an error to follow every other reply. */
  void sayLast(Resp.Problem problem) {
    last = problem;
  }

  /** Closes once the replies that have a place are sent. No more may be reserved. */
  void closeAfterLast() {
    if (!closing) {
      closing = true;
      if (last != null) {
        reserve().fill(last, false, false);
      }
      queueFlush();
    }
  }

  private void queueFlush() {
    if (!flushQueued) {
      flushQueued = true;
      channel.eventLoop().execute(flush);
    }
  }

  private void flush() {
    flushQueued = false;
    try {
      while (!slots.isEmpty() && slots.element().reply != null) {
        writeBatch();
      }
      if (closing && slots.isEmpty()) {
        close();
      } else {
        onRoom.run();
      }
    } catch (RuntimeException | OutOfMemoryError thrown) {
      // Netty would only log it, and the client would wait for ever.
      channel.pipeline().fireExceptionCaught(thrown);
    }
  }

  private void close() {
    if (!closed) {
      closed = true;
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> Farewell.begin(channel));
    }
  }

  /** Writes the first replies, which are ready. Values that have their own buffers stay there. */
  private void writeBatch() {
    int count = 0;
    long bytes = 0;
    long looseBytes = 0;
    for (Slot slot : slots) {
      if (slot.reply == null || bytes >= BATCH_BYTES) {
        break;
      }
      count++;
      bytes += slot.heldBytes;
      looseBytes += slot.reply.maxBytes(false);
    }
    ByteBuf loose = BATCHES.ioBuffer((int) looseBytes);
    Consumer<ByteBuf> insert =
        value -> {
          if (loose.isReadable()) {
            channel.write(loose.readRetainedSlice(loose.readableBytes()), channel.voidPromise());
          }
          if (value.isDirect()) {
            channel.write(value, channel.voidPromise());
          } else {
            streams.write(value);
          }
        };
    List<MemoryPool.SharedValue> shared = new ArrayList<>();
    for (; count > 0; count--) {
      Slot slot = slots.remove();
      ready--;
      readyBytes -= slot.heldBytes;
      if (slot.reply instanceof Resp.Charged charged) {
        shared.addAll(charged.shared());
      }
      Objects.requireNonNull(slot.reply).writeTo(loose, insert, slot.resp3);
    }
    long batchBytes = bytes;
    unsentBatches++;
    channel.writeAndFlush(loose).addListener(_ -> onSent(batchBytes, shared));
  }

  private void onSent(long bytes, List<MemoryPool.SharedValue> shared) {
    shared.forEach(MemoryPool.SharedValue::leave);
    unsentBatches--;
    sentBytes += bytes;
    memory.release(bytes);
  }

  /** Whether every command so far has had its reply handed to the socket. */
  boolean allSent() {
    return slots.isEmpty();
  }

  /** Whether the socket has been offered more than it has taken. */
  boolean hasUnsent() {
    return unsentBatches > 0;
  }

  /** A number that changes whenever the socket takes more, be it only a part of one value. */
  long progress() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return sentBytes
        + streams.offeredBytes()
        + (unsent == null ? 0 : unsent.currentProgress() - unsent.totalPendingWriteBytes());
  }
}
