package dev.rangefence.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.internal.Utf8;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/** An immutable string of bytes. */
public final class Bytes implements Payload {
  public static final Bytes EMPTY = new Bytes(new byte[0]);

  /** The bytes, or their compressed form, which is shorter. Read it through {@link #plain}. */
  private final byte[] array;

  private final int length;

  /** A compressed value is expanded by the first thread that reads it. */
  private volatile byte @Nullable [] expanded;

  private Bytes(byte[] array) {
    this(array, array.length);
  }

  private Bytes(byte[] array, int length) {
    this.array = array;
    this.length = length;
  }

  private byte[] plain() {
    byte[] plain = array.length == length ? array : expanded;
    if (plain == null) {
      plain = Compression.expand(this).array;
      expanded = plain;
    }
    return plain;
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
    return length;
  }

  /** Returns a copy that the caller may change. */
  public byte[] toByteArray() {
    return array.length == length || expanded != null
        ? plain().clone()
        : Compression.expand(this).array;
  }

  /** Returns a read-only view. */
  public ByteBuffer asBuffer() {
    return ByteBuffer.wrap(plain()).asReadOnlyBuffer();
  }

  /** Feeds the bytes to {@code checksum}. */
  public void update(Checksum checksum) {
    checksum.update(plain(), 0, length);
  }

  /** Decodes the bytes as UTF-8. */
  public String toUtf8() {
    return new String(plain(), UTF_8);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes that
        && length == that.length
        && Arrays.equals(plain(), that.plain());
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(plain());
  }

  /** Gives only the length, which keeps values out of logs. */
  @Override
  public String toString() {
    return "Bytes[" + array.length + "]";
  }
}
