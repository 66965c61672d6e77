package dev.rangefence.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/**
 * A primary that takes no commit. Its synchronous standby may have been promoted, or may be back
 * soon, while some other host was promoted for a trial.
 *
 * @param confirmed a position in its log that a synchronous standby is known to have reached, or 0
 */
record Stall(long instance, Standing standing, long confirmed) {
  /** A host that has restarted since its promotion no longer knows where that was. */
  private static final String RIVAL =
      """
      select coalesce(pg_last_wal_replay_lsn() - '0/0' >= ?, true), count(*), rangefence.followers(),
        count(*) filter (where commits = any (?::bigint[]))
      from rangefence.slots where slot = -4
      """;

  long timeline() {
    return standing.timeline();
  }

  /**
   * Whether the promotion of {@code rival} explains it: no commit was seen to pass without that
   * host, and too few standbys are left that could come back.
   *
   * @param named how many standbys the store's address names
   */
  boolean isDueTo(Connection rival, int named) throws SQLException {
    try (PreparedStatement query = SessionSettings.query(rival, RIVAL)) {
      query.setLong(1, confirmed);
      query.setObject(2, standing.onlookers().stream().mapToLong(Long::longValue).toArray());
      ResultSet row = SessionSettings.rows(query);
      row.next();
      int standbys = Math.max(named, row.getInt(2));
      int gone = 1 + row.getInt(3);
      return row.getBoolean(1) && standbys - gone - row.getInt(4) < standing.awaited();
    }
  }
}
