package dev.rangefence.storage.tablet;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.store.Cursor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a group's state in its engine. Keys start with a letter for their kind. Most go on
 * with a position and a key, so that a tablet is one stretch of each kind.
 *
 * <p>A record's version is kept apart from its value, so that a write, which must check the version
 * (G5), never has to read a large value.
 */
final class Rows {
  /** A record's {@link Head}. */
  static final byte HEAD = 'h';

  /** A record's value, unless it is a tombstone. */
  static final byte VALUE = 'v';

  /** A second copy of each tombstone's head, so that they can be found without a full scan. */
  static final byte TOMBSTONE = 't';

  /** A tablet and its guards, by its first position. */
  static final byte TABLET = 'b';

  /** A tablet's size, which every write changes, apart from its guards, which may be many. */
  static final byte SIZE = 'c';

  /** The generation at which a tablet came. Tablets from before this row was kept have none. */
  static final byte ARRIVAL = 'd';

  static final byte[] HEADER = {'a', 0};
  static final byte[] FORWARDS = {'a', 1};

  private static final int PREFIX_BYTES = 1 + Long.BYTES;

  /**
   * A record's version, and its value's {@link Compression#header}, which is -1 for a tombstone.
   */
  record Head(Version version, int header) {
    private static final Codec<Head> FORM = Codec.of(Head.class);

    static @Nullable Head decodeOrNull(byte @Nullable [] row) {
      return row == null ? null : decode(row);
    }

    static Head decode(byte[] row) {
      return FORM.decode(row);
    }

    byte[] encode() {
      return FORM.encode(this);
    }

    boolean isTombstone() {
      return header < 0;
    }

    /** The value, from its row. */
    Bytes valueOf(byte @Nullable [] row) {
      if (row == null || row.length != Compression.storedLength(header)) {
        throw new UncheckedIOException(new IOException("a record has lost its value"));
      }
      return Compression.restore(header, row);
    }

    /** What the record adds to its tablet's size. */
    long bytes(Key key) {
      return (long) key.length() + (isTombstone() ? 0 : Compression.storedLength(header));
    }
  }

  private Rows() {}

  static byte[] row(byte kind, Key key) {
    return prefix(kind, key.position(), key.length()).put(Raw.array(key)).array();
  }

  static Key keyOf(byte[] row) {
    return Key.wrap(Arrays.copyOfRange(row, PREFIX_BYTES, row.length));
  }

  static boolean isOf(byte[] row, Key key) {
    return Arrays.equals(row, PREFIX_BYTES, row.length, Raw.array(key), 0, key.length());
  }

  /** The lowest row that {@code cursor} has yet to pass. */
  static byte[] start(byte kind, Cursor cursor) {
    if (cursor.after() == null) {
      return start(kind, cursor.interval());
    }
    byte[] passed = row(kind, cursor.after());
    return Arrays.copyOf(passed, passed.length + 1);
  }

  /** The lowest row at the position of {@code prefix} that may have it, above {@code after}. */
  static byte[] start(byte kind, Key prefix, @Nullable Key after) {
    byte[] first = row(kind, prefix);
    if (after == null) {
      return first;
    }
    byte[] next = prefix(kind, prefix.position(), after.length() + 1).put(Raw.array(after)).array();
    return Arrays.compareUnsigned(next, first) > 0 ? next : first;
  }

  /** The lowest row above all those at the position of {@code prefix} that have it. */
  static byte[] end(byte kind, Key prefix) {
    byte[] row = row(kind, prefix);
    int last = row.length - 1;
    while (row[last] == (byte) 0xff) {
      last--; // The kind is a letter, so this stops there at the latest.
    }
    row[last]++;
    return Arrays.copyOf(row, last + 1);
  }

  static byte[] start(byte kind, Interval interval) {
    return prefix(kind, interval.first(), 0).array();
  }

  /** The lowest row above all those of {@code interval}. */
  static byte[] end(byte kind, Interval interval) {
    return interval.last() == Long.MAX_VALUE
        ? new byte[] {(byte) (kind + 1)}
        : prefix(kind, interval.last() + 1, 0).array();
  }

  /** Flips the sign bit, so that the unsigned order of rows is the signed order of positions. */
  private static ByteBuffer prefix(byte kind, long position, int spareBytes) {
    return ByteBuffer.allocate(PREFIX_BYTES + spareBytes)
        .put(kind)
        .putLong(position ^ Long.MIN_VALUE);
  }
}
