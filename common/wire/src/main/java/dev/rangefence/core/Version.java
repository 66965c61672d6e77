package dev.rangefence.core;

import dev.rangefence.core.internal.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * Names one write: its owner's token in the high bits, and a sequence number in the low 24 (G5). A
 * key's versions only rise, across owners and deletes.
 *
 * <p>The version of a key that has no value equals {@link #ABSENT}. One that comes from a read also
 * knows when that was, so a condition on it fails once the key has been written, even if it has
 * been deleted again (C12). Only {@link #encode} shows this part.
 */
public final class Version implements Comparable<Version> {
  static final int SEQUENCE_BITS = 24;

  public static final int MAX_SEQUENCE = (1 << SEQUENCE_BITS) - 1;

  /**
   * Equals the version of any key that has no value. As a condition it is met by every such key.
   */
  public static final Version ABSENT = new Version(0);

  private final long encoded;

  /** The version that has this {@link #value}. */
  public Version(long value) {
    this(value, false);
  }

  private Version(long encoded, boolean mayBeAbsence) {
    if (encoded < 0 && !mayBeAbsence) {
      throw new IllegalArgumentException("not a version: " + encoded);
    }
    this.encoded = encoded;
  }

  /** Undoes {@link #encode}. */
  public static Version decode(long encoded) {
    return new Version(encoded, true);
  }

  /**
   * The number to send to another process that will make a write depend on this version. It is the
   * {@link #value}, but negative if a read found no value.
   */
  public long encode() {
    return encoded;
  }

  /** 0 if the key has no value. */
  public long value() {
    return Math.max(0, encoded);
  }

  public static Version of(Token token, int sequence) {
    Invariant.check(sequence >= 0 && sequence <= MAX_SEQUENCE, "a sequence fits its bits");
    return new Version((token.value() << SEQUENCE_BITS) | sequence);
  }

  public Token token() {
    return new Token(value() >>> SEQUENCE_BITS);
  }

  public int sequence() {
    return (int) (value() & MAX_SEQUENCE);
  }

  public boolean isAbsent() {
    return encoded <= 0;
  }

  public boolean isAbove(Version other) {
    return value() > other.value();
  }

  @Override
  public int compareTo(Version other) {
    return Long.compare(value(), other.value());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Version version && value() == version.value();
  }

  @Override
  public int hashCode() {
    return Long.hashCode(value());
  }

  @Override
  public String toString() {
    return Long.toString(value());
  }
}
