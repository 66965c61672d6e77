package dev.rangefence.net.internal;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.codec.MalformedException;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into frames: the body's length (4 bytes), a call number (8), and the body.
 *
 * <p>Whole frames are decoded where the kernel put them. Only a frame that straddles two reads is
 * copied, into a buffer that grows with what has arrived rather than with what its header claims.
 * Beyond a small allowance, which keeps everyday requests working whatever other links hold, that
 * buffer counts against a {@link FrameBudget}. A frame that does not fit is dropped as it arrives.
 *
 * <p>A peer with no budget is believed, within reason: its frame gets its whole buffer at once, and
 * the socket may {@linkplain #lendUnfinished read straight into that}.
 */
final class FrameReader {
  static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  private static final int ALLOWANCE_BYTES = 16 << 10;
  private static final int GROWTH_FACTOR = 4;
  private static final int NO_ROOM = -1;
  private static final int MAX_BELIEVED_BYTES = 2 << 20;

  /** A read that fills its buffer exactly is followed by another, which would find nothing. */
  private static final int SPARE_BYTES = 64;

  /** Takes the frames. */
  interface Sink {
    int maxFrameBytes();

    default FrameBudget budget() {
      return FrameBudget.UNLIMITED;
    }

    /** The body is valid during this call only. */
    void onFrame(long call, ByteBuf body);

    /** Asked whenever an unfinished frame of this size needs more of the budget. */
    default boolean wants(int bytes) {
      return true;
    }

    /** Stands for a frame that did not fit the budget. */
    default void onDropped(long call) {
      throw new FrameBudget.Exhausted();
    }
  }

  private final Sink sink;
  private @Nullable ByteBuf partial;
  private int chargedBytes;

  /** What is still to come of a frame that was dropped. */
  private int unwantedBytes;

  FrameReader(Sink sink) {
    this.sink = sink;
  }

  /** Consumes all of {@code in}. */
  void read(ByteBuf in) {
    if (unwantedBytes > 0) {
      int skipped = Math.min(unwantedBytes, in.readableBytes());
      unwantedBytes -= skipped;
      in.skipBytes(skipped);
    }
    ByteBuf started = partial;
    if (isSame(started, in)) {
      if (missing(in) > 0) {
        return;
      }
      release();
    } else if (started != null) {
      while (missing(started) > 0 && in.isReadable()) {
        int arrived = Math.min(missing(started), in.readableBytes());
        if (arrived > started.writableBytes()) {
          int capacity = reserve(started, started.readableBytes() + arrived);
          if (capacity == NO_ROOM) {
            dropUnfinished();
            read(in);
            return;
          }
          started.capacity(capacity);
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
      if (capacity == NO_ROOM) {
        drop(in);
      } else {
        partial = in.alloc().directBuffer(capacity).writeBytes(in);
      }
    }
  }

  /**
   * The buffer of a large unfinished frame, if the rest fits in it. The caller appends the stream's
   * next bytes, passes it to {@link #read} if there were any, and releases it.
   */
  @Nullable ByteBuf lendUnfinished() {
    ByteBuf started = partial;
    return started != null && awaitedBytes() > ALLOWANCE_BYTES && started.isWritable(awaitedBytes())
        ? started.retain()
        : null;
  }

  /** What is still to come of a frame from a peer that is believed. */
  int awaitedBytes() {
    return partial != null && isBelieved() ? missing(partial) : 0;
  }

  /** How many more bytes the next frame is known to need. */
  int missingBytes() {
    return partial == null ? HEADER_BYTES : missing(partial);
  }

  boolean isBetweenFrames() {
    return partial == null && unwantedBytes == 0;
  }

  private boolean isBelieved() {
    return sink.budget().equals(FrameBudget.UNLIMITED);
  }

  @SuppressWarnings({
    "ReferenceEquality",
    "PMD.CompareObjectsWithEquals"
  }) // equals reads the bytes.
  private static boolean isSame(@Nullable ByteBuf one, ByteBuf other) {
    return one == other;
  }

  boolean holdsBudget() {
    return chargedBytes > 0;
  }

  /** Only for a frame that is large enough to count against the budget. */
  void dropUnfinished() {
    try {
      drop(requireNonNull(partial));
    } finally {
      release();
    }
  }

  private void drop(ByteBuf start) {
    long call = start.getLong(start.readerIndex() + Integer.BYTES);
    unwantedBytes = missing(start);
    start.skipBytes(start.readableBytes());
    sink.onDropped(call);
  }

  /** Chooses a capacity for the unfinished {@code frame}, and charges it to the budget. */
  private int reserve(ByteBuf frame, int arrivedBytes) {
    int whole = frame.readableBytes() + missing(frame);
    if (isBelieved() && whole <= MAX_BELIEVED_BYTES) {
      return whole + SPARE_BYTES;
    }
    int capacity = Math.min(whole, Math.max(ALLOWANCE_BYTES, GROWTH_FACTOR * arrivedBytes));
    if (capacity > ALLOWANCE_BYTES) {
      if (!sink.wants(whole) || !sink.budget().tryTake(capacity - chargedBytes)) {
        return NO_ROOM;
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
