package dev.rangefence.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.net.Loops;
import dev.rangefence.postgres.Changes.Install;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.history.Sighting;
import dev.rangefence.testkit.Installed;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What stands around a production database: standbys, poolers, and others' settings. */
@Timeout(120)
class PoolersAndSettingsTest {
  private static final Path POOLER = Path.of("/usr/sbin/pgbouncer");
  private static final Key KEY = Key.of("grant");
  private static final Token TOKEN = new Token(5);
  private static final Bytes YES = Bytes.utf8("yes");
  private static final Write GRANT = Write.of(KEY, Version.of(TOKEN, 1), YES);
  private static final String ABSENT_STANDBY = "synchronous_standby_names=absent";

  @TempDir Path folder;

  @AutoClose private final Loops loops = new Loops("test", 1);
  private LocalPostgres server;
  private Store store;

  @BeforeEach
  void createSchemaAndInstall() throws IOException {
    server = Servers.start(folder.resolve("first"));
    try (var _ = open(server.url())) {
      await(s -> s.install(Interval.ALL, TOKEN, HolderId.NOBODY));
    }
  }

  @AfterEach
  void stop() {
    if (server != null) {
      server.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "local", "remote_write"})
  void aCommitThatTheStandbyLacksIsNeverConfirmed(String level) throws SQLException {
    restart(
        ABSENT_STANDBY,
        "synchronous_commit=" + level,
        "statement_timeout=500ms",
        "client_min_messages=error");

    try (SqlSession session = Servers.session(server)) {
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> Changes.write(session, List.of(Changes.Run.of(GRANT))))
            .hasMessageContaining("standby has not confirmed");
      }
      List<Install> install = List.of(new Install(Interval.ALL, TOKEN.next(), HolderId.NOBODY));
      assertThatThrownBy(() -> Changes.install(session, install))
          .hasMessageContaining("standby has not confirmed");
    }
  }

  @Test
  void aWriteThatWaitsForTheStandbyIsInDoubtAndUnseen() {
    restart(ABSENT_STANDBY, "statement_timeout=500ms");

    try (var _ = open(server.url())) {
      assertThat(write(GRANT)).isEqualTo(new WriteResult.Doubtful());
      assertThat(read(KEY)).isEqualTo(Stored.ABSENT);
    }
  }

  @Test
  void aStandbyThatCannotConnectForWantOfSendersIsNotSkipped() {
    restart("max_wal_senders=0");
    try (Node running = new Node(server.url())) {
      assertThat(running.write("door", 1, "granted")).isEqualTo(Node.APPLIED);
      restart(ABSENT_STANDBY, "max_wal_senders=0");
      assertThat(running.look().objection(CommitLevel.NONE)).contains("max_wal_senders is 0");
      long instance = Long.parseLong(server.sql("select rangefence.instance()"));
      running.store.gate().follow(new Ruling.Open(instance, CommitLevel.NONE));

      assertThat(running.write("door", 2, "revoked"))
          .isInstanceOfSatisfying(
              WriteResult.Refused.class,
              refused -> assertThat(refused.cause()).contains("max_wal_senders is 0"));
      assertThat(running.install(TOKEN.next())).isEqualTo(new InstallResult.Retry());
    }
    assertThatThrownBy(() -> open(server.url())).hasMessageContaining("max_wal_senders is 0");
  }

  @Test
  void eachNewInstanceIsCheckedAsAtAStart() {
    try (Node running = new Node(server.url())) {
      restart("synchronous_commit=off");
      assertThat(running.look().objection(CommitLevel.NONE)).contains("synchronous_commit is off");
    }
  }

  @Test
  void aReadOnlyPrimaryIsFoundBehindAStandby() throws IOException {
    server.backUpTo(folder.resolve("second"), true);
    restart("default_transaction_read_only=on");

    try (LocalPostgres standby = Servers.start(folder.resolve("second"));
        Node node = new Node(server.url().replace("//", "//127.0.0.1:" + standby.port() + ","))) {
      long instance = node.instance().id();
      assertThat(node.<Sighting>await(s -> s.admit(instance, 0, TOKEN.next())))
          .isInstanceOf(Sighting.Instance.class);
      assertThat(node.read("door")).isNull();
    }
  }

  @Test
  void theServerEndsASessionWhoseMachineIsSilentForHalfAMinute() throws SQLException {
    try (Connection session = Connections.to(server.url(), null).getConnection();
        Statement statement = session.createStatement();
        ResultSet seconds =
            statement.executeQuery(
                """
                select current_setting('tcp_keepalives_idle')::int
                  + current_setting('tcp_keepalives_interval')::int
                  * current_setting('tcp_keepalives_count')::int
                """)) {
      assertThat(seconds.next()).isTrue();
      assertThat(seconds.getInt(1)).isEqualTo(30);
    }
  }

  @Test
  void aLifeBeginsOnAReadOnlyPrimary() {
    new Node(server.url()).close();
    restart("default_transaction_read_only=on");

    try (Node node = new Node(server.url())) {
      long instance = node.instance().id();
      assertThat(node.<Sighting>await(s -> s.beginLife(instance, 9, TOKEN.next())))
          .isInstanceOf(Sighting.Instance.class);
    }
  }

  @Test
  void aRequestOutwaitsALoginThatIsUnderWay() {
    try (Node node = new Node(server.url())) {
      server.sql("alter system set pre_auth_delay = 2");
      server.sql("select pg_reload_conf()");
      assertThat(node.storage.lanes().writes.offer(Changes.Run.of(GRANT)).answer.join().answer())
          .isEqualTo(Node.APPLIED);
    }
  }

  @Test
  void aDatabaseThatIsDownIsAProblem() {
    try (Node node = new Node(server.url())) {
      server.close();
      for (int look = 0; look < 3; look++) {
        node.await(RestorableStore::look);
      }
      assertThat(node.store.gate().problem()).get().asString().contains("does not answer");

      server = LocalPostgres.start(folder.resolve("first"), server.port(), List.of());
      node.admit();
      assertThat(node.store.gate().problem()).isEmpty();
    }
  }

  @Test
  void aCacheServerWithTheWrongDatabaseCreatesNothingThereAndSaysWhatToCheck() {
    PostgresStorage astray =
        PostgresStorage.at(server.url().replace("/postgres?", "/template1?"), null, "alpha");
    astray.start(false);

    try (Node node = new Node(astray)) {
      assertThat(node.look().objection(CommitLevel.NONE)).contains("is missing", "store's address");
    }
  }

  @Test
  void olderRoutinesAreReplacedAndItsDataKept() {
    try (var _ = open(server.url())) {
      write(GRANT);
    }
    server.sql(
        """
        comment on schema rangefence is null;
        create or replace function rangefence.unlock() returns void language plpgsql as
          $$ begin perform set_config('rangefence.guarded', 'yes', true); end $$
        """);
    assertThatThrownBy(() -> PostgresStorage.connect(server.url(), null, "beta"))
        .hasMessageContaining("belong to cluster 'alpha'");

    try (var _ = open(server.url())) {
      assertThat(read(KEY)).isEqualTo(new Stored(GRANT.version(), YES));
      assertThat(server.sql("select prosrc from pg_proc where proname = 'unlock'"))
          .contains("remote_write");
    }
  }

  @Test
  void ofSeveralHostsItUsesThePrimary() throws IOException {
    Path second = folder.resolve("second");
    Servers.start(second).close();
    Files.createFile(second.resolve("data/standby.signal"));

    try (LocalPostgres standby = Servers.start(second);
        var _ = open(server.url().replace("//", "//127.0.0.1:" + standby.port() + ","))) {
      assertThat(write(GRANT)).isEqualTo(new WriteResult.Applied());
      assertThat(read(KEY).value()).isEqualTo(YES);
    }
  }

  /** The second pooler resets a session after each transaction, so every call meets a new one. */
  @ParameterizedTest
  @ValueSource(strings = {"default_pool_size = 2", "server_reset_query_always = 1"})
  void aPoolerThatSharesSessionsAmongAllCallsChangesNoAnswer(String setting) throws Exception {
    restart("default_transaction_isolation=serializable");
    int port = Servers.freePort();
    Process pooler = startPooler(port, setting);
    try (var _ = open(server.url().replace(":" + server.port(), ":" + port))) {
      List<Key> keys = IntStream.range(0, 50).mapToObj(i -> Key.of("key-" + i)).toList();
      for (Token token = TOKEN; token.value() < 15; token = token.next()) {
        Token current = token;
        Version version = Version.of(token, 1);
        assertThat(
                this.<InstallResult>await(s -> s.install(Interval.ALL, current, HolderId.NOBODY)))
            .isEqualTo(
                new InstallResult.Covered(
                    Interval.ALL, current.equals(TOKEN) ? TOKEN : new Token(current.value() - 1)));
        List<CompletableFuture<Stored>> answers = new ArrayList<>();
        for (Key key : keys) {
          answers.add(start(s -> s.write(key, version, key.bytes()).thenCompose(_ -> s.read(key))));
        }
        assertThat(answers)
            .map(CompletableFuture::join)
            .isEqualTo(keys.stream().map(key -> new Stored(version, key.bytes())).toList());
        assertThat(this.<List<Version>>await(s -> s.versions(keys))).containsOnly(version);
      }
    } finally {
      pooler.destroyForcibly().waitFor();
    }
  }

  @Test
  void behindAPoolerOurSettingsApplyToOurCallsAndReachNoOtherClient() throws Exception {
    restart("default_transaction_isolation=serializable");
    int port = Servers.freePort();
    Process pooler = startPooler(port, "default_pool_size = 1");
    String url = server.url().replace(":" + server.port(), ":" + port);
    try (Connection neighbour = DriverManager.getConnection(url + "&prepareThreshold=0");
        Connection administrator = DriverManager.getConnection(server.url());
        Statement locking = administrator.createStatement()) {
      String before = settingsOf(neighbour);
      try (Node node = new Node(url)) {
        node.install(TOKEN);
        assertThat(node.write("door", 1, "granted")).isEqualTo(Node.APPLIED);
        assertThat(node.<KeyPage>await(s -> s.list(Key.of("door"), null, 1)).entries()).hasSize(1);
        long instance = node.instance().id();
        assertThat(settingsOf(neighbour)).isEqualTo(before);

        locking.execute("begin; lock table rangefence.objects");
        assertThatThrownBy(() -> node.read("door")).hasMessageContaining("lock timeout");
        locking.execute("rollback");

        assertThat(node.<Sighting>await(s -> s.beginLife(instance, 9, new Token(9))))
            .isInstanceOf(Sighting.Instance.class);
      }
      assertThat(settingsOf(neighbour)).isEqualTo(before);
    } finally {
      pooler.destroyForcibly().waitFor();
    }
  }

  private static String settingsOf(Connection session) throws SQLException {
    try (Statement statement = session.createStatement();
        ResultSet row =
            statement.executeQuery(
                "select string_agg(name || setting, ' ') from pg_settings where name !~ '^plpg'")) {
      assertThat(row.next()).isTrue();
      return row.getString(1);
    }
  }

  @Test
  void aMalformedAddressIsNotLoggedWithItsPassword() {
    List<String> logged = new ArrayList<>();
    Logger driver = Logger.getLogger("org.postgresql.Driver");
    driver.setFilter(line -> !logged.add(Arrays.toString(line.getParameters())));
    try {
      for (String rest :
          List.of("db:5432?password=hunter2", "db/a/b?password=hunter2", "me:hunter2@db/a")) {
        assertThatThrownBy(() -> open("jdbc:postgresql://" + rest))
            .hasMessageStartingWith("expected jdbc:postgresql://");
      }
    } finally {
      driver.setFilter(null);
    }
    assertThat(logged).isNotEmpty().noneMatch(line -> line.contains("hunter2"));
  }

  private Process startPooler(int port, String setting) throws IOException, InterruptedException {
    Installed.require(Files.isExecutable(POOLER), "PgBouncer");
    Path users = Files.writeString(folder.resolve("users"), "\"rangefence\" \"\"\n");
    Path settings =
        Files.writeString(
            folder.resolve("pgbouncer.ini"),
            """
            [databases]
            postgres = host=127.0.0.1 port=%d
            [pgbouncer]
            listen_addr = 127.0.0.1
            listen_port = %d
            unix_socket_dir =
            auth_type = trust
            auth_file = %s
            pool_mode = transaction
            default_pool_size = 2
            ignore_startup_parameters = extra_float_digits
            %s
            %s
            """
                .formatted(
                    server.port(),
                    port,
                    users,
                    setting,
                    "root".equals(System.getProperty("user.name")) ? "user = nobody" : ""));
    Process pooler =
        new ProcessBuilder(POOLER.toString(), settings.toString())
            .redirectError(folder.resolve("pgbouncer.log").toFile())
            .start();
    while (pooler.isAlive()) {
      try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
        return pooler;
      } catch (ConnectException notYet) {
        Thread.sleep(20);
      }
    }
    throw new AssertionError(Files.readString(folder.resolve("pgbouncer.log")));
  }

  private void restart(String... settings) {
    server.close();
    server = LocalPostgres.start(folder.resolve("first"), server.port(), List.of(), settings);
  }

  private PostgresStorage open(String url) {
    PostgresStorage storage = PostgresStorage.connect(url, null, "alpha");
    store = storage.open(loops.next());
    return storage;
  }

  private WriteResult write(Write write) {
    return await(s -> s.write(write));
  }

  private Stored read(Key key) {
    return await(s -> s.read(key));
  }

  private <T> T await(Function<Store, CompletableFuture<T>> call) {
    return start(call).join();
  }

  private <T> CompletableFuture<T> start(Function<Store, CompletableFuture<T>> call) {
    return CompletableFuture.completedFuture(store).thenComposeAsync(call, loops.next());
  }
}
