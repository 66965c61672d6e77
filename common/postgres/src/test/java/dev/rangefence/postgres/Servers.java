package dev.rangefence.postgres;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.rangefence.store.history.CommitMark;
import dev.rangefence.store.history.Ruling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** Real servers for the tests, which are skipped aloud where a program is missing. */
final class Servers {
  private Servers() {}

  static LocalPostgres start(Path folder) throws IOException {
    assumeInstalled("PostgreSQL", LocalPostgres.available());
    return LocalPostgres.start(folder, freePort(), List.of());
  }

  static void assumeInstalled(String program, boolean installed) {
    if (!installed) {
      System.out.println("SKIPPED: a test of the PostgreSQL store, for want of " + program);
    }
    assumeTrue(installed);
  }

  static int freePort() throws IOException {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return free.getLocalPort();
    }
  }

  /** A session outside any pool, with none of its settings, on whatever instance runs now. */
  static Session session(LocalPostgres server) throws SQLException {
    long instance = Long.parseLong(sql(server, "select rangefence.instance()"));
    return new Session(
        Connections.to(server.url(), null).getConnection(),
        new Ruling.Open(instance, CommitMark.NONE));
  }

  /** Runs {@code text} as any other program would, and returns the first value that it gives. */
  static String sql(LocalPostgres server, String text) throws SQLException {
    try (Connection connection = DriverManager.getConnection(server.url());
        Statement statement = connection.createStatement()) {
      if (!statement.execute(text)) {
        return "";
      }
      ResultSet row = statement.getResultSet();
      row.next();
      return row.getString(1);
    }
  }
}
