package dev.rangefence.storage.tablet;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.storage.engine.Engine;
import dev.rangefence.storage.tablet.Rows.Head;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stored;
import dev.rangefence.store.replicated.StorageMessage.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A group's records as they were at one moment. It may be handed to another thread. */
public final class Records implements AutoCloseable {
  /** Some records, each as the write that would make it, and where to go on. */
  public record Batch(List<Write> records, @Nullable Cursor next) {}

  /** Where to split a tablet: the lower half ends at {@code last}. */
  public record Cut(long last, long lowerBytes, long upperBytes) {}

  private final Engine.View view;
  private long valueBytesRead;

  Records(Engine.View view) {
    this.view = view;
  }

  public Stored read(Key key) {
    Head head = head(key);
    return head == null || head.isTombstone()
        ? Stored.ABSENT
        : new Stored(head.version(), value(key, head));
  }

  public Version version(Key key) {
    Head head = head(key);
    return head == null || head.isTombstone() ? Version.ABSENT : head.version();
  }

  /** The records or tombstones of the next few {@code keys}, each of which must have one. */
  public List<Write> records(Iterator<Key> keys) {
    Filling batch = new Filling();
    while (keys.hasNext() && !batch.isFull()) {
      Key key = keys.next();
      Head head = requireNonNull(head(key));
      batch.add(new Write(key, head.version(), value(key, head)));
    }
    return batch.records;
  }

  /** The next records and tombstones. */
  public Batch records(Cursor cursor) {
    return batch(Rows.HEAD, cursor, true);
  }

  /** The same, with every value left empty. */
  public Batch keys(Cursor cursor) {
    return batch(Rows.HEAD, cursor, false);
  }

  public Batch tombstones(Cursor cursor) {
    return batch(Rows.TOMBSTONE, cursor, false);
  }

  /**
   * Finds where about half the bytes lie on each side. Keys of one position cannot be parted, so
   * cuts go around such a crowd until it has a tablet to itself.
   */
  public Cut cut(Interval bounds) {
    long total = bytesIn(bounds);
    long[] median = {bounds.middle()};
    long[] seen = {0};
    heads(
        Rows.HEAD,
        Cursor.over(bounds),
        (key, head) -> {
          median[0] = key.position();
          seen[0] += head.bytes(key);
          return 2 * seen[0] < total;
        });
    long last = median[0] == bounds.first() ? median[0] : median[0] - 1;
    long lower = bytesIn(new Interval(bounds.first(), last));
    return new Cut(last, lower, total - lower);
  }

  public long valueBytesRead() {
    return valueBytesRead;
  }

  @Override
  public void close() {
    view.close();
  }

  private long bytesIn(Interval interval) {
    long[] total = {0};
    heads(
        Rows.HEAD,
        Cursor.over(interval),
        (key, head) -> {
          total[0] += head.bytes(key);
          return true;
        });
    return total[0];
  }

  private Batch batch(byte kind, Cursor cursor, boolean values) {
    Filling batch = new Filling();
    heads(
        kind,
        cursor,
        (key, head) -> {
          batch.add(
              new Write(
                  key,
                  head.version(),
                  values || head.isTombstone() ? value(key, head) : Bytes.EMPTY));
          return !batch.isFull();
        });
    return new Batch(
        batch.records, batch.isFull() ? cursor.past(batch.records.getLast().key()) : null);
  }

  private void heads(byte kind, Cursor cursor, BiPredicate<Key, Head> visitor) {
    view.scan(
        Rows.start(kind, cursor),
        Rows.end(kind, cursor.interval()),
        (row, head) -> visitor.test(Rows.keyOf(row), Head.decode(head)));
  }

  private @Nullable Head head(Key key) {
    return Head.decodeOrNull(view.get(Rows.row(Rows.HEAD, key)));
  }

  private @Nullable Bytes value(Key key, Head head) {
    if (head.isTombstone()) {
      return null;
    }
    byte[] value = view.get(Rows.row(Rows.VALUE, key));
    if (value == null || value.length != head.length()) {
      throw new UncheckedIOException(new IOException("a record has lost its value"));
    }
    valueBytesRead += value.length;
    return Bytes.wrap(value);
  }

  private static final class Filling {
    final List<Write> records = new ArrayList<>();
    private long bytes;

    void add(Write record) {
      records.add(record);
      bytes += record.bytes();
    }

    boolean isFull() {
      return bytes >= Page.TARGET_BYTES || records.size() == Page.MAX_ENTRIES;
    }
  }
}
