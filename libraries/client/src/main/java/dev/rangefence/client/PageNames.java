package dev.rangefence.client;

import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.internal.KeyHashes;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.protocol.PageRequest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a page of a listing a name that stands where a key does, so that one {@link ReadSet} and
 * one {@link CopyTable} serve both. The page's digest stands for a version, and its {@link
 * PageValues} for a value.
 *
 * <p>A name has its prefix's position. A first page also has its prefix's hash, by which its lease
 * is recalled (R7). A later page is never leased, and has the hash of the key that it follows, or a
 * long listing would crowd one place in the table. No name has the hash of its own bytes, so none
 * equals a key.
 */
final class PageNames {
  /** No text begins with it, so telling a key from a name seldom takes a hash. */
  private static final byte MARK = (byte) 0xff;

  // Then come the key that the page follows, which begins with the prefix, or else the prefix.
  private static final int SALT = 1;
  private static final int IS_LATER = 2;
  private static final int LIMIT = 3;
  private static final int PREFIX_LENGTH = 5;
  private static final int HEAD_BYTES = 7;

  private PageNames() {}

  static List<Key> of(List<ListCursor> cursors) {
    Key[] names = new Key[cursors.size()];
    Arrays.setAll(names, index -> of(cursors.get(index).request()));
    return Arrays.asList(names);
  }

  static Key of(PageRequest page) {
    Key prefix = page.prefix().asKey();
    Key after = page.after();
    Key start = after == null ? prefix : after;
    byte[] name =
        ByteBuffer.allocate(HEAD_BYTES + start.length())
            .put(0, MARK)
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

  /** Null for a real key. */
  static @Nullable PageRequest pageOf(Key key) {
    byte[] name = Raw.array(key);
    if (name.length < HEAD_BYTES || name[0] != MARK || hashOf(name) == key.hashCode()) {
      return null;
    }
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
