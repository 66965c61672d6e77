package dev.rangefence.postgres;

import dev.rangefence.store.history.CommitLevel;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/**
 * The counts with which each admission ended, and those that were given up (H10).
 *
 * <p>A new table would stop {@code pg_restore --clean} of an earlier dump, so they are rows of
 * {@code slots}. Each admission has 32 negative slots, which {@code record_admission} fills too.
 */
final class Accounts {
  private static final String ROWS =
      """
      select (-63 - ? % 60000000 * 32 - n)::int as slot, commits
      from unnest(?::bigint[]) with ordinality as counts(commits, n) where commits > 0
      """;

  private static final String HAS =
      """
      select not exists (select from (%s) wanted where not exists (
          select from rangefence.slots where slot = wanted.slot and commits >= wanted.commits)),
        rangefence.require(?, '{}')
      """
          .formatted(ROWS);

  /** It need not wait for a standby, since a later commit does before the database is used. */
  private static final String ADD =
      """
      begin isolation level read committed, read write;
      select rangefence.unlock(); set local synchronous_commit = local;
      insert into rangefence.slots %s and rangefence.require(?, '{}') on conflict do nothing;
      commit
      """
          .formatted(ROWS);

  private Accounts() {}

  static boolean cover(Connection connection, long instance, CommitLevel level)
      throws SQLException {
    for (int rise = 0; rise <= CommitLevel.RISE_WITHIN_ADMISSION; rise++) {
      if (has(connection, instance, level.withLastAdmission(level.lastAdmission() + rise))) {
        return true;
      }
    }
    return false;
  }

  static boolean add(Connection connection, long instance, CommitLevel level) throws SQLException {
    try (PreparedStatement insert = connection.prepareStatement(ADD)) {
      bind(insert, instance, level);
      return insert.execute();
    }
  }

  private static boolean has(Connection connection, long instance, CommitLevel level)
      throws SQLException {
    try (PreparedStatement query = SessionSettings.query(connection, HAS)) {
      bind(query, instance, level);
      ResultSet row = SessionSettings.rows(query);
      return row.next() && row.getBoolean(1);
    }
  }

  private static void bind(PreparedStatement statement, long instance, CommitLevel level)
      throws SQLException {
    statement.setLong(1, level.lastAdmission());
    statement.setObject(2, level.counts().stream().mapToLong(Long::longValue).toArray());
    statement.setLong(3, instance);
  }
}
