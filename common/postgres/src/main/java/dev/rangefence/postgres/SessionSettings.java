package dev.rangefence.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.postgresql.PGConnection;

/**
 * Gives queries their settings. A session that is ours alone gets them once. Behind a pooler each
 * transaction may run in another session, which other programs use too, so there each query brings
 * settings that end with it. Procedures make their own.
 *
 * <p>Safety rests on {@code row_security} alone: a policy must fail a query, and not hide its rows.
 */
final class SessionSettings {
  private static final String FOR_QUERIES =
      """
      select set_config('lock_timeout', '1s', %1$b), set_config('statement_timeout', '0', %1$b),
        set_config('jit', 'off', %1$b), set_config('enable_seqscan', 'off', %1$b),
        set_config('plan_cache_mode', 'force_generic_plan', %1$b),
        set_config('row_security', 'off', %1$b);
      """;

  /** By default the sessions of a machine that has died count as connections for two hours. */
  private static final String FOR_SESSION =
      FOR_QUERIES.formatted(false)
          + """
          set default_transaction_isolation = 'read committed'; set tcp_user_timeout = '30s';
          set tcp_keepalives_idle = 15; set tcp_keepalives_interval = 5; set tcp_keepalives_count = 3;
          select set_config(name, '0', false) from pg_settings
            where name in ('idle_session_timeout', 'transaction_timeout')
          """;

  private static final String FOR_ONE_QUERY = FOR_QUERIES.formatted(true);

  private SessionSettings() {}

  /**
   * Sets up a new connection, and refuses one to a standby, which would stay in the pool and fail
   * calls long after a fail-over.
   */
  static void apply(Connection connection) throws SQLException {
    PGConnection driver = connection.unwrap(PGConnection.class);
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery("select pg_is_in_recovery(), pg_backend_pid()")) {
      if (!row.next() || row.getBoolean(1)) {
        throw new SQLException(
            "it is a standby, whose reads may be stale; name the primary", "RF001");
      }
      // A pooler greets with a process number of its own, as it has no one session to name.
      if (row.getInt(2) == driver.getBackendPID()) {
        statement.execute(FOR_SESSION);
        // Only named statements get their values in binary, and a name belongs to one session.
        driver.setPrepareThreshold(1);
      }
    }
  }

  /** Prepares a query for {@link #rows}. The driver sends both statements as one transaction. */
  static PreparedStatement query(Connection connection, String sql) throws SQLException {
    return connection.prepareStatement(hasOwnSession(connection) ? sql : FOR_ONE_QUERY + sql);
  }

  static ResultSet rows(PreparedStatement query) throws SQLException {
    query.execute();
    if (!hasOwnSession(query.getConnection())) {
      query.getMoreResults();
    }
    return query.getResultSet();
  }

  static boolean hasOwnSession(Connection connection) throws SQLException {
    return connection.unwrap(PGConnection.class).getPrepareThreshold() > 0;
  }
}
