package dev.rangefence.core;

import dev.rangefence.core.internal.Invariant;
import java.beans.Transient;
import org.jspecify.annotations.Nullable;

/**
 * Names one write: its owner's token in the high bits, and a sequence number in the low 24 (G5). A
 * key's versions only rise, across owners and deletes.
 *
 * <p>The version of a key that has no value equals {@link #ABSENT}. One that comes from a read also
 * knows when that was, so a condition on it fails once the key has been written, even if it has
 * been deleted again (C12). Comparisons and {@link #toString} leave this part out.
 *
 * @param value 0 if the key has no value
 * @param absence negative if a read found no value, and otherwise 0
 */
public record Version(long value, long absence) implements Comparable<Version> {
  static final int SEQUENCE_BITS = 24;

  public static final int MAX_SEQUENCE = (1 << SEQUENCE_BITS) - 1;

  /**
   * Equals the version of any key that has no value. It comes from no read, and is no condition.
   */
  public static final Version ABSENT = new Version(0);

  /** Takes both parts, as a library that reads records does. */
  public Version {
    if (value < 0) {
      throw new IllegalArgumentException("not a version: " + value);
    }
    if (absence > 0 || (absence < 0 && value > 0)) {
      throw new IllegalArgumentException("not an absence of version " + value + ": " + absence);
    }
  }

  /** The version that has this {@link #value}. */
  public Version(long value) {
    this(value, 0);
  }

  /** Undoes {@link #encode}. */
  public static Version decode(long encoded) {
    return new Version(Math.max(0, encoded), Math.min(0, encoded));
  }

  /**
   * The number to send to another process that will make a write depend on this version. It is the
   * {@link #value}, but negative if a read found no value.
   */
  public long encode() {
    return value + absence;
  }

  public static Version of(Token token, int sequence) {
    Invariant.check(sequence >= 0 && sequence <= MAX_SEQUENCE, "a sequence fits its bits");
    return new Version((token.value() << SEQUENCE_BITS) | sequence);
  }

  public Token token() {
    return new Token(value >>> SEQUENCE_BITS);
  }

  public int sequence() {
    return (int) (value & MAX_SEQUENCE);
  }

  /** Marked so that JSON libraries take it for no property, which they could not read back. */
  @Transient
  public boolean isAbsent() {
    return value == 0;
  }

  /** Whether it stands for one state of a key, as a condition must: all do but {@link #ABSENT}. */
  @Transient
  public boolean isExact() {
    return encode() != 0;
  }

  public boolean isAbove(Version other) {
    return value > other.value;
  }

  @Override
  public int compareTo(Version other) {
    return Long.compare(value, other.value);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Version version && value == version.value;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(value);
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
