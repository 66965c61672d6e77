package dev.rangefence.protocol;

import dev.rangefence.core.time.Clock;
import io.netty.buffer.ByteBuf;

/** A moment, by both clocks of one cache server (C10). */
public record ServerTime(long nanos, long wallMillis) {
  private static final int FIELD = 1;
  private static final int BYTES = 2 * Long.BYTES;

  public static ServerTime now(Clock server) {
    return new ServerTime(server.nanos(), server.wallMillis());
  }

  public ServerTime plusNanos(long more) {
    return new ServerTime(nanos + more, wallMillis + more / 1_000_000);
  }

  /** By either clock, since the monotonic one may stand still while the machine is suspended. */
  public boolean hasPassed(Clock server) {
    return server.nanos() - nanos >= 0 || server.wallMillis() >= wallMillis;
  }

  /** Writes it as a numbered field (see {@link OpenEndedCodec}). */
  void writeField(ByteBuf out) {
    out.writeByte(FIELD).writeByte(BYTES).writeLong(nanos).writeLong(wallMillis);
  }

  static ServerTime readField(ByteBuf in) {
    OpenEndedCodec.require(OpenEndedCodec.enterField(FIELD, BYTES, in));
    return new ServerTime(in.readLong(), in.readLong());
  }
}
