package dev.rangefence.postgres;

import static dev.rangefence.postgres.Node.APPLIED;
import static dev.rangefence.postgres.Node.TOKEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Key;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.history.Sighting;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the people who run a database do to it, none of which is damage. */
@Timeout(120)
class MaintenanceTest {
  @TempDir Path folder;

  private LocalPostgres server;
  private Node node;

  @BeforeEach
  void grant() throws IOException {
    server = Servers.start(folder.resolve("postgres"));
    node = new Node(server.url());
    node.install(TOKEN);
    assertThat(node.write("door", 1, "granted")).isEqualTo(APPLIED);
  }

  @AfterEach
  void stop() {
    Servers.close(node, server);
  }

  /** A rebuild swaps names as this does. The held snapshot stands for one statement's. */
  @Test
  void anIndexThatIsSwappedDuringALookIsNotMissing() throws SQLException {
    try (Connection connection = Connections.to(server.url(), null).connectTo(0);
        Statement look = connection.createStatement()) {
      look.execute("begin isolation level repeatable read; select from pg_class limit 1");
      server.sql(
          """
          alter index rangefence.tombstones rename to old;
          create index tombstones on rangefence.objects (pos) where value is null
          """);

      ResultSet defect = look.executeQuery("select " + Defects.OF_ANY_FORMAT);
      defect.next();
      assertThat(defect.getString(1)).isNull();
    }
  }

  /** A transaction holds the command's locks for as long as a large table would. */
  @Test
  @ExpectedToFail(
      value = "PostgreSQL lets no query past their locks",
      withExceptions = CompletionException.class)
  void aMissIsAnsweredDuringMaintenanceThatLocks() throws SQLException {
    try (Connection connection = Connections.to(server.url(), null).connectTo(0);
        Statement maintenance = connection.createStatement()) {
      maintenance.execute("begin; reindex table rangefence.objects");

      assertThat(node.read("door")).isEqualTo("granted");
    }
  }

  @Test
  @ExpectedToFail(
      value = "it passes every row version that PostgreSQL keeps for the transaction",
      withExceptions = AssertionError.class)
  void aLongTransactionAddsNothingToAListingsWork() throws SQLException {
    try (Connection connection = Connections.to(server.url(), null).connectTo(0);
        Statement report = connection.createStatement()) {
      report.execute("begin isolation level repeatable read; select from rangefence.objects");
      for (int sequence = 2; sequence < 100; sequence++) {
        node.write("door", sequence, "granted " + sequence);
      }

      String entriesPassed =
          server.sql(
              """
              select pg_stat_get_xact_tuples_returned('rangefence.keys_by_head'::regclass) - count(*)
              from rangefence.list(%d, 'a', 'z', 10)
              """
                  .formatted(Key.of("door").position()));
      assertThat(entriesPassed).isEqualTo("0");
    }
  }

  @Test
  void anIndexThatIsDroppedIsMissingAndNobodyIsToldToDropMore() {
    server.sql("drop index rangefence.tombstones");

    assertThat(node.look().objection(node.store.gate().level()))
        .contains("lacks tombstones")
        .doesNotContain("drop");
  }

  @Test
  void noLimitOfTheDatabasesEndsASessionOfOurs() throws SQLException {
    String limits = "from pg_settings where name like '%\\_timeout' and context = 'user'";
    String lifted =
        "'statement_timeout', 'idle_session_timeout', 'transaction_timeout'"; // The last is of 17.
    server.sql(
        "do $$ declare n text; begin for n in select name %s and name in (%s) loop"
                .formatted(limits, lifted)
            + " execute format('alter database postgres set %I = 60000', n); end loop; end $$");

    try (Connection connection = Connections.to(server.url(), null).getConnection();
        Statement query = connection.createStatement();
        ResultSet row =
            query.executeQuery(
                "select max(setting::int) %s and name in (%s)".formatted(limits, lifted))) {
      row.next();
      assertThat(row.getInt(1)).isZero();
    }
  }

  @Test
  void aCacheServerThatStartsWhileItIsAwayWaitsAndSaysWhy() {
    var cluster = node.storage.clusterId().join();
    server.close();
    PostgresStorage storage = PostgresStorage.at(server.url(), null, "alpha");
    storage.startOrAwait(false);
    storage.belongTo(cluster);
    try (Node waiting = new Node(storage)) {
      for (int look = 0; look < 3; look++) {
        assertThat(waiting.<Sighting>await(s -> s.look())).isInstanceOf(Sighting.Unreachable.class);
      }
      assertThat(waiting.store.gate().problem()).get().asString().contains("does not answer");

      server = LocalPostgres.start(folder.resolve("postgres"), server.port(), List.of());
      waiting.admit();
      assertThat(waiting.read("door")).isEqualTo("granted");
    }
  }

  @Test
  void aCacheServerDoesNotWaitForAUserThatDoesNotExist() {
    PostgresStorage storage = PostgresStorage.at(server.url() + "x", null, "alpha");

    assertThatThrownBy(() -> storage.startOrAwait(false)).hasMessageContaining("rangefencex");
  }

  @Test
  void aServerThatGetsNoConnectionSaysSoUntilItHasOne() {
    server.sql("create role limited login in role rangefence");
    try (Node limited = new Node(server.url().replace("user=rangefence", "user=limited"))) {
      limited.look();
      server.sql("alter role limited connection limit 1");
      limited.storage.belongTo(new ClusterId(1, 1)); // It empties the pool.
      limited.storage.belongTo(node.storage.clusterId().join());
      limited.admit();

      assertThatThrownBy(() -> limited.read("door")).hasMessageContaining("too many connections");
      assertThat(limited.storage.trouble()).get().asString().contains("too many connections");

      server.sql("alter role limited connection limit -1");
      Servers.await(() -> limited.storage.trouble().isEmpty());
    }
  }

  @Test
  void theAddressKeepsItsApplicationNameAndIsToldOfWhatIsReplaced() {
    String url = server.url() + "&ApplicationName=shop&socketTimeout=0&sslmode=disable";

    assertThat(Connections.to(url, null).getApplicationName()).isEqualTo("shop");
    assertThat(Connections.overriddenIn(url)).containsExactly("socketTimeout");
    assertThat(Connections.overriddenIn(server.url())).isEmpty();
  }
}
