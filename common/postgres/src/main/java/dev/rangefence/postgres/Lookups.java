package dev.rangefence.postgres;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stamp;
import dev.rangefence.store.StampedPage;
import dev.rangefence.store.Stored;
import dev.rangefence.store.history.CommitLevel;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The queries. Each is one snapshot, taken after it was asked for, of the admitted instance. */
final class Lookups {
  /**
   * An answer that may be shown only once the standby has what it rests on (H5), and the
   * controllers know of that (H8).
   *
   * @param restsOn null if that may be any commit: a key that a page leaves out leaves no trace
   */
  record Unconfirmed<A>(A answer, long instance, @Nullable CommitLevel restsOn) {}

  /**
   * @param stamped whether to look at the position's tombstones too
   */
  record Listing(Key prefix, @Nullable Key after, int limit, boolean stamped) {}

  /** The positions that one lease's holder believes to be its own. */
  record Holding(HolderId holder, List<Interval> intervals) {}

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

  private static final String STAMPS =
      ADMITTED
          + """
          select value is not null, version, commit_id,
            case when value is null then (rangefence.guard_at(p)).token end
          from unnest(?::bigint[], ?::bytea[]) with ordinality as wanted(p, k, n)
            left join lateral rangefence.row_of(p, k) on true
          where (select ok from admitted) order by n
          """;

  private static final String SCAN =
      ADMITTED
          + """
          select key, version, value from (
            select *, sum(bytes) over (order by n) - bytes as ahead from (
              select key, found.version, n, coalesce(o.value, '') as value,
                length(key) + coalesce(length(o.value), 0) as bytes
              from rangefence.scan(?, ?, ?, ?) with ordinality as found(p, key, version, n)
                left join lateral (select value from rangefence.row_of(p, key) where ? offset 0) o on true
              where (select ok from admitted)) page) sized
          where ahead < ? order by n
          """;

  /** The first row, whose key is null, has the tombstones' highest version and their number. */
  private static final String LIST =
      ADMITTED
          + """
          select null::bytea, max(version), count(*), (rangefence.guard_at(?)).token, 0 as n from (
            select version from rangefence.objects
            where pos = ? and value is null and (select ok from admitted) limit ?) tombstones
          union all
          select listed_key, listed_version, null, null, ordinality
          from rangefence.list(?, ?, ?, ?) with ordinality where (select ok from admitted)
          order by n
          """;

  /**
   * Guards are disjoint, so they cover an interval if their lengths within it add up to its own.
   */
  private static final String GUARDS =
      ADMITTED
          + """
          select coalesce(bool_and(covered = b::numeric - a + 1), true)
          from unnest(?::bigint[], ?::bigint[]) as wanted(a, b),
            lateral (
              select coalesce(sum(least(high, b)::numeric - greatest(low, a) + 1), 0) as covered
              from rangefence.guards
              where low between (rangefence.guard_at(a)).low and b and holder = ? and not lost) own
          where (select ok from admitted)
          """;

  private Lookups() {}

  /** Answers only the first keys, rather than get more than two of the largest values at once. */
  static List<Unconfirmed<Stored>> read(
      SqlSession session, List<Key> keys, Function<byte[], Bytes> toValue) throws SQLException {
    return read(session, keys, Limits.MAX_VALUE_BYTES, toValue);
  }

  /** Answers keys until their values have {@code enoughBytes}. */
  static List<Unconfirmed<Stored>> read(
      SqlSession session, List<Key> keys, int enoughBytes, Function<byte[], Bytes> toValue)
      throws SQLException {
    List<Unconfirmed<Stored>> found = new ArrayList<>();
    try (PreparedStatement query = session.query(BY_KEY)) {
      query.setInt(3, enoughBytes);
      setKeys(query, 4, keys);
      try (ResultSet rows = SessionSettings.rows(query)) {
        while (rows.next() && rows.getBoolean(2)) {
          byte[] value = rows.getBytes(3);
          Stored stored =
              value == null
                  ? Stored.ABSENT
                  : new Stored(new Version(rows.getLong(1)), toValue.apply(value));
          found.add(
              new Unconfirmed<>(stored, session.instance(), session.levelOf(rows.getLong(4))));
        }
      }
    }
    return found;
  }

  static Unconfirmed<List<Stamp>> stamps(SqlSession session, List<Key> keys) throws SQLException {
    try (PreparedStatement query = session.query(STAMPS)) {
      setKeys(query, 3, keys);
      List<Stamp> stamps = new ArrayList<>();
      CommitLevel restsOn = CommitLevel.NONE;
      try (ResultSet rows = SessionSettings.rows(query)) {
        while (rows.next()) {
          Version version = new Version(rows.getLong(2));
          stamps.add(
              rows.getBoolean(1)
                  ? Stamp.ofValue(version)
                  : Stamp.ofAbsence(version, new Token(rows.getLong(4))));
          restsOn = restsOn.max(session.levelOf(rows.getLong(3)));
        }
      }
      return new Unconfirmed<>(stamps, session.instance(), restsOn);
    }
  }

  /** A standby that lags has only older guards, so "yes" rests on no commit that it could lack. */
  static Unconfirmed<Boolean> guards(SqlSession session, Holding holding) throws SQLException {
    try (PreparedStatement query = session.query(GUARDS)) {
      query.setObject(3, holding.intervals().stream().mapToLong(Interval::first).toArray());
      query.setObject(4, holding.intervals().stream().mapToLong(Interval::last).toArray());
      query.setLong(5, holding.holder().value());
      try (ResultSet rows = SessionSettings.rows(query)) {
        rows.next();
        return new Unconfirmed<>(rows.getBoolean(1), session.instance(), CommitLevel.NONE);
      }
    }
  }

  static Unconfirmed<StampedPage> list(SqlSession session, Listing listing) throws SQLException {
    long position = listing.prefix().position();
    byte[] prefix = Raw.array(listing.prefix());
    byte[] from = listing.after() == null ? prefix : successor(listing.after());
    try (PreparedStatement query = session.query(LIST)) {
      query.setLong(3, position);
      query.setLong(4, position);
      query.setInt(5, listing.stamped() ? StampedPage.MAX_TOMBSTONES + 1 : 0);
      query.setLong(6, position);
      query.setBytes(7, Arrays.compareUnsigned(from, prefix) < 0 ? prefix : from);
      query.setBytes(8, aboveAllThatBeginWith(prefix));
      query.setInt(9, listing.limit() + 1);
      try (ResultSet rows = SessionSettings.rows(query)) {
        rows.next();
        Stamp absences =
            listing.stamped() && rows.getLong(3) <= StampedPage.MAX_TOMBSTONES
                ? Stamp.ofAbsence(new Version(rows.getLong(2)), new Token(rows.getLong(4)))
                : Stamp.UNKNOWN_ABSENCE;
        List<KeyPage.Entry> entries = new ArrayList<>();
        while (rows.next()) {
          entries.add(new KeyPage.Entry(Key.wrap(rows.getBytes(1)), new Version(rows.getLong(2))));
        }
        StampedPage page = new StampedPage(KeyPage.of(entries, listing.limit()), absences);
        return new Unconfirmed<>(page, session.instance(), null);
      }
    }
  }

  static Unconfirmed<Page> scan(SqlSession session, Cursor cursor, boolean values)
      throws SQLException {
    Key after = cursor.after();
    try (PreparedStatement query = session.query(SCAN)) {
      query.setLong(3, cursor.interval().first());
      query.setBytes(4, after == null ? new byte[0] : successor(after));
      query.setLong(5, cursor.interval().last());
      query.setInt(6, Page.MAX_ENTRIES);
      query.setBoolean(7, values);
      query.setInt(8, Page.TARGET_BYTES);
      List<Page.Entry> entries = new ArrayList<>();
      try (ResultSet rows = SessionSettings.rows(query)) {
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
    return keys.stream().map(key -> Raw.array(key)).toArray(byte[][]::new);
  }

  private static void setKeys(PreparedStatement query, int first, List<Key> keys)
      throws SQLException {
    query.setObject(first, keys.stream().mapToLong(Key::position).toArray());
    query.setObject(first + 1, arrays(keys));
  }

  private static byte[] successor(Key key) {
    return Arrays.copyOf(Raw.array(key), key.length() + 1);
  }

  /** One byte longer than any key, so it works for a prefix of nothing but 0xff as well. */
  private static byte[] aboveAllThatBeginWith(byte[] prefix) {
    byte[] bound = Arrays.copyOf(prefix, Limits.MAX_KEY_BYTES + 1);
    Arrays.fill(bound, prefix.length, bound.length, (byte) 0xff);
    return bound;
  }
}
