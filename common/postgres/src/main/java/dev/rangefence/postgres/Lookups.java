package dev.rangefence.postgres;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stored;
import dev.rangefence.store.Together;
import dev.rangefence.store.history.CommitMark;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The queries. Each is one snapshot, taken after it was asked for, of the admitted instance. */
final class Lookups {
  /**
   * An answer that may be shown only once the standby has what it rests on (H5).
   *
   * @param restsOn null if that may be any commit: a key that a page leaves out leaves no trace
   */
  record Unconfirmed<A>(A answer, long instance, @Nullable CommitMark restsOn) {}

  record Listing(Key prefix, @Nullable Key after, int limit) {}

  /** A key's version, and its value unless the values before it had used up the budget. */
  private record Row(Version version, @Nullable Stored stored, CommitMark writtenBy) {}

  private static final String ADMITTED = "with admitted as (select rangefence.require(?, ?) ok) ";

  private static final String BY_KEY =
      ADMITTED
          + """
          select version, fits, case when fits then value end, commit_id from (
            select n, value, commit_id, case when value is not null then version end as version,
              sum(bytes) over (order by n) - bytes < ? as fits
            from unnest(?::bigint[], ?::bytea[]) with ordinality as wanted(p, k, n)
              left join lateral rangefence.row_of(p, k) on true,
              lateral (select coalesce(length(value), 0) as bytes) size
            where (select ok from admitted)) sized
          order by n
          """;

  private static final String SCAN =
      ADMITTED
          + """
          select key, version, value from (
            select *, sum(bytes) over (order by pos, key) - bytes as ahead from (
              select pos, key, version, case when ? then value else '' end as value,
                length(key) + case when ? then length(value) else 0 end as bytes
              from rangefence.objects
              where (pos, substr(key, 1, 256)) >= (?, substr(?, 1, 256)) and pos <= ?
                and (? or (pos, key) > (?, ?)) and value is not null and (select ok from admitted)
              order by pos, substr(key, 1, 256), key limit ?) page) sized
          where ahead < ? order by pos, key
          """;

  private static final String LIST =
      ADMITTED + "select * from rangefence.list(?, ?, ?, ?) where (select ok from admitted)";

  private Lookups() {}

  /** Takes several queries rather than get more than about two of the largest values at once. */
  static List<Unconfirmed<Stored>> read(Session session, List<Key> keys) throws SQLException {
    List<Unconfirmed<Stored>> found = new ArrayList<>();
    while (found.size() < keys.size()) {
      List<Key> rest = keys.subList(found.size(), keys.size());
      for (Row row : rows(session, rest, Limits.MAX_VALUE_BYTES)) {
        if (row.stored() != null) {
          found.add(new Unconfirmed<>(row.stored(), session.instance(), row.writtenBy()));
        }
      }
    }
    return found;
  }

  static Unconfirmed<Together> readTogether(Session session, List<Key> keys) throws SQLException {
    List<Row> rows = rows(session, keys, Together.TARGET_BYTES);
    List<Stored> found = new ArrayList<>();
    List<Version> rest = new ArrayList<>();
    for (Row row : rows) {
      if (row.stored() != null) {
        found.add(row.stored());
      } else {
        rest.add(row.version());
      }
    }
    return restingOn(session, rows, new Together(found, rest));
  }

  static Unconfirmed<List<Version>> versions(Session session, List<Key> keys) throws SQLException {
    List<Row> rows = rows(session, keys, 0);
    return restingOn(session, rows, rows.stream().map(Row::version).toList());
  }

  static Unconfirmed<KeyPage> list(Session session, Listing listing) throws SQLException {
    byte[] prefix = listing.prefix().bytes().unsafeArray();
    byte[] from = listing.after() == null ? prefix : successor(listing.after());
    try (PreparedStatement query = session.prepare(LIST)) {
      query.setLong(3, listing.prefix().position());
      query.setBytes(4, Arrays.compareUnsigned(from, prefix) < 0 ? prefix : from);
      query.setBytes(5, aboveAllThatBeginWith(prefix));
      query.setInt(6, listing.limit() + 1);
      List<KeyPage.Entry> entries = new ArrayList<>();
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          entries.add(new KeyPage.Entry(Key.wrap(rows.getBytes(1)), new Version(rows.getLong(2))));
        }
      }
      return new Unconfirmed<>(KeyPage.of(entries, listing.limit()), session.instance(), null);
    }
  }

  static Unconfirmed<Page> scan(Session session, Cursor cursor, boolean values)
      throws SQLException {
    Key after = cursor.after();
    byte[] afterBytes = after == null ? new byte[0] : after.bytes().unsafeArray();
    try (PreparedStatement query = session.prepare(SCAN)) {
      query.setBoolean(3, values);
      query.setBoolean(4, values);
      query.setLong(5, cursor.interval().first());
      query.setBytes(6, afterBytes);
      query.setLong(7, cursor.interval().last());
      query.setBoolean(8, after == null);
      query.setLong(9, cursor.interval().first());
      query.setBytes(10, afterBytes);
      query.setInt(11, Page.MAX_ENTRIES);
      query.setInt(12, Page.TARGET_BYTES);
      List<Page.Entry> entries = new ArrayList<>();
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          entries.add(
              new Page.Entry(
                  Key.wrap(rows.getBytes(1)),
                  new Version(rows.getLong(2)),
                  Bytes.wrap(rows.getBytes(3))));
        }
      }
      Cursor next = entries.isEmpty() ? null : cursor.past(entries.getLast().key());
      return new Unconfirmed<>(new Page(entries, next), session.instance(), null);
    }
  }

  static byte[][] arrays(List<Key> keys) {
    return keys.stream().map(key -> key.bytes().unsafeArray()).toArray(byte[][]::new);
  }

  private static List<Row> rows(Session session, List<Key> keys, int valueBytes)
      throws SQLException {
    try (PreparedStatement query = session.prepare(BY_KEY)) {
      query.setInt(3, valueBytes);
      query.setObject(4, keys.stream().mapToLong(Key::position).toArray());
      query.setObject(5, arrays(keys));
      List<Row> found = new ArrayList<>();
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          Version version = new Version(rows.getLong(1)); // Null reads as 0, which is absent.
          byte[] value = rows.getBytes(3);
          Stored stored = value == null ? Stored.ABSENT : new Stored(version, Bytes.wrap(value));
          CommitMark writtenBy = session.markOf(rows.getLong(4));
          found.add(new Row(version, rows.getBoolean(2) ? stored : null, writtenBy));
        }
      }
      return found;
    }
  }

  private static <A> Unconfirmed<A> restingOn(Session session, List<Row> rows, A answer) {
    CommitMark all = rows.stream().map(Row::writtenBy).reduce(CommitMark.NONE, CommitMark::max);
    return new Unconfirmed<>(answer, session.instance(), all);
  }

  private static byte[] successor(Key key) {
    return Arrays.copyOf(key.bytes().unsafeArray(), key.length() + 1);
  }

  /** One byte longer than any key, so it works for a prefix of nothing but 0xff as well. */
  private static byte[] aboveAllThatBeginWith(byte[] prefix) {
    byte[] bound = Arrays.copyOf(prefix, Limits.MAX_KEY_BYTES + 1);
    Arrays.fill(bound, prefix.length, bound.length, (byte) 0xff);
    return bound;
  }
}
