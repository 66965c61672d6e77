package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.net.internal.SystemClock;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.postgres.Primary;
import dev.rangefence.store.FrontedStore;
import dev.rangefence.store.FrontedStore.Filled;
import dev.rangefence.store.FrontedStore.Standing;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * A real PostgreSQL, whose table {@code grants} an ordinary role has fronted as {@code acl}. The
 * test plays the relay, a round at a time. A closing waits for a lock that the test may hold, in
 * place of its 2.3 s.
 */
abstract class Stage implements FrontedStore.Owners {
  static final ClusterId CLUSTER = new ClusterId(1, 77);

  /** It changes the row each time, since an update that does not drops nothing. */
  static final String REVOKE =
      "update grants set privilege = case privilege when 'none' then 'none again' else 'none' end"
          + " where securable = 1";

  private static final int CLOSING_LOCK = 4242;
  private static final AtomicInteger DATABASES = new AtomicInteger();

  @TempDir static Path folder;
  static ReservedPorts ports;
  static LocalPostgres server;

  final String databaseName = "db" + DATABASES.incrementAndGet();
  final List<String> dropped = new ArrayList<>();

  /** The drops of these keys complete when the test says so. */
  final Map<String, CompletableFuture<Void>> heldDrops = new HashMap<>();

  private final List<AutoCloseable> opened = new ArrayList<>();
  private ClusterId relayed = CLUSTER;
  Session owner;
  Session superuser;
  Session relay;
  Rounds rounds;
  FrontAdmin admin;
  FrontedDatabase cache;

  @BeforeAll
  static void startServer() {
    ports = ReservedPorts.any(2);
    server = start("primary", 0);
    server.sql("create role owner login; create role writer login");
  }

  static LocalPostgres start(String name, int port, String... settings) {
    String all = "fsync=off\nmax_prepared_transactions=4\n" + String.join("\n", settings);
    return LocalPostgres.start(folder.resolve(name), ports.port(port), List.of(), all);
  }

  @AfterAll
  static void stopServer() {
    server.close();
    ports.close();
  }

  @BeforeEach
  void frontATable() throws SQLException {
    startAfresh();
    admin = keep(new FrontAdmin(url("owner")));
    owner.run(
        """
        create table grants(securable int, grantee text, privilege text, note text);
        insert into grants values (1, 'alice', 'read'), (2, 'bob', 'read');
        grant all on grants to writer
        """);
    setUp();
    addAcl();
    sit(CLUSTER);
    reopen();
  }

  /** Runs "front setup". Writers then wait for as long as the test's relay takes. */
  final void setUp() throws SQLException {
    superuser.run(Schemas.guardFor("owner"));
    rewrite(
        "nap",
        "pg_sleep(0.05)",
        "pg_advisory_lock_shared(%d), pg_advisory_unlock_shared(%<d)".formatted(CLOSING_LOCK));
    rewrite("patience", "00:00:10", "01:00:00");
    setUptime(0);
  }

  /** Holds the machine's uptime, in hundredths of a second. 0 says that it cannot be read. */
  final void setUptime(int uptime) throws SQLException {
    superuser.run(
        "create or replace function rangefence_guard.uptime() returns bigint language sql return "
            + uptime);
  }

  void addAcl() {
    admin.add("acl", "grants", List.of("securable"), List.of("grantee", "privilege"));
  }

  final void removeAndUninstall(String lastName) {
    admin.remove(lastName);
    admin.uninstall();
  }

  /** Fronts the columns that the table has now, or its key's if there is no such table. */
  final void addAllColumns(String name, String table, List<String> by) throws SQLException {
    String columns =
        """
        select string_agg(quote_ident(attname), ',' order by attnum) from pg_attribute
        where attrelid = to_regclass(?::text) and attnum > 0 and not attisdropped
        """;
    admin.add(
        name, table, by, owner.text(columns, table).map(it -> List.of(it.split(","))).orElse(by));
  }

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  final void rewrite(String function, String old, String replacement) throws SQLException {
    String text =
        owner
            .text(
                "select string_agg(pg_get_functiondef(oid), ';' order by oid desc) from pg_proc"
                    + " where proname = ?",
                function)
            .orElseThrow();
    assertThat(text).contains(old);
    superuser.run(text.replace(old, replacement));
  }

  /** Has the database's routine do every read, as it does those that have no shortcut. */
  final void dropShortcuts() throws SQLException {
    superuser.run("drop function rangefence_front.shortcut");
  }

  final String url(String user) {
    return "jdbc:postgresql://127.0.0.1:" + server.port() + "/" + databaseName + "?user=" + user;
  }

  static FrontedDatabase serverOf(String url) {
    return ofANewCluster(new FrontedDatabase(url, false, SystemClock.INSTANCE));
  }

  /** It records the database that it first reads, and visits no host. */
  static FrontedDatabase ofANewCluster(FrontedDatabase server) {
    server.succession().use(new MemoryRegister(CLUSTER));
    return server;
  }

  final <T extends AutoCloseable> T keep(T closeable) {
    opened.add(closeable);
    return closeable;
  }

  final Session login(String user) throws SQLException {
    Session session = keep(new Session(Primary.at(url(user), false), false));
    session.run("reset all");
    return session;
  }

  final void sit(ClusterId cluster) throws SQLException {
    relay = login("owner");
    assertThat(relay.text("select rangefence_front.sit('cache-1')")).contains("t");
    relayed = cluster;
    rounds = new Rounds(relay, this, cluster);
  }

  final void reopen() throws SQLException {
    relay.run("select rangefence_front.tend(?, null)", relayed.random());
  }

  final void holdClosings() throws SQLException {
    superuser.run("select pg_advisory_lock(?)", CLOSING_LOCK);
  }

  final void releaseClosings() throws SQLException {
    superuser.run("select pg_advisory_unlock(?)", CLOSING_LOCK);
  }

  final void awaitClosing() throws SQLException {
    await("exists (select from pg_locks where not granted and objid = " + CLOSING_LOCK + ")");
  }

  final void await(String condition) throws SQLException {
    superuser.run(
        "do $$ begin while not (%s) loop perform pg_sleep(0.005); end loop; end $$"
            .formatted(condition));
  }

  /** Starts statements that may have to wait for the test. */
  static CompletableFuture<Void> begin(Session session, String sql) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            session.run(sql);
          } catch (SQLException e) {
            throw new IllegalStateException(e);
          }
        },
        task -> Thread.ofPlatform().daemon().start(task));
  }

  final void relayUntil(CompletableFuture<?> done) throws Exception {
    while (!done.isDone()) {
      rounds.turn();
    }
    done.join();
  }

  /** Runs statements beside a relay that works, and returns the keys that they had dropped. */
  final List<String> write(Session session, String sql) throws Exception {
    dropped.clear();
    relayUntil(begin(session, sql));
    return dropped.stream().distinct().toList();
  }

  /** Dumps the database with these options of pg_dump, and returns the file's name. */
  final String dump(String... options) {
    String file = databaseName + ".sql";
    server.runClient(
        "pg_dump",
        Stream.concat(Stream.of(options), Stream.of("-f", file, databaseName))
            .toArray(String[]::new));
    return file;
  }

  final void load(String file) {
    server.runClient("psql", "-v", "ON_ERROR_STOP=1", "-f", file, databaseName);
    release(url("rangefence"));
  }

  /** Releases a restored or restarted database, and leaves its closing to its writers. */
  static void release(String superuserUrl) {
    try (Session session = new Session(Primary.at(superuserUrl, false), false)) {
      session.run(
          "select setval(to_regclass('rangefence_front.released'), ?)", session.sight().run());
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Replaces the database with an empty one of the same name. */
  final void startAfresh() throws SQLException {
    server.sql("drop database if exists " + databaseName + " with (force)");
    server.sql("create database " + databaseName + " owner owner encoding UTF8 template template0");
    owner = login("owner");
    superuser = login("rangefence");
    cache = keep(serverOf(url("owner")));
  }

  final void relayUntilDropOf(String key) throws Exception {
    while (!dropped.contains(key)) {
      rounds.turn();
    }
  }

  final Standing standing() {
    return cache.lease(CLUSTER).join();
  }

  final Filled fill(String key) {
    return cache.fill(Key.of("sql/" + key)).join();
  }

  final String read(String key) {
    return fill(key).value().toUtf8();
  }

  @Override
  public final CompletableFuture<Void> drop(List<Key> keys) {
    List<String> names = keys.stream().map(key -> key.toUtf8().substring("sql/".length())).toList();
    dropped.addAll(names);
    return CompletableFuture.allOf(
        names.stream()
            .filter(heldDrops::containsKey)
            .map(heldDrops::get)
            .toArray(CompletableFuture[]::new));
  }

  @Override
  public final String name() {
    return "cache-1";
  }

  @Override
  public final ClusterId cluster() {
    return CLUSTER;
  }

  @Override
  public final CompletableFuture<Optional<String>> trouble() {
    return CompletableFuture.completedFuture(Optional.empty());
  }
}
