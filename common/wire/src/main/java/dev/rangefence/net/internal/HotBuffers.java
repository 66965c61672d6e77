package dev.rangefence.net.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The few buffers that one loop's links use in turn. They stay in the processor's cache, where
 * Netty's pool hands out memory that has gone cold.
 */
final class HotBuffers implements Buffers {
  private static final Scratch PLAIN = new Scratch();
  private static final Scratch SEALED = new Scratch();
  private static final int FIRST_BATCH_BYTES = 512;
  private static final int MAX_IDLE = 128;
  private static final int MAX_IDLE_BYTES = 3 << 20;

  private final Deque<ByteBuf> idle = new ArrayDeque<>(MAX_IDLE);
  private final Visit visit;
  private int roomBytes = MAX_IDLE_BYTES;

  /** For all visitors, since nothing would free a buffer of each one's own. */
  private @Nullable ByteBuf visitors;

  HotBuffers(Visit visit) {
    this.visit = visit;
  }

  @Override
  public synchronized ByteBuf takeBatch() {
    ByteBuf batch = idle.pollLast();
    if (batch == null) {
      return PooledByteBufAllocator.DEFAULT.directBuffer(FIRST_BATCH_BYTES);
    }
    roomBytes += batch.capacity();
    return batch;
  }

  @Override
  public synchronized void giveBack(ByteBuf batch) {
    if (idle.size() < MAX_IDLE && batch.capacity() <= roomBytes) {
      roomBytes -= batch.capacity();
      idle.addLast(batch.clear());
    } else {
      batch.release();
    }
  }

  @Override
  public ByteBuf plain() {
    return PLAIN.emptied();
  }

  @Override
  public ByteBuf sealed() {
    return visit.isCallers() ? forVisitor() : SEALED.emptied();
  }

  private synchronized ByteBuf forVisitor() {
    if (visitors == null) {
      visitors = PooledByteBufAllocator.DEFAULT.directBuffer(FIRST_BATCH_BYTES);
    }
    return visitors.clear();
  }

  /** Keeps no batch from now on. */
  synchronized void release() {
    idle.forEach(ByteBuf::release);
    idle.clear();
    roomBytes = 0;
    if (visitors != null) {
      visitors.release();
      visitors = null;
    }
  }

  /** A buffer for each thread. It starts small, and doubles whenever it was filled. */
  private static final class Scratch extends FastThreadLocal<ByteBuf> {
    private static final int FIRST_BYTES = 8 << 10;

    ByteBuf emptied() {
      ByteBuf buffer = get();
      boolean grows = !buffer.isWritable() && buffer.capacity() < PIECE_BYTES;
      return grows ? buffer.clear().capacity(2 * buffer.capacity()) : buffer.clear();
    }

    @Override
    protected ByteBuf initialValue() {
      return PooledByteBufAllocator.DEFAULT.directBuffer(FIRST_BYTES);
    }

    @Override
    protected void onRemoval(ByteBuf buffer) {
      buffer.release();
    }
  }
}
