package dev.rangefence.postgres;

import static dev.rangefence.postgres.Node.APPLIED;
import static dev.rangefence.postgres.Node.TOKEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Token;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.history.Sighting;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The locks that order writes, installs and upgrades, and that a stranger cannot take. */
@Timeout(120)
class LocksTest {
  private static final String WAITING = "select count(*) from pg_locks where not granted";

  /** How each write and install of 0.4.0 began. */
  private static final String OLD_CALL =
      "do $$ begin perform rangefence.unlock();"
          + " perform pg_advisory_xact_lock(rangefence.lock_id()); end $$";

  @TempDir static Path folder;
  private static LocalPostgres server;

  @BeforeAll
  static void startServer() throws IOException {
    server = Servers.start(folder.resolve("postgres"));
    server.sql(
        """
        create role stranger login;
        create table gate ();
        create function pause() returns trigger language plpgsql set lock_timeout = 0 as
          $$ begin lock public.gate in access share mode; return null; end $$
        """);
  }

  @AfterAll
  static void stopServer() {
    Servers.close(server);
  }

  @BeforeEach
  void startEmpty() {
    server.sql("drop schema if exists rangefence cascade");
  }

  @Test
  void aStrangerWithOurFormerAdvisoryLocksStallsNothing() throws SQLException {
    try (Connection _ =
            holding(
                server.url().replace("user=rangefence", "user=stranger"),
                "select pg_advisory_lock(x'52464e4300000000'::bigint + n) from generate_series(0,"
                    + " 99) n");
        Node node = new Node(server.url())) {
      assertThat(node.install(TOKEN)).isInstanceOf(InstallResult.Covered.class);
      assertThat(node.write("door", 1, "revoked")).isEqualTo(APPLIED);
      long instance = node.instance().id();
      assertThat(node.<Sighting>await(s -> s.beginLife(instance, 9, new Token(9))))
          .isInstanceOf(Sighting.Instance.class);
    }
    assertThat(
            server.sql(
                "select string_agg(prosrc, '') from pg_proc"
                    + " where pronamespace = 'rangefence'::regnamespace"))
        .contains("take_slot")
        .doesNotContain("advisory");
  }

  @Test
  void anInstallWaitsForAWriteThatHasReadItsGuard() throws SQLException {
    try (Node node = nodeThatPausesIn("objects");
        Connection gate = holding(server.url(), "lock public.gate")) {
      var write =
          blocked(() -> server.sql(call("write", "'{0}', '{83886081}', '{1}', '{k}', '{v}'")));
      var install = blocked(() -> server.sql(call("install", "'{0}', '{0}', '{6}', '{0}'")));
      gate.commit();

      write.join();
      install.join();
      assertThat(node.<Token>await(s -> s.highestToken())).isEqualTo(TOKEN.next());
    }
  }

  @Test
  void aWriteWaitsForAnInstallAndIsThenFenced() throws SQLException {
    try (Node node = nodeThatPausesIn("guards");
        Connection gate = holding(server.url(), "lock public.gate")) {
      var install = blocked(() -> node.install(TOKEN.next()));
      var write = blocked(() -> node.write("door", 1, "granted"));
      gate.commit();

      install.join();
      assertThat(write.join()).isInstanceOf(WriteResult.Fenced.class);
    }
  }

  @Test
  void anUpgradeWaitsForCallsOfTheOldRoutinesAndFailsThoseThatWaitedForIt() throws SQLException {
    new Node(server.url()).close();
    server.sql(
        """
        create or replace function rangefence.lock_id() returns bigint language sql immutable return 1;
        comment on schema rangefence is 'routines 12'
        """);
    try (Connection underWay = holding(server.url(), OLD_CALL)) {
      var upgraded = blocked(() -> new Node(server.url()));
      var late = blocked(() -> server.sql(OLD_CALL));
      underWay.commit();

      upgraded.join().close();
      assertThatThrownBy(late::join)
          .hasMessageMatching("(?s).*(just been replaced|holds a lock).*");
    }
  }

  private static Node nodeThatPausesIn(String table) {
    Node node = new Node(server.url());
    node.install(TOKEN);
    server.sql(
        "create trigger pause before insert on rangefence.%s execute function public.pause()"
            .formatted(table));
    return node;
  }

  private static String call(String procedure, String arguments) {
    return "call rangefence.%s(rangefence.instance(), '{}', %s)".formatted(procedure, arguments);
  }

  /** Starts {@code work}, and returns once it waits for a lock. */
  private static <T> CompletableFuture<T> blocked(Supplier<T> work) {
    String before = server.sql(WAITING);
    CompletableFuture<T> done = CompletableFuture.supplyAsync(work, Thread.ofPlatform()::start);
    Servers.await(() -> done.isDone() || !server.sql(WAITING).equals(before));
    assertThat(done).isNotCompleted();
    return done;
  }

  private static Connection holding(String url, String sql) throws SQLException {
    Connection connection = DriverManager.getConnection(url);
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.execute("set idle_in_transaction_session_timeout = '150s'; " + sql);
    }
    return connection;
  }
}
