package dev.rangefence.core;

/**
 * What a write carries to show its sender's right to a position. The controller never issues one
 * twice, and later grants get higher ones (G1).
 */
public record Token(long value) implements Comparable<Token> {
  /** Below every token that is ever issued. */
  public static final Token NONE = new Token(0);

  public Token {
    if (value < 0 || value > Long.MAX_VALUE >>> Version.SEQUENCE_BITS) {
      throw new IllegalArgumentException("not a token: " + value);
    }
  }

  public Token next() {
    return new Token(value + 1);
  }

  public boolean isAbove(Token other) {
    return value > other.value;
  }

  public Token max(Token other) {
    return isAbove(other) ? this : other;
  }

  @Override
  public int compareTo(Token other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
