package dev.rangefence.net.internal;

import dev.rangefence.core.codec.MalformedException;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into frames: the body's length (4 bytes), a call number (8), and the body.
 *
 * <p>Whole frames are decoded where the kernel put them. Only a frame that straddles two reads is
 * copied, into a buffer that grows with what has arrived rather than with what its header claims.
 * Beyond a small allowance, which keeps everyday requests working whatever other links hold, that
 * buffer counts against a {@link FrameBudget}.
 */
final class FrameReader {
  static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  private static final int ALLOWANCE_BYTES = 16 << 10;
  private static final int GROWTH_FACTOR = 4;

  /** Takes the frames. */
  interface Sink {
    int maxFrameBytes();

    default FrameBudget budget() {
      return FrameBudget.UNLIMITED;
    }

    /** The body is valid during this call only. */
    void onFrame(long call, ByteBuf body);
  }

  private final Sink sink;
  private @Nullable ByteBuf partial;
  private int chargedBytes;

  FrameReader(Sink sink) {
    this.sink = sink;
  }

  /** Consumes all of {@code in}. */
  void read(ByteBuf in) {
    ByteBuf started = partial;
    if (started != null) {
      while (missing(started) > 0 && in.isReadable()) {
        int arrived = Math.min(missing(started), in.readableBytes());
        if (arrived > started.writableBytes()) {
          started.capacity(reserve(started, started.readableBytes() + arrived));
        }
        started.writeBytes(in, arrived);
      }
      if (missing(started) > 0) {
        return;
      }
      partial = null;
      try {
        deliver(started);
      } finally {
        started.release();
        refund();
      }
    }
    while (missing(in) <= 0) {
      deliver(in);
    }
    if (in.isReadable()) {
      int capacity = reserve(in, in.readableBytes());
      partial = in.alloc().directBuffer(capacity).writeBytes(in);
    }
  }

  /** Chooses a capacity for the unfinished {@code frame}, and charges it to the budget. */
  private int reserve(ByteBuf frame, int arrivedBytes) {
    int whole = frame.readableBytes() + missing(frame);
    int capacity = Math.min(whole, Math.max(ALLOWANCE_BYTES, GROWTH_FACTOR * arrivedBytes));
    if (capacity > ALLOWANCE_BYTES) {
      if (!sink.budget().tryTake(capacity - chargedBytes)) {
        throw new FrameBudget.Exhausted();
      }
      chargedBytes = capacity;
    }
    return capacity;
  }

  private void refund() {
    if (chargedBytes > 0) {
      sink.budget().release(chargedBytes);
      chargedBytes = 0;
    }
  }

  void release() {
    if (partial != null) {
      partial.release();
      partial = null;
    }
    refund();
  }

  /** How many more bytes the first frame of {@code in} is known to need. */
  private int missing(ByteBuf in) {
    if (in.readableBytes() < HEADER_BYTES) {
      return HEADER_BYTES - in.readableBytes();
    }
    int length = in.getInt(in.readerIndex());
    if (length < 0 || length > sink.maxFrameBytes()) {
      throw new MalformedException(
          "a frame of "
              + Integer.toUnsignedString(length)
              + " bytes is past the limit of "
              + sink.maxFrameBytes());
    }
    return HEADER_BYTES + length - in.readableBytes();
  }

  private void deliver(ByteBuf in) {
    int length = in.readInt();
    long call = in.readLong();
    int frameEnd = in.readerIndex() + length;
    int streamEnd = in.writerIndex();
    sink.onFrame(call, in.writerIndex(frameEnd));
    in.setIndex(frameEnd, streamEnd);
  }
}
