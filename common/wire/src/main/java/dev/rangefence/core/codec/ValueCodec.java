package dev.rangefence.core.codec;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.core.link.ClusterVersion;
import io.netty.buffer.ByteBuf;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A value, as its {@link Compression#header} and what is stored under that. For a reader of release
 * 0.3, a compressed value is expanded on its way out.
 */
public final class ValueCodec {
  /** The buffer that this thread is writing for such a reader. */
  private static final ThreadLocal<@Nullable ByteBuf> EXPANDING = new ThreadLocal<>();

  private ValueCodec() {}

  /** Like {@code codec}, for a reader that knows no later formats than those of {@code reader}. */
  public static <T> Codec<T> forReader(ClusterVersion reader, Codec<T> codec) {
    if (reader.isAtLeast(ClusterVersion.V0_4)) {
      return codec;
    }
    return Codec.of(
        (message, out) -> {
          EXPANDING.set(out);
          try {
            codec.write(message, out);
          } finally {
            EXPANDING.set(null);
          }
        },
        codec::read);
  }

  /** Whether what is stored under {@code header} must be expanded for the reader of {@code out}. */
  @SuppressWarnings({"ReferenceEquality", "PMD.CompareObjectsWithEquals"}) // equals reads bytes.
  public static boolean mustExpand(int header, ByteBuf out) {
    return Compression.isMarked(header) && EXPANDING.get() == out;
  }

  public static void write(Payload value, ByteBuf out) {
    write(value, out, (to, header) -> Lengths.write(header, to));
  }

  /** For a format that has its own way to write the header. */
  public static void write(Payload value, ByteBuf out, ObjIntConsumer<ByteBuf> writeHeader) {
    int header = Compression.header(value);
    if (!Compression.isMarked(header) || mustExpand(header, out)) {
      writeHeader.accept(out, value.length());
      Raw.write(value, out);
    } else if (value instanceof Payload.OffHeap offHeap) {
      writeHeader.accept(out, header);
      offHeap.writeStoredTo(out);
    } else {
      writeHeader.accept(out, header);
      out.writeBytes(Compression.stored((Bytes) value));
    }
  }

  /** The limit is on the value as it was written. Nothing is expanded. */
  public static Bytes read(ByteBuf in, int limit) {
    int header = Lengths.read(in, Integer.MAX_VALUE, 0);
    int storedLength = Lengths.check(Compression.storedLength(header), in, limit, 1);
    Lengths.check(Compression.writtenLength(header, in, in.readerIndex()), in, limit, 0);
    byte[] stored = new byte[storedLength];
    in.readBytes(stored);
    return Compression.restore(header, stored);
  }
}
