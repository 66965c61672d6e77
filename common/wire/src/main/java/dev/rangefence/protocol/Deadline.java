package dev.rangefence.protocol;

import dev.rangefence.core.time.Clock;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * When a request expires, by the two clocks of the server that it is sent to (C10). The client
 * works it out from that server's last {@link Reply.Time}. A remaining time would not do: it would
 * start afresh when a message that was held on the way arrives.
 */
public record Deadline(long nanos, long wallMillis) {
  private static final int FIELD = 1;
  private static final int BYTES = 2 * Long.BYTES;

  /** By the monotonic clock alone, which is enough to save work. Negative once it has passed. */
  public long nanosLeft(Clock server) {
    return nanos - server.nanos();
  }

  /** By either clock, since the monotonic one may stand still while the machine is suspended. */
  public boolean hasPassed(Clock server) {
    return nanosLeft(server) <= 0 || server.wallMillis() >= wallMillis;
  }

  /** Writes it as a request's first optional field (see {@link OpenEndedCodec}). */
  static void writeOptional(@Nullable Deadline deadline, ByteBuf out) {
    if (deadline != null) {
      out.writeByte(FIELD).writeByte(BYTES).writeLong(deadline.nanos);
      out.writeLong(deadline.wallMillis);
    }
  }

  static @Nullable Deadline readOptional(ByteBuf in) {
    return OpenEndedCodec.enterField(FIELD, BYTES, in)
        ? new Deadline(in.readLong(), in.readLong())
        : null;
  }
}
