package dev.rangefence.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.net.Loops;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Page;
import dev.rangefence.store.Store;
import dev.rangefence.store.StoreContract;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.Stored;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Ruling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The contract of every store, and what is particular to this one, on a real server. */
@Timeout(120)
class PostgresStoreTest extends StoreContract {
  private static final Key KEY = Key.of("grant");
  private static final Bytes YES = Bytes.utf8("yes");
  private static final WriteResult APPLIED = new WriteResult.Applied();

  @TempDir static Path folder;
  private static LocalPostgres server;

  @AutoClose private final Loops loops = new Loops("test", 1);
  @AutoClose private PostgresStorage storage;
  private Store store;

  @BeforeAll
  static void startServer() throws IOException {
    server = Servers.start(folder.resolve("postgres"));
  }

  @AfterAll
  static void stopServer() {
    if (server != null) {
      server.close();
    }
  }

  @BeforeEach
  void startEmpty() {
    sql("drop schema if exists rangefence cascade");
    storage = connect("alpha");
    store = storage.open(loops.next());
  }

  @Override
  protected <T> T await(Function<Store, CompletableFuture<T>> call) {
    return start(call).join();
  }

  @Override
  protected void dropGuards() {
    new PostgresAdmin(server.url(), null).dropGuards();
  }

  @Test
  void aWriteThatBypassesTheCacheIsRefusedByTheDatabase() {
    grant();
    for (String bypass :
        List.of(
            "update rangefence.objects set value = 'no', version = version + 1",
            "insert into rangefence.objects values (1, 'k', 83886082, 'v')",
            "delete from rangefence.objects",
            "truncate rangefence.objects",
            "set session_replication_role = replica; delete from rangefence.objects",
            "insert into rangefence.meta table rangefence.meta",
            "update rangefence.slots set commits = commits + 1",
            "update rangefence.guards set token = 1")) {
      assertThatThrownBy(() -> sql(bypass)).hasMessageContaining("only through the cache");
    }
    assertThat(read(KEY).value()).isEqualTo(YES);
  }

  @Test
  void noWriteLandsAfterTheInstallThatFencesIt() {
    AtomicInteger sequence = new AtomicInteger();
    List<Key> keys = IntStream.range(0, 64).mapToObj(i -> Key.of("key-" + i)).toList();
    await(s -> s.install(Interval.ALL, new Token(1), HolderId.NOBODY));
    for (int token = 1; token < 30; token++) {
      Token old = new Token(token);
      List<CompletableFuture<Void>> writers = new ArrayList<>();
      for (Key key : keys) {
        writers.add(start(s -> writeUntilFenced(s, key, old, sequence)));
      }
      assertThat(
              this.<InstallResult>await(s -> s.install(Interval.ALL, old.next(), HolderId.NOBODY)))
          .isEqualTo(new InstallResult.Covered(Interval.ALL, old));
      List<Version> atTheFence = await(s -> s.versions(keys));
      writers.forEach(CompletableFuture::join);
      assertThat(this.<List<Version>>await(s -> s.versions(keys))).isEqualTo(atTheFence);
    }
    assertThat(new PostgresAdmin(server.url(), null).refusedWrites()).hasSize(29 * 64);
  }

  @Test
  void guardsMatchAnIntervalMapAndMergeLikeOne() {
    IntervalMap<Long> model = new IntervalMap<>();
    model.put(Interval.ALL, 0L);
    Random random = new Random(7);
    for (int i = 0; i < 300; i++) {
      long first = random.nextInt(60);
      Interval interval = new Interval(first, first + random.nextInt(20));
      long token = 1L + i / 10 + random.nextInt(4);
      InstallResult result = await(s -> s.install(interval, new Token(token), HolderId.NOBODY));
      if (model.get(first) > token) {
        assertThat(result).isInstanceOf(InstallResult.Outranked.class);
      } else {
        long last = first;
        while (last < interval.last() && model.get(last + 1) <= token) {
          last++;
        }
        Token replaced = new Token(model.spans(interval).size() == 1 ? model.get(first) : 0);
        assertThat(result)
            .isEqualTo(new InstallResult.Covered(new Interval(first, last), replaced));
        model.put(new Interval(first, last), token);
      }
    }
    assertThat(new PostgresAdmin(server.url(), null).guardFragments()).isEqualTo(model.size());
  }

  @Test
  void tombstonesGoOnceAHigherTokenIsInstalled() throws Exception {
    grant();
    await(s -> s.write(KEY, Version.of(new Token(5), 2), null));
    assertThat(sql("select count(*) from rangefence.objects where version > 1")).isEqualTo("1");
    await(s -> s.install(Interval.ALL, new Token(6), HolderId.NOBODY));
    while (!sql("select count(*) from rangefence.objects where version > 1").equals("0")) {
      Thread.sleep(10);
    }
    assertThat(write(KEY, Version.of(new Token(5), 1), YES)).isInstanceOf(WriteResult.Fenced.class);
  }

  @Test
  void listingsOfKeysTooLongForOneIndexMatchASortedSet() {
    grant();
    Random random = new Random(3);
    NavigableSet<Key> live = new TreeSet<>();
    for (int i = 2; i < 300; i++) {
      Key key = keyNearTheEndOfItsHead(random);
      Bytes value = random.nextInt(4) == 0 ? null : YES;
      assertThat(write(key, Version.of(new Token(5), i), value)).isEqualTo(APPLIED);
      live.remove(key);
      if (value != null) {
        live.add(key);
      }
    }
    for (int i = 0; i < 300; i++) {
      Key prefix = i % 2 == 0 ? Key.of("{t}") : keyNearTheEndOfItsHead(random);
      Key after = i % 3 == 0 ? null : keyNearTheEndOfItsHead(random);
      int limit = 1 + random.nextInt(30);
      List<Key> wanted =
          (after == null ? live : live.tailSet(after, false))
              .stream().filter(key -> beginsWith(key, prefix)).toList();
      KeyPage page = await(s -> s.list(prefix, after, limit));
      assertThat(page.entries())
          .extracting(KeyPage.Entry::key)
          .isEqualTo(wanted.stream().limit(limit).toList());
      assertThat(page.more()).isEqualTo(wanted.size() > limit);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 3000})
  void aPageReadsNoMoreRowsThanItNeedsHoweverMuchTheKeysShare(int sharedBytes) {
    String shared = "'{t}' || repeat('x', " + sharedBytes + ")";
    sql(
        "set rangefence.guarded = yes; insert into rangefence.objects"
            + " select 7, ("
            + shared
            + " || 100000 + i)::bytea, 1,"
            + " case when i not between 5002 and 9000 then 'v'::bytea end"
            + " from generate_series(1, 20000) i; analyze rangefence.objects");

    String rowsRead =
        sql(
            "select seq_tup_read + idx_tup_fetch from"
                + (" (select count(*) from rangefence.list(7, (" + shared + " || 105000)::bytea,")
                + " '{u', 10)) page(n), lateral (select * from pg_stat_xact_user_tables"
                + " where relname = 'objects' and n = 10 offset 0) counters");

    assertThat(Integer.parseInt(rowsRead)).isBetween(10, 40);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 3000})
  void aPageOfAScanInALargeTagReadsNoMoreRowsThanItNeeds(int sharedBytes) throws SQLException {
    String shared = "{t}" + "x".repeat(sharedBytes);
    long position = Key.of(shared).position();
    sql(
        """
        set rangefence.guarded = yes;
        insert into rangefence.objects
          select %d, ('%s' || 100000 + i)::bytea, 1, 'v' from generate_series(1, 20000) i;
        insert into rangefence.objects
          select hashint8extended(i, 0), i::text::bytea, 1, 'v' from generate_series(1, 2000) i;
        analyze rangefence.objects
        """
            .formatted(position, shared));
    Cursor cursor = Cursor.over(Interval.ALL).past(Key.of(shared + 105000));

    try (SqlSession session = Servers.session(server);
        Statement statement = session.connection().createStatement()) {
      statement.execute("begin");
      List<Page.Entry> page = Lookups.scan(session, cursor, true).answer().entries();
      ResultSet rowsRead =
          statement.executeQuery(
              "select seq_tup_read + idx_tup_fetch from pg_stat_xact_user_tables"
                  + " where relname = 'objects'");

      assertThat(page.getFirst().key()).isEqualTo(Key.of(shared + 105001));
      assertThat(rowsRead.next()).isTrue();
      assertThat(rowsRead.getInt(1)).isBetween(page.size(), 3 * Page.MAX_ENTRIES);
    }
  }

  @Test
  void aScanPassesFromLongKeysToShortOnesAndToTheNextTag() {
    grant();
    List<Key> keys = new ArrayList<>(List.of(KEY));
    for (String tag : List.of("{a}", "{b}", "{c}")) {
      for (int length : List.of(0, 2044, 2045, 2046, 4000)) {
        keys.add(Key.of(tag + "m".repeat(length) + "z"));
      }
    }
    keys.stream().skip(1).forEach(key -> write(key, Version.of(new Token(5), 2), YES));
    keys.sort(null);

    for (int last = 0; last < keys.size(); last++) {
      Cursor cursor = Cursor.over(Interval.ALL).past(keys.get(last));
      assertThat(this.<Page>await(s -> s.scan(cursor)).entries())
          .extracting(Page.Entry::key)
          .isEqualTo(keys.subList(last + 1, keys.size()));
    }
  }

  @Test
  void batchesThatRaceOverNewKeysAreNeverMixed() {
    grant();
    for (int round = 0; round < 100; round++) {
      String tag = "{" + round + "}";
      List<Key> keys = List.of(Key.of(tag + "a"), Key.of(tag + "b"), Key.of(tag + "c"));
      Write early = batch(2, keys);
      Write late = batch(3, keys.subList(1, 2));
      CompletableFuture<WriteResult> first = start(s -> s.write(late));
      boolean applied = await(s -> s.write(early)).equals(APPLIED);
      assertThat(first.join()).isEqualTo(APPLIED);

      Version others = applied ? early.version() : Version.ABSENT;
      assertThat(this.<List<Version>>await(s -> s.versions(keys)))
          .containsExactly(others, late.version(), others);
    }
  }

  @Test
  void aBatchOfLargeValuesIsReadInParts() {
    grant();
    Bytes large = Bytes.wrap(new byte[Limits.MAX_VALUE_BYTES]);
    Key big = Key.of("big");
    assertThat(write(big, Version.of(new Token(5), 2), large)).isEqualTo(APPLIED);
    List<Key> keys = List.of(big, Key.of("none"), big, KEY);
    try (SqlSession session = Servers.session(server)) {
      assertThat(Lookups.read(session, keys, Bytes::wrap)).hasSize(1);
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
    assertThat(keys.stream().map(key -> start(s -> s.read(key))).toList())
        .extracting(read -> read.join().value())
        .containsExactly(large, null, large, YES);
  }

  @Test
  void aCrashLosesNothingAndAStandbyAnswersNothing() throws Exception {
    grant();
    Path signal = folder.resolve("postgres/data/standby.signal");
    restart(() -> Files.createFile(signal));
    try {
      assertThatThrownBy(() -> connect("alpha")).hasMessageContaining("standby");
      try (Connection standby = Connections.to(server.url(), null).connectTo(0)) {
        SqlSession session = new SqlSession(standby, new Ruling.Open(0, CommitLevel.NONE));
        assertThatThrownBy(() -> Lookups.read(session, List.of(KEY), Bytes::wrap))
            .hasMessageContaining("standby");
      }
      for (int i = 0; i < 5; i++) { // Past the pool's dead connections.
        assertThatThrownBy(() -> read(KEY)).hasCauseInstanceOf(StoreUnavailable.class);
      }
    } finally {
      restart(() -> Files.delete(signal));
    }
    try (PostgresStorage again = connect("alpha")) {
      store = again.open(loops.next());
      assertThat(read(KEY).value()).isEqualTo(YES);
    }
  }

  @Test
  void settingsThatCouldLoseAWriteAreRefused() throws Exception {
    for (String setting : List.of("fsync", "full_page_writes", "synchronous_commit")) {
      restart(() -> {}, setting + "=off");
      try {
        assertThatThrownBy(() -> connect("alpha")).hasMessageContaining(setting + " is off");
      } finally {
        restart(() -> {});
      }
    }
    sql("alter table rangefence.objects set unlogged");
    assertThatThrownBy(() -> connect("alpha")).hasMessageContaining("unlogged");
  }

  @Test
  void aTriggerThatFiresOnlyForReplicationCountsAsOff() {
    sql("alter table rangefence.objects enable replica trigger refuse_bypass");
    sql("delete from rangefence.objects");
    assertThatThrownBy(() -> connect("alpha")).hasMessageContaining("trigger is off");
  }

  @Test
  void anotherClustersOrAnUnknownFormatsTablesAreRefused() {
    assertThatThrownBy(() -> connect("beta")).hasMessageContaining("belong to cluster 'alpha'");
    sql("set rangefence.guarded = yes; update rangefence.meta set format = 3");
    assertThatThrownBy(() -> connect("alpha")).hasMessageContaining("format 3");
  }

  @Test
  void aClusterDropsOnlyItsOwnSchema() {
    grant();
    new PostgresAdmin(server.url(), null).dropSchemaOf("beta");
    assertThat(read(KEY).value()).isEqualTo(YES);

    new PostgresAdmin(server.url(), null).dropSchemaOf("alpha");
    connect("beta").close();
  }

  private static CompletableFuture<Void> writeUntilFenced(
      Store store, Key key, Token token, AtomicInteger sequence) {
    return store
        .write(key, Version.of(token, sequence.incrementAndGet()), YES)
        .thenCompose(result ->
            result instanceof WriteResult.Fenced
                ? CompletableFuture.completedFuture(null)
                : writeUntilFenced(store, key, token, sequence));
  }

  private static Write batch(int sequence, List<Key> keys) {
    return new Write(
        Version.of(new Token(5), sequence), keys.stream().map(k -> new Change(k, YES)).toList());
  }

  /** Its last few bytes are 0, 1 or 255, and lie on either side of the 2,048th. */
  private static Key keyNearTheEndOfItsHead(Random random) {
    byte[] bytes = Arrays.copyOf(Bytes.utf8("{t}").toByteArray(), 2046 + random.nextInt(6));
    for (int i = 2046; i < bytes.length; i++) {
      bytes[i] = (byte) (random.nextInt(3) - 1);
    }
    return Key.copyOf(bytes);
  }

  private static boolean beginsWith(Key key, Key prefix) {
    byte[] start = prefix.bytes().toByteArray();
    return key.length() >= start.length
        && Arrays.equals(key.bytes().toByteArray(), 0, start.length, start, 0, start.length);
  }

  private void grant() {
    await(s -> s.install(Interval.ALL, new Token(5), HolderId.NOBODY));
    assertThat(write(KEY, Version.of(new Token(5), 1), YES)).isEqualTo(APPLIED);
  }

  private Stored read(Key key) {
    return await(s -> s.read(key));
  }

  private WriteResult write(Key key, Version version, Bytes value) {
    return await(s -> s.write(key, version, value));
  }

  private <T> CompletableFuture<T> start(Function<Store, CompletableFuture<T>> call) {
    return CompletableFuture.completedFuture(store).thenComposeAsync(call, loops.next());
  }

  private static PostgresStorage connect(String cluster) {
    return PostgresStorage.connect(server.url(), null, cluster);
  }

  private interface Step {
    void run() throws IOException;
  }

  private static void restart(Step whileDown, String... settings) throws IOException {
    server.close();
    whileDown.run();
    server = LocalPostgres.start(folder.resolve("postgres"), server.port(), List.of(), settings);
  }

  private static String sql(String text) {
    return server.sql(text);
  }
}
