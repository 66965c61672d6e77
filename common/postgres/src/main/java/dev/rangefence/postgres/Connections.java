package dev.rangefence.postgres;

import static java.util.Objects.requireNonNull;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.rangefence.postgres.internal.TimedSockets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PreferQueryMode;

/** How connections to the database are made. */
final class Connections {
  static final String VERIFIED = "verify-full";

  private static final int CONNECT_SECONDS = 5;
  private static final int SILENCE_SECONDS = 10;
  private static final int INSPECTOR_SECONDS = 3;
  private static final Pattern LOGIN_BEFORE_HOST = Pattern.compile("jdbc:postgresql://[^/]*@");

  /** Fail-overs, the choice of host, transactions and what is logged depend on these. */
  private static final List<String> OVERRIDDEN =
      List.of(
          "connectTimeout",
          "socketTimeout",
          "tcpKeepAlive",
          "targetServerType",
          "loadBalanceHosts",
          "prepareThreshold",
          "preferQueryMode",
          "logServerErrorDetail");

  private Connections() {}

  static Hosts to(String url, @Nullable String password) {
    if (!isWellFormed(url)) {
      throw new UnfitDatabaseException("expected jdbc:postgresql://HOST:PORT/DATABASE?user=NAME");
    }
    Hosts source = new Hosts();
    source.setUrl(url);
    if (password != null) {
      source.setPassword(password);
    } else if (source.getPassword() == null) {
      source.setPassword(System.getenv("PGPASSWORD")); // As psql does, though the driver does not.
    }
    source.setApplicationName(settingsIn(url).getProperty("ApplicationName", "rangefence"));
    source.setConnectTimeout(CONNECT_SECONDS);
    source.setSocketTimeout(SILENCE_SECONDS);
    if (source.getSocketFactory() == null) {
      source.setSocketFactory(TimedSockets.class.getName());
    }
    source.setTcpKeepAlive(true);
    source.setTargetServerType("any");
    source.setPrepareThreshold(0);
    source.setPreferQueryMode(PreferQueryMode.EXTENDED); // Others commit at each semicolon.
    source.setLogServerErrorDetail(false); // Details may quote values.
    return source;
  }

  /** The settings of a well-formed address that {@link #to} replaces. */
  static List<String> overriddenIn(String url) {
    return OVERRIDDEN.stream().filter(settingsIn(url)::containsKey).toList();
  }

  private static Properties settingsIn(String url) {
    return requireNonNull(Driver.parseURL(url, null));
  }

  /** Gives up sooner, since a fail-over is noticed only once the silent primary is left. */
  static Hosts forInspector(String url, @Nullable String password) {
    Hosts source = to(url, password);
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

  /** The driver reports a server without TLS, and each fault of a certificate, in these words. */
  static boolean mayBeTls(SQLException error) {
    return NotApplied.sentByServer(error) == null
        && String.valueOf(error.getMessage()).matches("(?s).*(SSL|hostnameverifier).*");
  }

  /** Closes {@code connection} at once, whatever state it is in, and whichever thread uses it. */
  static void abort(@Nullable Connection connection) {
    try {
      if (connection != null) {
        connection.abort(Runnable::run);
      }
    } catch (SQLException alreadyBroken) {
      // Closing it was all that was wanted.
    }
  }

  /** The driver logs a malformed address, so it first sees the part that holds no password. */
  private static boolean isWellFormed(String url) {
    String place = url.split("\\?", 2)[0];
    return !LOGIN_BEFORE_HOST.matcher(place).lookingAt()
        && Driver.parseURL(place, null) != null
        && Driver.parseURL(url, null) != null;
  }

  static HikariDataSource pool(Hosts source, int size) {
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
