package dev.rangefence.core.internal;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.codec.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Exception;

/**
 * The compressed form of a value: its length in four bytes, and one LZ4 block.
 *
 * <p>A {@link Bytes} may hold that form, but its length, its other methods and {@link Raw#array}
 * give the bytes that were written. So code that knows nothing of compression is at worst slow.
 * Only {@link #stored} reveals the form, and whoever keeps or sends it does so beside a {@link
 * #header}: the form's length, with a bit set if it is compressed. That bit puts the length far
 * past every limit, so no value of an earlier release has it, and an earlier release rejects it.
 */
public final class Compression {
  /** A value up to this size shrinks by about half at best, and costs less than its message. */
  public static final int MAX_PLAIN_BYTES = 1024;

  private static final int FLAG = 1 << 30;

  /** A value is worth expanding at each read only if it shrinks by one part in so many. */
  private static final int PARTS_PER_SAVED = 4;

  private static final int SAMPLE_BYTES = 64 << 10;

  private Compression() {}

  /** Loads the library, which would otherwise hold up the first request that needs it. */
  public static void load() {
    expand(compress(Bytes.wrap(new byte[MAX_PLAIN_BYTES + 1])));
  }

  /** The same value, compressed if that is worth it. */
  public static Bytes compress(Bytes value) {
    int length = value.length();
    if (length <= MAX_PLAIN_BYTES || length > Limits.MAX_VALUE_BYTES || isCompressed(value)) {
      return value;
    }
    byte[] plain = Raw.array(value);
    // A large value is first tried in its middle, to spare a buffer of its size.
    if (length > 2 * SAMPLE_BYTES && shrink(plain, length / 2, SAMPLE_BYTES).length == 0) {
      return value;
    }
    byte[] form = shrink(plain, 0, length);
    return form.length == 0 ? value : Raw.compressed(form);
  }

  /** Returns an empty array unless enough is saved. */
  private static byte[] shrink(byte[] plain, int from, int length) {
    byte[] form = new byte[Integer.BYTES + Lz4.COMPRESSOR.maxCompressedLength(length)];
    ByteBuffer.wrap(form).putInt(length);
    int end = Integer.BYTES + Lz4.COMPRESSOR.compress(plain, from, length, form, Integer.BYTES);
    return Arrays.copyOf(form, end <= length - length / PARTS_PER_SAVED ? end : 0);
  }

  /**
   * The same value, not compressed. The argument does not keep the result.
   *
   * @throws MalformedException if it is damaged
   */
  public static Bytes expand(Bytes value) {
    if (!isCompressed(value)) {
      return value;
    }
    byte[] form = stored(value);
    byte[] plain = new byte[value.length()];
    int length;
    try {
      length = Lz4.EXPANDER.decompress(form, Integer.BYTES, form.length - Integer.BYTES, plain, 0);
    } catch (LZ4Exception e) {
      throw new MalformedException("a compressed value is damaged", e);
    }
    if (length != plain.length) {
      throw new MalformedException("a compressed value is damaged: it has less than it says");
    }
    return Bytes.wrap(plain);
  }

  public static boolean isCompressed(Payload value) {
    return isFlagged(header(value));
  }

  /** The value as it is held. It means nothing without its {@link #header}. */
  public static byte[] stored(Bytes value) {
    return Raw.held(value);
  }

  public static int header(Payload value) {
    if (value instanceof Bytes bytes) {
      int held = stored(bytes).length;
      return held == bytes.length() ? held : held | FLAG;
    }
    return value instanceof Payload.OffHeap offHeap ? offHeap.header() : value.length();
  }

  public static boolean isFlagged(int header) {
    return header >= FLAG;
  }

  /** The length of what is {@link #stored} under {@code header}. */
  public static int storedLength(int header) {
    return header & ~FLAG;
  }

  /**
   * The value that was {@link #stored} under {@code header}. It takes the array over.
   *
   * @throws MalformedException if it would expand past the limit
   */
  public static Bytes restore(int header, byte[] stored) {
    if (!isFlagged(header)) {
      return Bytes.wrap(stored);
    }
    writtenLength(header, Unpooled.wrappedBuffer(stored), 0);
    return Raw.compressed(stored);
  }

  /**
   * The length of the value that is stored from {@code offset} on.
   *
   * @throws MalformedException if it would expand past the limit
   */
  public static int writtenLength(int header, ByteBuf stored, int offset) {
    if (!isFlagged(header)) {
      return header;
    }
    int formLength = storedLength(header);
    int length = formLength > Integer.BYTES ? stored.getInt(offset) : 0;
    // Limits count a value's own length, so its form must be shorter than that.
    if (length <= formLength || length > Limits.MAX_VALUE_BYTES) {
      throw new MalformedException(
          "a compressed value of %d bytes says that it expands to %d; the limit is %d"
              .formatted(formLength, length, Limits.MAX_VALUE_BYTES));
    }
    return length;
  }
}
