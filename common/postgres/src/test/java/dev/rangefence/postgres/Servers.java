package dev.rangefence.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.node.ReservedPorts;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Real servers for the tests, which are skipped aloud where a program is missing. */
final class Servers {
  private static final ReservedPorts PORTS = ReservedPorts.any(200);

  private Servers() {}

  static LocalPostgres start(Path folder, String... settings) throws IOException {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    return LocalPostgres.start(folder, freePort(), List.of(), settings);
  }

  /** A server with TLS, whose certificate for {@code localhost} is {@code server.crt}. */
  static LocalPostgres startWithTls(Path folder) throws IOException {
    start(folder).close();
    certify(folder.resolve("data"));
    return start(folder, "ssl=on", "log_connections=on");
  }

  /** Makes a self-signed {@code server.crt} and its key, for the owner of {@code folder}. */
  static void certify(Path folder) throws IOException {
    String command =
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost"
            + " -keyout server.key -out server.crt";
    Process openssl = new ProcessBuilder(command.split(" ")).directory(folder.toFile()).start();
    assertThat(openssl.onExit().join().exitValue()).isZero();
    Files.setOwner(folder.resolve("server.key"), Files.getOwner(folder));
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
        Connections.to(server.url(), null).connectTo(0),
        new Ruling.Open(instance, CommitLevel.NONE));
  }
}
