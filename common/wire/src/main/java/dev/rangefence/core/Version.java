package dev.rangefence.core;

import dev.rangefence.core.internal.Invariant;

/**
 * Names one write: its owner's token in the high bits, and a sequence number in the low 24 (G5). A
 * key's versions only rise, across owners and deletes.
 */
public record Version(long value) implements Comparable<Version> {
  static final int SEQUENCE_BITS = 24;

  public static final int MAX_SEQUENCE = (1 << SEQUENCE_BITS) - 1;

  /** The version of a key that has no value. */
  public static final Version ABSENT = new Version(0);

  public Version {
    if (value < 0) {
      throw new IllegalArgumentException("not a version: " + value);
    }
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

  public boolean isAbsent() {
    return value == 0;
  }

  public boolean isAbove(Version other) {
    return value > other.value;
  }

  @Override
  public int compareTo(Version other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
