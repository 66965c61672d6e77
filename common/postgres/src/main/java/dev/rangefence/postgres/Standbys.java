package dev.rangefence.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/** Finds out whether commits wait for a synchronous standby (H5). */
final class Standbys {
  private static final String ARE_MISSING =
      """
      select (rangefence.awaited_standbys() > count(*))::text
      from pg_stat_replication, lower(current_setting('synchronous_standby_names')) names
      where application_name <> 'pg_basebackup'
        and strpos(names, '*') + strpos(names, lower(application_name)) > 0
      """;

  private final Hosts hosts;

  /** The instance whose commits were seen to wait. A far leader needs several calls to admit it. */
  private volatile long proven;

  Standbys(Hosts hosts) {
    this.hosts = hosts;
  }

  /**
   * Returns once some commit has been seen to wait, if a synchronous standby is named. Commits go
   * by a flag that only the checkpointer sets, which may be long after the setting shows the name.
   * No user can read that flag, so a second session commits while {@code watcher} looks.
   */
  void proveWait(Connection watcher, long instance) throws SQLException {
    if (instance == proven || awaitedBy(watcher) == 0) {
      return;
    }
    Schema.checkReleaseForStandby(watcher);
    Connection probe = hosts.getConnection();
    Thread.ofVirtual().name("postgres-probe").start(() -> commitUntilClosed(probe, instance));
    try {
      if (!first(watcher, "select rangefence.sees_a_wait()::text").equals("true")) {
        throw new SQLException(
            "it names a synchronous standby, but its commits do not wait for that yet");
      }
      proven = instance;
    } finally {
      Connections.abort(probe);
    }
  }

  /** An id comes back if the standby is named again, but its proof does not hold then. */
  void onAnotherInstance() {
    proven = 0;
  }

  /** Whether fewer standbys are connected than a commit waits for. */
  static boolean areMissing(Connection toPrimary) throws SQLException {
    return first(toPrimary, ARE_MISSING).equals("true");
  }

  static boolean hasHadOne(Connection toPrimary) throws SQLException {
    return first(
            toPrimary,
            "select (had_standby or rangefence.followers() > 0)::text from rangefence.meta")
        .equals("true");
  }

  static int awaitedBy(Connection toPrimary) throws SQLException {
    return Integer.parseInt(first(toPrimary, "select rangefence.awaited_standbys()"));
  }

  private static void commitUntilClosed(Connection probe, long instance) {
    try (PreparedStatement call = probe.prepareStatement("call rangefence.probe(?)")) {
      call.setLong(1, instance);
      while (!probe.isClosed()) {
        call.execute();
      }
    } catch (SQLException closedOrFailed) {
      // The watcher has seen a wait, or will say that it saw none.
    }
  }

  private static String first(Connection connection, String sql) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(sql);
        ResultSet row = query.executeQuery()) {
      row.next();
      return row.getString(1);
    }
  }
}
