package dev.rangefence.postgres;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.ds.PGSimpleDataSource;

/** How connections to the database are made. */
final class Connections {
  private static final int CONNECT_SECONDS = 5;
  private static final int SILENCE_SECONDS = 10;
  private static final int INSPECTOR_SECONDS = 3;
  private static final Pattern LOGIN_BEFORE_HOST = Pattern.compile("jdbc:postgresql://[^/]*@");

  /**
   * A statement's timeout runs on through a procedure's commit, and would cancel its wait for the
   * standby. Nothing here is needed for safety, which {@code rangefence.unlock()} sees to.
   *
   * <p>A connection to a standby would stay in the pool, and fail calls long after a fail-over. The
   * driver could keep them out, but takes a primary that is set to read-only for a standby too.
   */
  static final String SESSION_SETTINGS =
      """
      set default_transaction_isolation = 'read committed'; set jit = off;
      set statement_timeout = 0; set lock_timeout = '1s';
      set plan_cache_mode = force_generic_plan; set enable_seqscan = off;
      do $$ begin if pg_is_in_recovery() then
        raise exception 'this server is a standby' using errcode = 'RF001';
      end if; end $$
      """;

  private Connections() {}

  /** For single calls. Of several hosts it prefers the primary, but it also reaches a standby. */
  static PGSimpleDataSource to(String url, @Nullable String password) {
    if (!isWellFormed(url)) {
      throw new UnfitDatabaseException("expected jdbc:postgresql://HOST:PORT/DATABASE?user=NAME");
    }
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl(url);
    if (password != null) {
      source.setPassword(password);
    } else if (source.getPassword() == null) {
      source.setPassword(System.getenv("PGPASSWORD")); // As psql does, though the driver does not.
    }
    source.setApplicationName("rangefence");
    source.setConnectTimeout(CONNECT_SECONDS);
    source.setSocketTimeout(SILENCE_SECONDS);
    source.setTcpKeepAlive(true);
    source.setTargetServerType("preferPrimary");
    source.setPrepareThreshold(0);
    source.setLogServerErrorDetail(false); // Details may quote values.
    return source;
  }

  /** The driver logs a malformed address, so it first sees the part that holds no password. */
  private static boolean isWellFormed(String url) {
    String place = url.split("\\?", 2)[0];
    return !LOGIN_BEFORE_HOST.matcher(place).lookingAt()
        && Driver.parseURL(place, null) != null
        && Driver.parseURL(url, null) != null;
  }

  /** A pooler greets with a process number of its own, as it has no one session to name. */
  static boolean isThroughPooler(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery("select pg_backend_pid()")) {
      return row.next() && row.getInt(1) != connection.unwrap(PGConnection.class).getBackendPID();
    }
  }

  static PGSimpleDataSource forPool(String url, @Nullable String password, boolean throughPooler) {
    PGSimpleDataSource source = to(url, password);
    source.setHostRecheckSeconds(1);
    // Only named statements get their values in binary. But a pooler may run one in another
    // session, where the same name stands for another statement.
    source.setPrepareThreshold(throughPooler ? 0 : 1);
    return source;
  }

  /** Gives up sooner, since a fail-over is noticed only once the silent primary is left. */
  static PGSimpleDataSource forInspector(
      String url, @Nullable String password, boolean throughPooler) {
    PGSimpleDataSource source = forPool(url, password, throughPooler);
    source.setConnectTimeout(INSPECTOR_SECONDS);
    source.setSocketTimeout(INSPECTOR_SECONDS);
    return source;
  }

  static HikariDataSource pool(PGSimpleDataSource source, int size) {
    HikariConfig config = new HikariConfig();
    config.setDataSource(source);
    config.setPoolName("rangefence-postgres");
    config.setMaximumPoolSize(size);
    config.setMinimumIdle(2);
    config.setConnectionTimeout(1000);
    config.setValidationTimeout(500);
    config.setInitializationFailTimeout(-1);
    config.setConnectionInitSql(SESSION_SETTINGS);
    return new HikariDataSource(config);
  }
}
