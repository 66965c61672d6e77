package dev.rangefence.postgres;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.rangefence.postgres.internal.TimedSockets;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.ds.PGSimpleDataSource;

/** How connections to the database are made. */
final class Connections {
  static final String VERIFIED = "verify-full";

  private static final int CONNECT_SECONDS = 5;
  private static final int SILENCE_SECONDS = 10;
  private static final int INSPECTOR_SECONDS = 3;
  private static final Pattern LOGIN_BEFORE_HOST = Pattern.compile("jdbc:postgresql://[^/]*@");

  /** Its connections lead to a primary, and have their {@link SessionSettings}. */
  private static final class ForCalls extends PGSimpleDataSource {
    @Override
    public Connection getConnection(@Nullable String user, @Nullable String password)
        throws SQLException {
      Connection connection = super.getConnection(user, password);
      try {
        SessionSettings.apply(connection);
        return connection;
      } catch (SQLException e) {
        connection.close();
        throw e;
      }
    }
  }

  private Connections() {}

  /** For single calls. Of several hosts it prefers the primary, but it also reaches a standby. */
  static PGSimpleDataSource to(String url, @Nullable String password) {
    return configure(new PGSimpleDataSource(), url, password);
  }

  static PGSimpleDataSource forPool(String url, @Nullable String password) {
    PGSimpleDataSource source = configure(new ForCalls(), url, password);
    source.setHostRecheckSeconds(1);
    return source;
  }

  /** Gives up sooner, since a fail-over is noticed only once the silent primary is left. */
  static PGSimpleDataSource forInspector(String url, @Nullable String password) {
    PGSimpleDataSource source = forPool(url, password);
    source.setConnectTimeout(INSPECTOR_SECONDS);
    source.setSocketTimeout(INSPECTOR_SECONDS);
    return source;
  }

  /** By itself the driver checks no certificate, and goes on in the clear if the server says so. */
  static void verifyServerByDefault(PGSimpleDataSource source) {
    if (source.getSslMode() == null) {
      source.setSslMode(VERIFIED);
    }
  }

  /** Whether the server is down, starting, full or cut off, as opposed to refusing this node. */
  static boolean foundNoServer(SQLException error) {
    String state = String.valueOf(error.getSQLState());
    return state.equals("08001")
        || state.equals("53300")
        || state.startsWith("57P")
        || error.getCause() instanceof SocketException
        || error.getCause() instanceof SocketTimeoutException;
  }

  /** The driver reports a server without TLS, and each fault of a certificate, in these words. */
  static boolean mayBeTls(SQLException error) {
    return NotApplied.sentByServer(error) == null
        && String.valueOf(error.getMessage()).matches("(?s).*(SSL|hostname).*");
  }

  private static PGSimpleDataSource configure(
      PGSimpleDataSource source, String url, @Nullable String password) {
    if (!isWellFormed(url)) {
      throw new UnfitDatabaseException("expected jdbc:postgresql://HOST:PORT/DATABASE?user=NAME");
    }
    source.setUrl(url);
    if (password != null) {
      source.setPassword(password);
    } else if (source.getPassword() == null) {
      source.setPassword(System.getenv("PGPASSWORD")); // As psql does, though the driver does not.
    }
    source.setApplicationName("rangefence");
    source.setConnectTimeout(CONNECT_SECONDS);
    source.setSocketTimeout(SILENCE_SECONDS);
    if (source.getSocketFactory() == null) {
      source.setSocketFactory(TimedSockets.class.getName());
    }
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

  static HikariDataSource pool(PGSimpleDataSource source, int size) {
    HikariConfig config = new HikariConfig();
    config.setDataSource(source);
    config.setPoolName("rangefence-postgres");
    config.setMaximumPoolSize(size);
    config.setMinimumIdle(2);
    config.setConnectionTimeout(1000);
    config.setValidationTimeout(500);
    config.setInitializationFailTimeout(-1);
    return new HikariDataSource(config);
  }
}
