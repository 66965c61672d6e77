package dev.rangefence.net.internal;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.link.Receiver;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The messages of one read from a socket, decoded and {@linkplain Receiver.Preparing prepared}
 * before the reader takes the loop's lock. For the link's reading job.
 *
 * <p>This is only a shortcut. A message stands in for exactly the bytes that it was made of, and
 * whatever fails here is done again inside the loop.
 */
final class PreparedFrames<M> {
  private record Prepared<M>(ByteBuf bytes, int start, int end, M message) {}

  private final Queue<Prepared<M>> frames = new ArrayDeque<>(0);

  /** Takes the whole frames at the start of {@code in}, whose indexes it leaves as they were. */
  @SuppressWarnings("PMD.EmptyCatchBlock")
  void prepare(ByteBuf in, Codec<M> codec, Receiver.Preparing<M> receiver) {
    int streamStart = in.readerIndex();
    int streamEnd = in.writerIndex();
    try {
      while (in.readableBytes() >= FrameReader.HEADER_BYTES) {
        int length = in.readInt();
        if (in.readLong() == Control.CALL || length < 0 || length > in.readableBytes()) {
          break;
        }
        int start = in.readerIndex();
        M message = codec.decode(in.writerIndex(start + length));
        receiver.prepare(message);
        frames.add(new Prepared<>(in, start, start + length, message));
        in.writerIndex(streamEnd);
      }
    } catch (MalformedException | OutOfMemoryError again) {
      // The loop meets it in its turn, after the frames before it.
    } finally {
      in.setIndex(streamStart, streamEnd);
    }
  }

  /** The message that was made of the readable bytes of {@code body}, if there is one. */
  @SuppressWarnings({
    "ReferenceEquality",
    "PMD.CompareObjectsWithEquals"
  }) // equals reads the bytes.
  @Nullable M take(ByteBuf body) {
    Prepared<M> next = frames.poll();
    return next != null
            && next.bytes == body
            && next.start == body.readerIndex()
            && next.end == body.writerIndex()
        ? next.message
        : null;
  }

  /** Before the buffer holds other bytes. */
  void clear() {
    frames.clear();
  }
}
