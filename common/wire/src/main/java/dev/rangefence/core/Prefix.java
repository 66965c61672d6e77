package dev.rangefence.core;

/**
 * The first bytes of some keys. It holds a whole {@code {tag}}, so all its keys have one owner.
 *
 * @param asKey the same bytes, which are also the lowest key that matches
 */
public record Prefix(Key asKey) {
  /**
   * @throws IllegalArgumentException unless it holds a whole tag
   */
  public Prefix {
    if (!asKey.hasTag()) {
      throw new IllegalArgumentException(
          "a prefix must hold a whole {tag}, as in {shop}/table/, and this one has none: " + asKey);
    }
  }

  /** Encodes {@code text} as UTF-8. */
  public static Prefix of(String text) {
    return new Prefix(Key.of(text));
  }

  /** Copies {@code array}. */
  public static Prefix copyOf(byte[] array) {
    return new Prefix(Key.copyOf(array));
  }

  /** The position of every key that matches. */
  public long position() {
    return asKey.position();
  }

  /** Whether {@code key} begins with these bytes. */
  public boolean matches(Key key) {
    return key.startsWith(asKey);
  }

  @Override
  public String toString() {
    return asKey.toString();
  }
}
