package dev.rangefence.core.internal;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.codec.MalformedException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Exception;

/**
 * The compressed form of a value: its length in four bytes, and one LZ4 block.
 *
 * <p>A {@link Bytes} may hold that form, but all its methods, {@link Raw#array} and every codec
 * give the bytes that were written. So code that knows nothing of compression is at worst slow.
 * Only {@link #stored} reveals the form, and whoever keeps or sends it does so beside a {@link
 * #header}: the form's length, with a bit set if it is compressed. That bit puts the length far
 * past every limit, so a release without compression rejects it, and cannot take it for a value.
 */
public final class Compression {
  /** Below this, LZ4 saves little more than an entry's or a message's own overhead. */
  public static final int MIN_BYTES = 256;

  private static final int MARK = 1 << 30;

  /** The largest {@link #header}. */
  public static final int MAX_HEADER = MARK | Limits.MAX_VALUE_BYTES;

  /** A value is worth expanding at each read only if it shrinks by one part in so many. */
  private static final int PARTS_PER_SAVED = 8;

  private static final int SAMPLE_BYTES = 64 << 10;

  private Compression() {}

  /** Loads the library, which would otherwise hold up the first request that needs it. */
  public static void load() {
    expand(compress(Bytes.wrap(new byte[MIN_BYTES])));
  }

  /** The same value, compressed if that is worth it. */
  public static Bytes compress(Bytes value) {
    int length = value.length();
    if (length < MIN_BYTES || length > Limits.MAX_VALUE_BYTES || isCompressed(value)) {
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

  /** The same value, not compressed. For whoever will read it more than once. */
  public static Bytes expand(Bytes value) {
    return isCompressed(value) ? Bytes.wrap(Raw.array(value)) : value;
  }

  /**
   * The bytes that a compressed form stands for.
   *
   * @throws MalformedException if it is damaged
   */
  public static byte[] expand(ByteBuffer form) {
    int start = form.position();
    byte[] plain = new byte[checkedLength(form)];
    int length;
    try {
      length =
          Lz4.EXPANDER.decompress(
              form,
              start + Integer.BYTES,
              form.remaining() - Integer.BYTES,
              ByteBuffer.wrap(plain),
              0,
              plain.length);
    } catch (LZ4Exception e) {
      throw new MalformedException("a compressed value is damaged", e);
    }
    if (length != plain.length) {
      throw new MalformedException("a compressed value has less than it says");
    }
    return plain;
  }

  /** Whether the value can be read. Ask before it commits, if it comes from outside. */
  public static boolean isIntact(Bytes value) {
    try {
      return Raw.array(value).length == value.length();
    } catch (MalformedException damaged) {
      return false;
    }
  }

  public static boolean isCompressed(Bytes value) {
    return stored(value).length != value.length();
  }

  /** The value as it is held. It means nothing without its {@link #header}. */
  public static byte[] stored(Bytes value) {
    return Raw.held(value);
  }

  public static int header(Bytes value) {
    return stored(value).length | (isCompressed(value) ? MARK : 0);
  }

  public static boolean isMarked(int header) {
    return (header & MARK) != 0;
  }

  /** The length of what is {@link #stored} under {@code header}. */
  public static int storedLength(int header) {
    return header & ~MARK;
  }

  /**
   * The value that was {@link #stored} under {@code header}. It takes the array over.
   *
   * @throws MalformedException if it would expand past the limit
   */
  public static Bytes restore(int header, byte[] stored) {
    if (!isMarked(header)) {
      return Bytes.wrap(stored);
    }
    checkedLength(ByteBuffer.wrap(stored));
    return Raw.compressed(stored);
  }

  /** Limits count a value's own length, so its form must be shorter than that. */
  private static int checkedLength(ByteBuffer form) {
    int length = form.remaining() > Integer.BYTES ? form.getInt(form.position()) : 0;
    if (length <= form.remaining() || length > Limits.MAX_VALUE_BYTES) {
      throw new MalformedException(
          "a compressed value of "
              + form.remaining()
              + " bytes says that it expands to "
              + length
              + "; the limit is "
              + Limits.MAX_VALUE_BYTES);
    }
    return length;
  }
}
