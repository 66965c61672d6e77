package dev.rangefence.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Utf8;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/** An immutable string of bytes. */
public final class Bytes implements Payload {
  public static final Bytes EMPTY = new Bytes(new byte[0]);

  private final byte[] array;

  private Bytes(byte[] array) {
    this.array = array;
  }

  /** Copies {@code array}. */
  public static Bytes copyOf(byte[] array) {
    return new Bytes(array.clone());
  }

  /** Takes {@code array} over without a copy. The caller must never change it again. */
  public static Bytes wrap(byte[] array) {
    return new Bytes(array);
  }

  /**
   * Encodes {@code text} as UTF-8.
   *
   * @throws IllegalArgumentException if it has half of a surrogate pair
   */
  public static Bytes utf8(String text) {
    return new Bytes(Utf8.encode(text));
  }

  @Override
  public int length() {
    return array.length;
  }

  /** Returns a copy that the caller may change. */
  public byte[] toByteArray() {
    return array.clone();
  }

  /** Returns a read-only view. */
  public ByteBuffer asBuffer() {
    return ByteBuffer.wrap(array).asReadOnlyBuffer();
  }

  /** Feeds the bytes to {@code checksum}. */
  public void update(Checksum checksum) {
    checksum.update(array, 0, array.length);
  }

  /** Decodes the bytes as UTF-8. */
  public String toUtf8() {
    return new String(array, UTF_8);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes that && Arrays.equals(array, that.array);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(array);
  }

  /** Gives only the length, which keeps values out of logs. */
  @Override
  public String toString() {
    return "Bytes[" + array.length + "]";
  }
}
