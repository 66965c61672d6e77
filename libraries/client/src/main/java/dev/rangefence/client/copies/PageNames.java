package dev.rangefence.client.copies;

import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.internal.KeyHashes;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.protocol.PageRequest;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Gives a page of a listing a name that stands where a key does, so that pages are routed, copied,
 * leased and proven by the code for keys (R7). Its digest stands for a version, with one
 * difference: a page {@linkplain #mayReturn may return}.
 *
 * <p>A name has its prefix's position. A first page also has its prefix's hash, by which its lease
 * is recalled. A later page is never leased, and has the hash of the key that it follows, or a long
 * listing would crowd one place in the table. No name has the hash of its own bytes, so none equals
 * a key.
 */
public final class PageNames {
  /** No text begins with it, so telling a key from a name seldom takes a hash. */
  private static final byte FLAG = (byte) 0xff;

  // After these comes the key that the page follows, or else the prefix.
  private static final int SALT = 1;
  private static final int IS_LATER = 2;
  private static final int LIMIT = 3;
  private static final int PREFIX_LENGTH = 5;
  private static final int HEAD_BYTES = 7;

  private PageNames() {}

  public static Key of(PageRequest page) {
    Key prefix = page.prefix().asKey();
    Key after = page.after();
    Key start = after == null ? prefix : after;
    byte[] name =
        ByteBuffer.allocate(HEAD_BYTES + start.length())
            .put(0, FLAG)
            .put(IS_LATER, (byte) (after == null ? 0 : 1))
            .putShort(LIMIT, (short) page.limit())
            .putShort(PREFIX_LENGTH, (short) prefix.length())
            .put(HEAD_BYTES, Raw.array(start))
            .array();
    while (hashOf(name) == start.hashCode()) {
      name[SALT]++;
    }
    return Raw.alias(name, start);
  }

  public static boolean isPage(Key key) {
    byte[] name = Raw.array(key);
    return name.length > HEAD_BYTES && name[0] == FLAG && hashOf(name) != key.hashCode();
  }

  /**
   * Whether this state can end and come back, so that two sights of it say nothing of the time in
   * between (S2). A value's version cannot. An absence or a page can, as a key comes and goes.
   */
  public static boolean mayReturn(Key key, long version) {
    return version <= 0 || isPage(key);
  }

  /** Undoes {@link #of}. */
  public static PageRequest pageOf(Key key) {
    byte[] name = Raw.array(key);
    ByteBuffer head = ByteBuffer.wrap(name);
    byte[] prefix = Arrays.copyOfRange(name, HEAD_BYTES, HEAD_BYTES + head.getShort(PREFIX_LENGTH));
    Key after =
        name[IS_LATER] == 0 ? null : Key.wrap(Arrays.copyOfRange(name, HEAD_BYTES, name.length));
    return new PageRequest(new Prefix(Key.wrap(prefix)), after, head.getShort(LIMIT));
  }

  private static int hashOf(byte[] name) {
    return KeyHashes.hash(KeyHashes.whole(name, 0, name.length));
  }
}
