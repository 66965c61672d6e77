package dev.rangefence.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Raw;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * A page of a listing in the form of a value, in which it travels and is copied (R7). One byte says
 * whether more keys follow. Each key then has its version, and the length and the bytes of what
 * follows the prefix.
 */
public final class PageValue {
  private static final int ROW_BYTES = Long.BYTES + Short.BYTES;
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private interface RowReader<T> {
    T read(long version, byte[] array, int offset, int length);
  }

  private PageValue() {}

  public static Bytes of(Prefix prefix, List<Reply.ListedKey> rows, boolean more) {
    int common = prefix.asKey().length();
    int bytes = 1;
    for (Reply.ListedKey row : rows) {
      bytes += bytesOfRow(prefix, row.key());
    }
    ByteBuffer page = ByteBuffer.allocate(bytes).put((byte) (more ? 1 : 0));
    for (Reply.ListedKey row : rows) {
      int length = row.key().length() - common;
      page.putLong(row.version().value()).putShort((short) length);
      page.put(Raw.array(row.key()), common, length);
    }
    return Bytes.wrap(page.array());
  }

  /** What one key adds to the length of a page. */
  public static int bytesOfRow(Prefix prefix, Key key) {
    return ROW_BYTES + key.length() - prefix.asKey().length();
  }

  /**
   * Stands for the page's version. Two pages have the same with a chance of one in 2^63, and
   * whoever chooses their keys cannot raise that without the reader's {@code secret}.
   */
  public static Version digest(Bytes page, long secret) {
    MessageDigest sha = Fingerprint.sha256();
    sha.update(ByteBuffer.allocate(Long.BYTES).putLong(secret).array());
    return new Version(Math.max(1, ByteBuffer.wrap(sha.digest(Raw.array(page))).getLong() >>> 1));
  }

  public static boolean hasMore(Bytes page) {
    return Raw.array(page)[0] != 0;
  }

  public static List<Reply.ListedKey> rows(Prefix prefix, Bytes page) {
    return read(
        page,
        (version, array, offset, length) ->
            new Reply.ListedKey(wholeKey(prefix, array, offset, length), new Version(version)));
  }

  /** The last key of a page that has one. */
  public static Key lastKey(Prefix prefix, Bytes page) {
    List<Integer> offsets = read(page, (version, array, offset, length) -> offset);
    int last = offsets.get(offsets.size() - 1);
    return wholeKey(prefix, Raw.array(page), last, page.length() - last);
  }

  private static Key wholeKey(Prefix prefix, byte[] array, int offset, int length) {
    byte[] common = Raw.array(prefix.asKey());
    byte[] key = Arrays.copyOf(common, common.length + length);
    System.arraycopy(array, offset, key, common.length, length);
    return Key.wrap(key);
  }

  /** How many keys the page has. */
  public static int size(Bytes page) {
    ByteBuffer rows = page.asBuffer();
    int size = 0;
    for (int at = 1; at < rows.limit(); at += ROW_BYTES + rows.getChar(at + Long.BYTES)) {
      size++;
    }
    return size;
  }

  /** The sum of the lengths of the keys that {@link #rows} would make. */
  public static long keyBytes(Prefix prefix, Bytes page) {
    return page.length() - 1 + (long) size(page) * (prefix.asKey().length() - ROW_BYTES);
  }

  /**
   * What follows the prefix in each key, as text.
   *
   * @throws IllegalStateException if that is not UTF-8, since different keys would get one name
   */
  public static List<String> names(Bytes page) {
    return read(page, (version, array, offset, length) -> name(array, offset, length));
  }

  private static String name(byte[] array, int offset, int length) {
    String name = new String(array, offset, length, UTF_8);
    if (name.indexOf(REPLACEMENT_CHARACTER) >= 0
        && !UTF_8.encode(name).equals(ByteBuffer.wrap(array, offset, length))) {
      throw new IllegalStateException("a listed key is not UTF-8 after its prefix: use keys()");
    }
    return name;
  }

  private static <T> List<T> read(Bytes page, RowReader<T> reader) {
    byte[] array = Raw.array(page);
    ByteBuffer numbers = ByteBuffer.wrap(array);
    List<T> rows = new ArrayList<>();
    int at = 1;
    while (at < array.length) {
      int length = numbers.getChar(at + Long.BYTES);
      rows.add(reader.read(numbers.getLong(at), array, at + ROW_BYTES, length));
      at += ROW_BYTES + length;
    }
    return Collections.unmodifiableList(rows);
  }
}
