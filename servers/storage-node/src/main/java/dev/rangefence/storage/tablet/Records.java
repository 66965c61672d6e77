package dev.rangefence.storage.tablet;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.storage.engine.Engine;
import dev.rangefence.storage.tablet.Rows.Head;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stamp;
import dev.rangefence.store.StampedPage;
import dev.rangefence.store.Stored;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A group's records as they were at one moment. It may be handed to another thread. */
public final class Records implements AutoCloseable {
  /** Some records, and where to go on. */
  public record Slice(List<RecordCopy> records, @Nullable Cursor next) {}

  /** Where to split a tablet: the lower half ends at {@code last}. */
  public record Cut(long last, long lowerBytes, long upperBytes) {}

  /** A listing steps over this many tombstones in a row before it seeks past the rest. */
  private static final int MAX_TOMBSTONE_RUN = 128;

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

  /**
   * The values of the first few {@code keys}, up to a page's bytes. While the keys are neighbours,
   * two scans take the place of two look-ups for each.
   */
  public List<Stored> readFirst(List<Key> keys) {
    long enough = valueBytesRead + Page.TARGET_BYTES;
    List<Stored> found = new ArrayList<>();
    List<Head> heads = keys.isEmpty() ? List.of() : headsOfNeighbours(keys);
    if (!heads.isEmpty()) {
      view.scan(
          Rows.row(Rows.VALUE, keys.getFirst()),
          Rows.end(Rows.VALUE, Interval.ALL),
          (row, value) -> {
            Head head = heads.get(found.size());
            boolean own = Rows.isOf(row, keys.get(found.size()));
            found.add(new Stored(head.version(), counted(head.valueOf(own ? value : null))));
            return found.size() < heads.size();
          });
    }
    while (found.size() < keys.size() && valueBytesRead < enough) {
      found.add(read(keys.get(found.size())));
    }
    return found;
  }

  /** Stops at a tombstone too, since any number of them may follow. */
  private List<Head> headsOfNeighbours(List<Key> keys) {
    List<Head> heads = new ArrayList<>();
    long[] bytes = {0};
    view.scan(
        Rows.row(Rows.HEAD, keys.getFirst()),
        Rows.end(Rows.HEAD, Interval.ALL),
        (row, encoded) -> {
          Head head = Head.decode(encoded);
          if (head.isTombstone() || !Rows.isOf(row, keys.get(heads.size()))) {
            return false;
          }
          heads.add(head);
          bytes[0] += head.bytes(keys.get(heads.size() - 1));
          return heads.size() < keys.size() && bytes[0] < Page.TARGET_BYTES;
        });
    return heads;
  }

  /** Takes the guard as it was when these records were. */
  public Stamp stamp(Key key, Token guard) {
    Head head = head(key);
    return head == null || head.isTombstone()
        ? Stamp.ofAbsence(head == null ? Version.ABSENT : head.version(), guard)
        : Stamp.ofValue(head.version());
  }

  /** See {@link StampedPage#absences}. */
  public Stamp absences(long position, Token guard) {
    List<Version> tombstones = new ArrayList<>();
    heads(
        Rows.TOMBSTONE,
        Cursor.over(Interval.at(position)),
        (_, head) ->
            tombstones.add(head.version()) && tombstones.size() <= StampedPage.MAX_TOMBSTONES);
    return tombstones.size() > StampedPage.MAX_TOMBSTONES
        ? Stamp.UNKNOWN_ABSENCE
        : Stamp.ofAbsence(
            tombstones.stream().max(Version::compareTo).orElse(Version.ABSENT), guard);
  }

  /** See {@link dev.rangefence.store.Store#list}. */
  public KeyPage list(Key prefix, @Nullable Key after, int limit) {
    List<KeyPage.Entry> found = new ArrayList<>();
    byte[] from = Rows.start(Rows.HEAD, prefix, after);
    while (from != null) {
      Key stuckAt = listHeads(from, Rows.end(Rows.HEAD, prefix), found, limit + 1);
      Key next = stuckAt == null ? null : firstWithValue(prefix, stuckAt);
      from = next == null ? null : Rows.row(Rows.HEAD, next);
    }
    return KeyPage.of(found, limit);
  }

  /** Fills {@code found}. If it stops at a long run of tombstones, it returns the last one seen. */
  private @Nullable Key listHeads(byte[] from, byte[] to, List<KeyPage.Entry> found, int wanted) {
    List<Key> run = new ArrayList<>();
    scan(
        from,
        to,
        (row, encoded) -> {
          Head head = Head.decode(encoded);
          if (head.isTombstone()) {
            run.add(Rows.keyOf(row));
          } else {
            run.clear();
            found.add(new KeyPage.Entry(Rows.keyOf(row), head.version()));
          }
          return found.size() < wanted && run.size() < MAX_TOMBSTONE_RUN;
        });
    return run.size() < MAX_TOMBSTONE_RUN ? null : run.getLast();
  }

  /** Tombstones have no value row, so this skips any number of them at the cost of one value. */
  private @Nullable Key firstWithValue(Key prefix, Key after) {
    List<Key> first = new ArrayList<>();
    scan(
        Rows.start(Rows.VALUE, prefix, after),
        Rows.end(Rows.VALUE, prefix),
        (row, _) -> !first.add(Rows.keyOf(row)));
    return first.isEmpty() ? null : first.getFirst();
  }

  private void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    if (Arrays.compareUnsigned(from, to) < 0) {
      view.scan(from, to, visitor);
    }
  }

  /** The records or tombstones of the next few {@code keys}, each of which must have one. */
  public List<RecordCopy> records(Iterator<Key> keys) {
    Filling slice = new Filling();
    while (keys.hasNext() && !slice.isFull()) {
      Key key = keys.next();
      Head head = requireNonNull(head(key));
      slice.add(new RecordCopy(key, head.version(), value(key, head)));
    }
    return slice.records;
  }

  /** The highest token of any record or tombstone in {@code interval}. It reads them all. */
  public Token highestToken(Interval interval) {
    Token[] highest = {Token.NONE};
    heads(
        Rows.HEAD,
        Cursor.over(interval),
        (_, head) -> {
          highest[0] = highest[0].max(head.version().token());
          return true;
        });
    return highest[0];
  }

  /** The next records and tombstones. */
  public Slice records(Cursor cursor) {
    return slice(Rows.HEAD, cursor, true);
  }

  /** The next keys that have a value, up to position {@code last}. */
  public Page page(Cursor cursor, long last, boolean values) {
    Cursor here = new Cursor(new Interval(cursor.interval().first(), last), cursor.after());
    Slice slice = slice(Rows.HEAD, here, values);
    List<Page.Entry> entries = new ArrayList<>();
    for (RecordCopy record : slice.records()) {
      if (record.value() != null) {
        entries.add(new Page.Entry(record.key(), record.version(), record.value()));
      }
    }
    return new Page(
        entries,
        slice.next() == null ? cursor.beyond(last) : cursor.past(slice.records().getLast().key()));
  }

  public Slice tombstones(Cursor cursor) {
    return slice(Rows.TOMBSTONE, cursor, false);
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

  private Slice slice(byte kind, Cursor cursor, boolean values) {
    Filling slice = new Filling();
    heads(
        kind,
        cursor,
        (key, head) -> {
          slice.add(
              new RecordCopy(
                  key,
                  head.version(),
                  values || head.isTombstone() ? value(key, head) : Bytes.EMPTY));
          return !slice.isFull();
        });
    return new Slice(
        slice.records, slice.isFull() ? cursor.past(slice.records.getLast().key()) : null);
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
    return head.isTombstone() ? null : counted(head.valueOf(view.get(Rows.row(Rows.VALUE, key))));
  }

  private Bytes counted(Bytes value) {
    valueBytesRead += value.length();
    return value;
  }

  private static final class Filling {
    final List<RecordCopy> records = new ArrayList<>();
    private long bytes;

    void add(RecordCopy record) {
      records.add(record);
      bytes += record.bytes();
    }

    boolean isFull() {
      return bytes >= Page.TARGET_BYTES || records.size() == Page.MAX_ENTRIES;
    }
  }
}
