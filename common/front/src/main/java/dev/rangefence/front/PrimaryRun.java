package dev.rangefence.front;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Optional;

/**
 * One database in one run of one primary.
 *
 * @param timeline it rises with each promotion
 */
record PrimaryRun(String run, long timeline) {
  private static final String QUERY =
      """
      select pg_catalog.concat_ws(' ', extract(epoch from pg_catalog.pg_postmaster_start_time()), d.oid),
        pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_insert_lsn())
      from pg_catalog.pg_database d
      where d.datname operator(pg_catalog.=) pg_catalog.current_database() and not pg_catalog.pg_is_in_recovery()
      """;

  /** Empty at a standby. */
  static Optional<PrimaryRun> of(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(QUERY)) {
      return row.next()
          ? Optional.of(
              new PrimaryRun(row.getString(1), Long.parseLong(row.getString(2), 0, 8, 16)))
          : Optional.empty();
    }
  }
}
