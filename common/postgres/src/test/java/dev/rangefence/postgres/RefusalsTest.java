package dev.rangefence.postgres;

import static dev.rangefence.postgres.Node.APPLIED;
import static dev.rangefence.postgres.Node.TOKEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.postgres.Changes.Run;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.WriteResult.Reason;
import dev.rangefence.store.history.Sighting;
import dev.rangefence.store.history.Sighting.Instance;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a database's administrator may do to it, while a user with few rights writes. */
@Timeout(120)
class RefusalsTest {
  private static final String SESSIONS = " from pg_stat_activity where usename = 'app'";
  private static final String ALLOWED =
      "create table rangefence.allowed (value bytea primary key);"
          + " insert into rangefence.allowed values ('old'), ('good');"
          + " alter table rangefence.objects add foreign key (value) references rangefence.allowed";

  @TempDir static Path folder;
  private static LocalPostgres server;

  @AutoClose private Node node;

  @BeforeAll
  static void startServer() throws IOException {
    server = Servers.start(folder.resolve("postgres"), "wal_level=logical");
    server.sql(
        """
        create role app; grant create on database postgres to app;
        create function fail() returns trigger language plpgsql as
          $$ begin raise exception E'no\\r\\n+OK' using errcode = tg_argv[0]; end $$;
        create function skip() returns trigger language plpgsql as $$ begin return null; end $$
        """);
  }

  @AfterAll
  static void stopServer() {
    Servers.close(server);
  }

  @BeforeEach
  void startEmpty() {
    server.sql(
        "drop publication if exists p; drop schema if exists rangefence cascade;"
            + " alter role app login; alter role app reset all");
    node = new Node(server.url().replace("user=rangefence", "user=app"));
    node.install(TOKEN);
    assertThat(node.write("key", 1, "old")).isEqualTo(APPLIED);
  }

  @Test
  void everyKindOfChangeWorksWhileAllTablesArePublished() {
    server.sql("create publication p for all tables");

    assertThat(node.write("key", 2, "new")).isEqualTo(APPLIED);
    assertThat(node.write("key", 3, null)).isEqualTo(APPLIED);
    assertThat(node.install(TOKEN.next()))
        .isEqualTo(new InstallResult.Covered(Interval.ALL, TOKEN));
    assertThat(node.write("key", 4, "late")).isInstanceOf(WriteResult.Fenced.class);
    Servers.await(
        () -> server.sql("select count(*) from rangefence.objects where version > 1").equals("0"));
    long instance = node.instance().id();
    assertThat(node.<Sighting>await(s -> s.beginLife(instance, 9, new Token(9))))
        .isInstanceOf(Instance.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          REJECTED    | replica identity  | create publication p for all tables; alter table rangefence.objects replica identity nothing
          REJECTED    | permission denied | revoke insert on rangefence.objects from app
          REJECTED    | permission denied | revoke execute on procedure rangefence.write from app, public
          REJECTED    | row-level security | alter table rangefence.guards enable row level security, force row level security
          REJECTED    | constraint "short" | alter table rangefence.objects add constraint short check (version % 2 = 1)
          REJECTED    | no +OK            | create constraint trigger t after update on rangefence.objects initially deferred for each row execute function fail('P0001')
          DISK_FULL   | SQLSTATE 53100    | create trigger t before update on rangefence.objects execute function fail('53100')
          UNAVAILABLE | SQLSTATE 57014    | create trigger t before update on rangefence.objects execute function fail('57014')
          """)
  void anErrorBeforeTheCommitIsARefusalThatNamesItsCause(Reason reason, String cause, String sql) {
    server.sql(sql);

    assertRefused(node.write("key", 2, "secret"), reason, cause);
    assertThat(node.read("key")).isEqualTo("old");
  }

  @ParameterizedTest
  @CsvSource({
    "set default_transaction_read_only = on, read-only transaction",
    "set synchronous_commit = off, synchronous_commit must be on",
    "nologin, not permitted to log in"
  })
  void anErrorFromTheUsersSettingsIsARefusalThatNamesItsCause(String change, String cause) {
    server.sql("alter role app " + change);
    server.sql("select count(pg_terminate_backend(pid, 10000))" + SESSIONS);
    // A call on a connection that has just been cut off may be in doubt.
    Servers.await(() ->
        node.write("key", 2, "secret") instanceof WriteResult.Refused(Reason reason, _)
            && reason == Reason.REJECTED);

    assertRefused(node.write("key", 2, "secret"), Reason.REJECTED, cause);
  }

  @Test
  void anotherProgramsLockIsARefusalThatNamesItsCause() throws SQLException {
    try (Connection other = DriverManager.getConnection(server.url());
        Statement statement = other.createStatement()) {
      other.setAutoCommit(false);
      statement.execute("lock table rangefence.objects in share mode");

      assertRefused(node.write("key", 2, "secret"), Reason.REJECTED, "holds a lock");
    }
  }

  @Test
  void aLockedRowIsNamedAndHoldsUpNoOtherKey() throws SQLException, NotApplied {
    try (Connection other = DriverManager.getConnection(server.url());
        Statement statement = other.createStatement();
        SqlSession session = Servers.session(server)) {
      other.setAutoCommit(false);
      statement.execute("select from rangefence.objects for update");

      List<Run> writes =
          Stream.of("key", "other").map(key -> Run.of(put(key, 2, "secret"))).toList();
      List<WriteResult> results = Changes.write(session, writes).results();
      assertRefused(results.getFirst(), Reason.REJECTED, "holds a lock on a key's row");
      assertThat(results.getLast()).isEqualTo(APPLIED);
    }
  }

  /** Ways in which other programs forbid the value 'bad'. */
  static Stream<String> rules() {
    String trigger =
        "create trigger t before insert or update on rangefence.objects for each row"
            + " when (new.value = 'bad') execute function ";
    return Stream.of(
        "alter table rangefence.objects add check (value <> 'bad')",
        trigger + "fail('42501')",
        trigger + "skip()",
        "create index on rangefence.objects ((1 / (value <> 'bad')::int))",
        ALLOWED + " initially deferred");
  }

  @ParameterizedTest
  @MethodSource("rules")
  void aWriteThatIsOverwrittenAtOnceMustStillPass(String rule) {
    server.sql(rule);

    assertRefused(writeInTurn("good", "bad", "good"), Reason.REJECTED, "PostgreSQL");
    assertRefused(writeInTurn("good", "bad"), Reason.REJECTED, "PostgreSQL");
    assertThat(node.read("key")).isEqualTo("old");
    assertThat(writeInTurn("good", "old", "good")).isEqualTo(APPLIED);
    assertThat(writeInTurn("good", "old", "good")).as("a resend").isEqualTo(APPLIED);
    assertThat(node.read("key")).isEqualTo("good");
    assertThat(server.sql("select count(*) from rangefence.refused")).isEqualTo("0");
  }

  @Test
  void aLockOnARowThatOneWriteRefersToHoldsUpNoOther() throws SQLException, NotApplied {
    server.sql(ALLOWED + "; insert into rangefence.allowed values ('held')");
    try (Connection other = DriverManager.getConnection(server.url());
        Statement statement = other.createStatement();
        SqlSession session = Servers.session(server)) {
      other.setAutoCommit(false);
      statement.execute("select from rangefence.allowed where value = 'held' for update");

      Run held = Run.of(put("key", 2, "good"), put("key", 3, "held"), put("key", 4, "good"));
      Run free = Run.of(put("free", 5, "old"), put("free", 6, "good"));
      List<WriteResult> results = Changes.write(session, List.of(held, free)).results();
      assertRefused(results.getFirst(), Reason.REJECTED, "holds a lock");
      assertThat(results.getLast()).isEqualTo(APPLIED);
    }
    assertThat(node.read("key")).isEqualTo("old");
    assertThat(node.read("free")).isEqualTo("good");
  }

  /** Each version would slow the key's later writes while a long snapshot lasts. */
  @Test
  void withNoRuleOnTheTableOnlyTheLastWriteLeavesARowVersion() {
    String place = "select (ctid::text::point)[1]::int from rangefence.objects where key = 'key'";
    int before = Integer.parseInt(server.sql(place));

    assertThat(writeInTurn("a", "b", "c")).isEqualTo(APPLIED);
    assertThat(node.read("key")).isEqualTo("c");
    assertThat(Integer.parseInt(server.sql(place))).isEqualTo(before + 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "alter table rangefence.objects add check (value <> 'bad')",
        "create index on rangefence.objects (length(value))",
        ALLOWED + " initially deferred"
      })
  void aConstraintLeavesALongSnapshotOnlyTheLastWritesRowVersion(String rule) throws SQLException {
    server.sql(rule + "; create extension if not exists pageinspect");
    String versions =
        "select count(t_data) from heap_page_items(get_raw_page('rangefence.objects', 0))";
    try (Connection other = DriverManager.getConnection(server.url());
        Statement statement = other.createStatement()) {
      statement.execute("begin isolation level repeatable read; select from rangefence.objects");
      int before = Integer.parseInt(server.sql(versions));

      assertThat(writeInTurn("good", "old", "good")).isEqualTo(APPLIED);

      server.sql("vacuum (freeze) rangefence.objects");
      assertThat(Integer.parseInt(server.sql(versions))).isEqualTo(before + 1);
    }
  }

  @Test
  void whatATriggerDoesForEachWriteLasts() {
    onEachUpdate("insert into rangefence.seen values (new.value)");
    server.sql("create table rangefence.seen (value bytea); grant all on rangefence.seen to app");

    assertThat(writeInTurn("a", "b", "c")).isEqualTo(APPLIED);
    assertThat(server.sql("select count(*) from rangefence.seen")).isEqualTo("3");
  }

  @Test
  @ExpectedToFail(
      value = "the trigger runs for each write in turn, which takes longer than they may wait",
      withExceptions = AssertionError.class)
  void aHotKeysWritesPassASlowTrigger() {
    onEachUpdate("perform pg_sleep(0.05)");

    assertThat(writeInTurn(Collections.nCopies(128, "new").toArray(String[]::new)))
        .isEqualTo(APPLIED);
  }

  private static void onEachUpdate(String step) {
    server.sql(
        """
        create function rangefence.own() returns trigger language plpgsql as
          $$ begin %s; return new; end $$;
        create trigger t before update on rangefence.objects for each row
          execute function rangefence.own()
        """
            .formatted(step));
  }

  private WriteResult writeInTurn(String... values) {
    List<Write> writes =
        IntStream.range(0, values.length).mapToObj(i -> put("key", 2 + i, values[i])).toList();
    return node.await(store -> store.writeInTurn(writes, 0));
  }

  private static Write put(String key, int sequence, String value) {
    return Write.of(Key.of(key), Version.of(TOKEN, sequence), Bytes.utf8(value));
  }

  @ParameterizedTest
  @MethodSource("rules")
  void aWriteThatIsRejectedTakesNoOtherWithIt(String rule) {
    server.sql(rule);

    List<CompletableFuture<WriteResult>> writes =
        IntStream.range(0, 200)
            .mapToObj(i -> node.startWrite("key-" + i, 2, i % 50 == 7 ? "bad" : "good"))
            .toList();

    for (int i = 0; i < writes.size(); i++) {
      assertThat(writes.get(i).join().equals(APPLIED)).as("write " + i).isEqualTo(i % 50 != 7);
    }
  }

  @Test
  void anErrorAfterTheCommitIsNoRefusal() {
    String source = server.sql("select pg_get_functiondef('rangefence.write'::regproc)");
    server.sql(source.replace("  commit;\nend", "  commit; raise exception 'late';\nend"));

    assertThat(node.write("key", 2, "new")).isEqualTo(new WriteResult.Doubtful());
    assertThat(node.read("key")).isEqualTo("new");
  }

  @Test
  void aReadThatIsRejectedNamesItsCauseToo() {
    server.sql("revoke select on rangefence.objects from app");

    assertThatThrownBy(() -> node.read("key"))
        .cause()
        .hasMessageContaining("permission denied")
        .isInstanceOfSatisfying(StoreUnavailable.class, e -> assertThat(e.isRejected()).isTrue());
  }

  private static void assertRefused(WriteResult result, Reason reason, String cause) {
    assertThat(result)
        .isInstanceOfSatisfying(
            WriteResult.Refused.class,
            refused -> {
              assertThat(refused.cause()).contains(cause).doesNotContain("\n", "736563726574");
              assertThat(refused.reason()).isEqualTo(reason);
            });
  }
}
