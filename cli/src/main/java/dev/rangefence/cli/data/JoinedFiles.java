package dev.rangefence.cli.data;

import java.io.IOException;
import java.io.InputStream;

/**
 * Blanks the byte order marks that begin lines of UTF-8, as in files that were joined by cat. No
 * JSON string can hold a raw line break, so no key or value is touched.
 */
final class JoinedFiles extends InputStream {
  private static final byte[] MARK = {'\n', (byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final byte NOT_UTF8 = (byte) 0xFF;

  private final InputStream in;
  private int matched;

  /** JSON in UTF-16 has a zero among its first bytes. */
  private boolean utf8 = true;

  JoinedFiles(InputStream in) {
    this.in = in;
  }

  @Override
  public int read() throws IOException {
    int next = in.read();
    return next < 0 ? next : Byte.toUnsignedInt(pass((byte) next));
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    int count = in.read(bytes, offset, length);
    for (int i = offset; i < offset + count; i++) {
      bytes[i] = pass(bytes[i]);
    }
    return count;
  }

  private byte pass(byte next) {
    utf8 &= next != 0;
    if (utf8 && matched > 0 && next == MARK[matched]) {
      matched = (matched + 1) % MARK.length;
      return ' ';
    }
    boolean blankedInVain = matched > 1;
    matched = next == MARK[0] ? 1 : 0;
    return blankedInVain ? NOT_UTF8 : next;
  }
}
