package dev.rangefence.client;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.protocol.Reply;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A page as the value of its {@linkplain PageNames name}: whether more follows, and then each key's
 * version, length and bytes.
 */
final class PageValues {
  private static final int ROW_BYTES = Long.BYTES + Short.BYTES;

  private PageValues() {}

  static Bytes of(Reply.Listed page) {
    int bytes = 1 + page.keys().stream().mapToInt(row -> ROW_BYTES + row.key().length()).sum();
    ByteBuffer value = ByteBuffer.allocate(bytes).put((byte) (page.more() ? 1 : 0));
    for (Reply.ListedKey row : page.keys()) {
      value.putLong(row.version().value());
      value.putShort((short) row.key().length()).put(Raw.array(row.key()));
    }
    return Bytes.wrap(value.array());
  }

  static Listing toListing(Bytes page, ListCursor cursor) {
    ByteBuffer value = ByteBuffer.wrap(Raw.array(page));
    boolean more = value.get() != 0;
    List<Listing.Item> items = new ArrayList<>();
    while (value.hasRemaining()) {
      Version version = new Version(value.getLong());
      byte[] key = new byte[value.getShort()];
      value.get(key);
      items.add(new Listing.Item(Key.wrap(key), version));
    }
    return new Listing(cursor, items, more);
  }
}
