package dev.rangefence.postgres;

import static dev.rangefence.postgres.Node.APPLIED;
import static dev.rangefence.postgres.Node.TOKEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node with TLS logs in only to a server that proves who it is. */
@Timeout(120)
class TlsTest {
  @TempDir Path folder;

  @Test
  void aServerWithoutTlsIsRefusedUnlessTheAddressAllowsIt() throws IOException {
    try (LocalPostgres server = Servers.start(folder.resolve("pg"), "log_connections=on")) {
      assertRefusedBeforeAnyLogin(server.url(), "does not support SSL");
      assertWorks(PostgresStorage.at(server.url() + "&sslmode=disable", null, "alpha"));
    }
  }

  @Test
  void theCertificateMustBeTrustedAndNameTheHost() throws IOException {
    Servers.certify(folder);
    try (LocalPostgres server = Servers.startWithTls(folder.resolve("pg"))) {
      String named = server.url().replace("127.0.0.1", "localhost");
      String trust = "&sslrootcert=" + folder.resolve("pg/data/server.crt");

      assertRefusedBeforeAnyLogin(
          named + "&sslrootcert=" + folder.resolve("none"), "Could not open");
      assertRefusedBeforeAnyLogin(
          named + "&sslrootcert=" + folder.resolve("server.crt"), "SSL error");
      assertRefusedBeforeAnyLogin(server.url() + trust, "hostname 127.0.0.1");
      assertWorks(PostgresStorage.at(named + trust, null, "alpha"));

      assertThat(Files.readAllLines(folder.resolve("pg/server.log")))
          .filteredOn(line -> line.contains("connection authorized"))
          .hasSizeGreaterThanOrEqualTo(3)
          .allMatch(line -> line.contains("SSL enabled"));
    }
  }

  @Test
  void aStoreThatConnectedBeforeItKnewOfTheNodesTlsIsVerifiedToo() throws IOException {
    try (LocalPostgres server = Servers.start(folder.resolve("pg"));
        PostgresStorage storage = PostgresStorage.connect(server.url(), null, "alpha")) {
      assertThatThrownBy(() -> storage.start(true)).hasMessageContaining("does not support SSL");
    }
  }

  private void assertRefusedBeforeAnyLogin(String url, String cause) {
    assertThatThrownBy(() -> PostgresStorage.at(url, null, "alpha").start(true))
        .isInstanceOf(UnfitDatabaseException.class)
        .hasMessageContainingAll(cause, "sslrootcert=FILE");
    assertThat(folder.resolve("pg/server.log")).content().doesNotContain("connection authorized");
  }

  private static void assertWorks(PostgresStorage storage) {
    storage.startOrCreate(true);
    try (Node node = new Node(storage)) {
      node.install(TOKEN);
      assertThat(node.write("door", 1, "granted")).isEqualTo(APPLIED);
      node.admit();
      assertThat(node.read("door")).isEqualTo("granted");
    }
  }
}
