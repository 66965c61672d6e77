package dev.rangefence.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Utf8;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A key of up to 4 KiB, and its position.
 *
 * <p>The position is the XXH3 hash of the key, or of its tag: the text between the first opening
 * brace and the next closing one, if there is any. Keys with one tag have one owner. Positions are
 * stored on disk, so this function can never change.
 */
public final class Key implements Payload, Comparable<Key> {
  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;

  private final byte[] array;
  private final long position;
  private final int hash;

  private Key(byte[] array) {
    if (array.length > Limits.MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "the key has " + array.length + " bytes; the limit is " + Limits.MAX_KEY_BYTES);
    }
    long whole = HASHER.hashBytesToLong(array);
    int tagStart = indexOf(array, '{', 0) + 1;
    int tagLength = tagLength(array, tagStart);
    this.array = array;
    this.position = tagLength > 0 ? HASHER.hashBytesToLong(array, tagStart, tagLength) : whole;
    this.hash = Long.hashCode(whole);
  }

  /**
   * Encodes {@code text} as UTF-8.
   *
   * @throws IllegalArgumentException if it is too long, or has half of a surrogate pair
   */
  public static Key of(String text) {
    return new Key(Utf8.encode(text));
  }

  /** Copies {@code array}. */
  public static Key copyOf(byte[] array) {
    return new Key(array.clone());
  }

  /** Takes {@code array} over without a copy. The caller must never change it again. */
  public static Key wrap(byte[] array) {
    return new Key(array);
  }

  /** Returns 0 unless a closing brace ends the text that begins at {@code start}. */
  private static int tagLength(byte[] array, int start) {
    int end = indexOf(array, '}', start);
    return end < array.length ? end - start : 0;
  }

  boolean hasTag() {
    return tagLength(array, indexOf(array, '{', 0) + 1) > 0;
  }

  boolean startsWith(Key start) {
    int length = start.array.length;
    return length <= array.length && Arrays.equals(array, 0, length, start.array, 0, length);
  }

  private static int indexOf(byte[] array, char wanted, int from) {
    int at = from;
    // Eight bytes at a time, up to the word that has it.
    for (; at + Long.BYTES <= array.length; at += Long.BYTES) {
      long differences = (long) WORDS.get(array, at) ^ (wanted * LOW_BITS);
      if (((differences - LOW_BITS) & ~differences & (LOW_BITS << 7)) != 0) {
        break;
      }
    }
    while (at < array.length && array[at] != wanted) {
      at++;
    }
    return at;
  }

  public long position() {
    return position;
  }

  @Override
  public int length() {
    return array.length;
  }

  /** Returns the key's bytes, without a copy. */
  public Bytes bytes() {
    return Bytes.wrap(array);
  }

  /** Decodes the key as UTF-8. */
  public String toUtf8() {
    return new String(array, UTF_8);
  }

  /** Orders by position, then by unsigned bytes: the order of a scan. */
  @Override
  public int compareTo(Key other) {
    int byPosition = Long.compare(position, other.position);
    return byPosition != 0 ? byPosition : Arrays.compareUnsigned(array, other.array);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Key that && hash == that.hash && Arrays.equals(array, that.array));
  }

  /** The same in every process. Recalls of read leases name keys by it, so it cannot change. */
  @Override
  public int hashCode() {
    return hash;
  }

  /** Gives the key with all but printable ASCII escaped, so that it is safe in a log line. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder(array.length);
    for (byte b : array) {
      if (b >= ' ' && b <= '~' && b != '\\') {
        text.append((char) b);
      } else {
        text.append(String.format("\\x%02x", b));
      }
    }
    return text.toString();
  }
}
