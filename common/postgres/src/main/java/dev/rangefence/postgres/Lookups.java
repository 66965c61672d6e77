package dev.rangefence.postgres;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stored;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The queries. Each takes its snapshot after it was asked for, and only on the primary. */
final class Lookups {
  private static final String BY_KEY =
      """
       from unnest(?::bigint[], ?::bytea[]) with ordinality as wanted(p, k, n)
      left join lateral (
        select version, value from rangefence.objects
        where pos = p and substr(key, 1, 256) = substr(k, 1, 256) and sha256(key) = sha256(k)
          and value is not null
        limit 1) found on true
      where (select rangefence.on_primary())
      """;

  /** Stops early rather than return more than about two of the largest values. */
  private static final String READ =
      "select version, value from (select n, version, value, coalesce(sum(length(value)) over"
          + " (order by n) - coalesce(length(value), 0), 0) as ahead"
          + BY_KEY
          + (") sized where ahead < " + Limits.MAX_VALUE_BYTES + " order by n");

  private static final String VERSIONS = "select version" + BY_KEY + " order by n";

  private static final String SCAN =
      """
      select key, version, value from (
        select *, sum(bytes) over (order by pos, key) - bytes as ahead from (
          select pos, key, version, case when ? then value else '' end as value,
            length(key) + case when ? then length(value) else 0 end as bytes
          from rangefence.objects
          where (pos, substr(key, 1, 256)) >= (?, substr(?, 1, 256)) and pos <= ?
            and (? or (pos, key) > (?, ?)) and value is not null
            and (select rangefence.on_primary())
          order by pos, substr(key, 1, 256), key limit ?) page) sized
      where ahead < ? order by pos, key
      """;

  private Lookups() {}

  static List<Stored> read(Connection connection, List<Key> keys) throws SQLException {
    List<Stored> found = new ArrayList<>();
    while (found.size() < keys.size()) {
      try (PreparedStatement query =
              byKey(connection, READ, keys.subList(found.size(), keys.size()));
          ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          byte[] value = rows.getBytes(2);
          found.add(
              value == null
                  ? Stored.ABSENT
                  : new Stored(new Version(rows.getLong(1)), Bytes.wrap(value)));
        }
      }
    }
    return found;
  }

  static List<Version> versions(Connection connection, List<Key> keys) throws SQLException {
    try (PreparedStatement query = byKey(connection, VERSIONS, keys);
        ResultSet rows = query.executeQuery()) {
      List<Version> found = new ArrayList<>();
      while (rows.next()) {
        found.add(new Version(rows.getLong(1))); // Null reads as 0, which is absent.
      }
      return Collections.unmodifiableList(found);
    }
  }

  static Page scan(Connection connection, Cursor cursor, boolean values) throws SQLException {
    Key after = cursor.after();
    byte[] afterBytes = after == null ? new byte[0] : after.bytes().unsafeArray();
    try (PreparedStatement query = connection.prepareStatement(SCAN)) {
      query.setBoolean(1, values);
      query.setBoolean(2, values);
      query.setLong(3, cursor.interval().first());
      query.setBytes(4, afterBytes);
      query.setLong(5, cursor.interval().last());
      query.setBoolean(6, after == null);
      query.setLong(7, cursor.interval().first());
      query.setBytes(8, afterBytes);
      query.setInt(9, Page.MAX_ENTRIES);
      query.setInt(10, Page.TARGET_BYTES);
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
      return new Page(entries, entries.isEmpty() ? null : cursor.past(entries.getLast().key()));
    }
  }

  static byte[][] arrays(List<Key> keys) {
    return keys.stream().map(key -> key.bytes().unsafeArray()).toArray(byte[][]::new);
  }

  private static PreparedStatement byKey(Connection connection, String sql, List<Key> keys)
      throws SQLException {
    PreparedStatement query = connection.prepareStatement(sql);
    query.setObject(1, keys.stream().mapToLong(Key::position).toArray());
    query.setObject(2, arrays(keys));
    return query;
  }
}
