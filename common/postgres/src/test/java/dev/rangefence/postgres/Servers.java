package dev.rangefence.postgres;

import dev.rangefence.node.PortClaim;
import dev.rangefence.store.history.CommitMark;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.testkit.Installed;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Real servers for the tests, which are skipped aloud where a program is missing. */
final class Servers {
  private static final PortClaim PORTS = PortClaim.any(200);

  private Servers() {}

  static LocalPostgres start(Path folder, String... settings) throws IOException {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    return LocalPostgres.start(folder, freePort(), List.of(), settings);
  }

  /** Waits for as long as the test's timeout lets it. */
  static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      pause();
    }
  }

  static void pause() {
    try {
      Thread.sleep(20);
    } catch (InterruptedException e) {
      throw new AssertionError("the condition never held", e);
    }
  }

  /** Skips those that a test never got to start. */
  static void close(@Nullable AutoCloseable... all) {
    for (AutoCloseable each : all) {
      try (each) {
        // Closing is all.
      } catch (Exception e) {
        throw new AssertionError(e);
      }
    }
  }

  /** A port that stays free while its server is down. */
  static int freePort() {
    return PORTS.nextPort();
  }

  /** A session outside any pool, with none of its settings, on whatever instance runs now. */
  static SqlSession session(LocalPostgres server) throws SQLException {
    long instance = Long.parseLong(server.sql("select rangefence.instance()"));
    return new SqlSession(
        Connections.to(server.url(), null).getConnection(),
        new Ruling.Open(instance, CommitMark.NONE));
  }
}
