package dev.rangefence.net.internal;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes of every connection, in the clear even under TLS: {@code RFNC}, the wire version,
 * a length, and these fields. They let a mismatch end in a clear error, and tell the fault proxy
 * who is calling. Nothing in them is trusted where TLS is on.
 */
public record Preamble(String name, Role role, Encryption encryption) {
  /** What follows the preamble. */
  public enum Encryption {
    NONE,
    TLS,
    /** The caller's key is of a kind that only the JDK's TLS takes. */
    TLS_WITH_RARE_KEY
  }

  private static final int MAGIC = 0x52464e43;
  private static final int WIRE_VERSION = 2;
  private static final int HEADER_BYTES = 6;
  private static final Codec<Preamble> FIELDS = Codec.of(Preamble.class);

  public Preamble {
    Identity.client(name); // Refuses a name that no process may have.
  }

  /**
   * Reads a preamble, or returns null and reads nothing if it has not all arrived.
   *
   * @throws MalformedException if the bytes are something else
   */
  public static @Nullable Preamble read(ByteBuf in) {
    if (in.readableBytes() < HEADER_BYTES) {
      return null;
    }
    int start = in.readerIndex();
    if (in.getInt(start) != MAGIC) {
      throw new MalformedException("this port speaks the Rangefence protocol only");
    }
    int version = in.getUnsignedByte(start + 4);
    if (version != WIRE_VERSION) {
      throw new MalformedException(
          "wire version " + version + " is not supported; this node speaks " + WIRE_VERSION);
    }
    int length = in.getUnsignedByte(start + 5);
    if (in.readableBytes() < HEADER_BYTES + length) {
      return null;
    }
    return FIELDS.decode(in.skipBytes(HEADER_BYTES).readSlice(length));
  }

  public ByteBuf writeTo(ByteBuf out) {
    byte[] fields = FIELDS.encode(this);
    return out.writeInt(MAGIC).writeByte(WIRE_VERSION).writeByte(fields.length).writeBytes(fields);
  }
}
