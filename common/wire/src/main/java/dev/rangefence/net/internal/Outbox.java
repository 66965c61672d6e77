package dev.rangefence.net.internal;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.link.Splices;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * The frames that a link has sent since its last flush, back to back, so that they cost one system
 * call. It has a monitor of its own, so that the loop's lock is never held in wait for such a call.
 */
final class Outbox {
  private final Buffers buffers;
  private volatile @Nullable ByteBuf batch;

  Outbox(Buffers buffers) {
    this.buffers = buffers;
  }

  /** Adds a frame to the batch, and returns the batch's size. */
  <M> int append(long call, Codec<M> codec, M message, int maxFrameBytes) {
    return append(call, codec, message, maxFrameBytes, null);
  }

  /** The same for a frame that may have gaps, so that the batch must leave with the splices. */
  synchronized <M> int append(
      long call, Codec<M> codec, M message, int maxFrameBytes, @Nullable Splices splices) {
    ByteBuf open = batch;
    if (open == null) {
      open = buffers.takeBatch();
      batch = open;
    }
    FrameWriter.append(open, call, codec, message, maxFrameBytes, splices);
    return open.readableBytes();
  }

  /** Puts a frame ahead of the batch, which must have no gaps. */
  synchronized <M> void prepend(long call, Codec<M> codec, M message, int maxFrameBytes) {
    ByteBuf later = take();
    try {
      append(call, codec, message, maxFrameBytes);
      if (later != null) {
        requireNonNull(batch).writeBytes(later);
      }
    } finally {
      if (later != null) {
        buffers.giveBack(later);
      }
    }
  }

  boolean isEmpty() {
    return batch == null;
  }

  /** The caller gives the batch back to the buffers. */
  synchronized @Nullable ByteBuf take() {
    ByteBuf full = batch;
    batch = null;
    return full;
  }

  void discard() {
    ByteBuf unwanted = take();
    if (unwanted != null) {
      buffers.giveBack(unwanted);
    }
  }
}
