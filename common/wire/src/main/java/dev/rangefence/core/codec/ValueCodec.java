package dev.rangefence.core.codec;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.internal.Payload;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * A key's value, as its {@link Compression#header} and what is stored under that. A compressed
 * value is expanded on its way out, unless the writer has said that its reader can take it.
 */
public final class ValueCodec {
  static final Codec<Object> ERASED =
      Codec.of((value, out) -> write((Payload) value, out), ValueCodec::read);

  /** The buffer that a codec of {@link #keepingCompressed} is writing on this thread. */
  private static final ThreadLocal<@Nullable ByteBuf> KEEPING = new ThreadLocal<>();

  private ValueCodec() {}

  /** Like {@code codec}, for a reader that knows compressed values. */
  public static <T> Codec<T> keepingCompressed(Codec<T> codec) {
    return Codec.of(
        (message, out) -> {
          KEEPING.set(out);
          try {
            codec.write(message, out);
          } finally {
            KEEPING.set(null);
          }
        },
        codec::read);
  }

  /** Whether the reader of {@code out} knows compressed values. */
  @SuppressWarnings({"ReferenceEquality", "PMD.CompareObjectsWithEquals"}) // equals reads bytes.
  public static boolean keepsCompressed(ByteBuf out) {
    return KEEPING.get() == out;
  }

  public static boolean staysCompressed(Bytes value, ByteBuf out) {
    return Compression.isCompressed(value) && keepsCompressed(out);
  }

  public static void write(Payload value, ByteBuf out) {
    if (value instanceof Bytes bytes && staysCompressed(bytes, out)) {
      Lengths.write(Compression.header(bytes), out);
      out.writeBytes(Compression.stored(bytes));
    } else {
      Lengths.writePayload(value, out);
    }
  }

  public static Bytes read(ByteBuf in) {
    int header = Lengths.read(in, Compression.MAX_HEADER, 0);
    byte[] stored =
        new byte[Lengths.check(Compression.storedLength(header), in, Limits.MAX_VALUE_BYTES, 1)];
    in.readBytes(stored);
    return Compression.restore(header, stored);
  }
}
