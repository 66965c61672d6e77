package dev.rangefence.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/**
 * How a primary stands with its standbys.
 *
 * @param origin the same for each copy of its files, and not for a dump
 * @param position how far it has flushed its log
 * @param awaited how many standbys a commit waits for
 * @param onlookers the senders to those connected ones whose names may confirm no commit
 */
record Standing(
    long origin, long timeline, long position, int awaited, int connected, List<Long> onlookers) {
  private static final String QUERY =
      """
      select pg_current_wal_flush_lsn() - '0/0', rangefence.awaited_standbys(), count(*),
        coalesce(array_agg(pid::bigint)
          filter (where strpos(names, '*') + strpos(names, lower(application_name)) = 0), '{}'),
        rangefence.origin()
      from pg_stat_replication, lower(current_setting('synchronous_standby_names')) names
      where application_name <> 'pg_basebackup'
      """;

  static Standing of(Connection connection) throws SQLException {
    long timeline = History.timeline(connection);
    try (PreparedStatement query = connection.prepareStatement(QUERY);
        ResultSet row = query.executeQuery()) {
      row.next();
      return new Standing(
          row.getLong(5),
          timeline,
          row.getLong(1),
          row.getInt(2),
          row.getInt(3),
          SqlSession.numbers(row.getArray(4)));
    }
  }

  boolean lacksStandbys() {
    return awaited > connected - onlookers.size();
  }
}
