package dev.rangefence.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.core.internal.KeyHashes;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Utf8;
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
  private final byte[] array;
  private final long position;
  private final int hash;

  private Key(byte[] array) {
    if (array.length > Limits.MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "the key has " + array.length + " bytes; the limit is " + Limits.MAX_KEY_BYTES);
    }
    long whole = KeyHashes.whole(array, 0, array.length);
    this.array = array;
    this.position = KeyHashes.position(array, 0, array.length, whole);
    this.hash = KeyHashes.hash(whole);
  }

  /** For {@code Raw.alias}. */
  @SuppressWarnings("UnusedMethod")
  private Key(byte[] array, Key like) {
    this.array = array;
    this.position = like.position;
    this.hash = like.hash;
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

  boolean hasTag() {
    return KeyHashes.hasTag(array);
  }

  boolean startsWith(Key start) {
    int length = start.array.length;
    return length <= array.length && Arrays.equals(array, 0, length, start.array, 0, length);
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
