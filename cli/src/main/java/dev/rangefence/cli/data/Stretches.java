package dev.rangefence.cli.data;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cuts JSON Lines into stretches that threads can parse side by side. It cuts before a brace that
 * begins a line, which is only a guess at where an entry begins. A wrong guess leaves the stretch
 * before it unfinished, so if all stretches parse, all guesses were right.
 */
final class Stretches {
  /** Text with no place to cut for so many stretches is not held in memory. */
  private static final int MOST_JOINED = 8;

  private final InputStream in;
  private final int stretchBytes;
  private byte[] rest = {};

  /** The start of an array. */
  record Stretch(byte[] text, int length) {}

  Stretches(InputStream in, int stretchBytes) {
    this.in = in;
    this.stretchBytes = stretchBytes;
  }

  /**
   * Null after the last.
   *
   * @throws IllegalArgumentException if it finds no place to cut
   */
  @Nullable Stretch next() throws IOException {
    for (int joined = 0; joined < MOST_JOINED; joined++) {
      int known = rest.length;
      byte[] text = Arrays.copyOf(rest, known + stretchBytes);
      int length = known + in.readNBytes(text, known, stretchBytes);
      int cut = length < text.length ? length : lastStart(text, known);
      rest = cut == 0 && length > 0 ? text : Arrays.copyOfRange(text, cut, length);
      if (cut > 0 || length == 0) {
        return length == 0 ? null : new Stretch(text, cut);
      }
    }
    throw new IllegalArgumentException("no line begins with a brace");
  }

  /** Zero if there is none from {@code from} on. */
  private static int lastStart(byte[] text, int from) {
    for (int at = text.length - 1; at >= Math.max(1, from); at--) {
      if (text[at] == '{' && text[at - 1] == '\n') {
        return at;
      }
    }
    return 0;
  }
}
