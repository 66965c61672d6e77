package dev.rangefence.core.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Turns users' text into bytes, such that different texts never give the same bytes. */
public final class Utf8 {
  private Utf8() {}

  /**
   * {@link String#getBytes} alone would turn half of a surrogate pair into a question mark.
   *
   * @throws IllegalArgumentException if {@code text} has such a half
   */
  public static byte[] encode(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (Character.isSurrogate(text.charAt(at))
          && Character.isBmpCodePoint(text.codePointAt(at++))) {
        throw new IllegalArgumentException(
            "the text has half of a surrogate pair, at index " + (at - 1));
      }
    }
    return text.getBytes(UTF_8);
  }
}
