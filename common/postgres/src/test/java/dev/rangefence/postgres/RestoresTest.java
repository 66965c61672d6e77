package dev.rangefence.postgres;

import static dev.rangefence.postgres.Node.APPLIED;
import static dev.rangefence.postgres.Node.TOKEN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Gate;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.history.Sighting;
import dev.rangefence.store.history.Sighting.Instance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each way in which a database goes back in time shows in a look, and stops every call. */
@Timeout(120)
class RestoresTest {
  @TempDir Path folder;

  private LocalPostgres server;
  private Node node;
  private Instance before;

  @BeforeEach
  void grant() throws IOException {
    server = Servers.start(folder.resolve("first"), "wal_keep_size=256MB");
    node = new Node(server.url());
    node.install(TOKEN);
    assertThat(node.write("door", 1, "granted")).isEqualTo(APPLIED);
    before = node.instance();
  }

  @AfterEach
  void stop() {
    Servers.close(node, server);
  }

  @Test
  void aRestartLacksNothingAndKeepsItsLineage() {
    replaceWith("first");

    assertThat(node.look().objection(node.store.gate().level())).isNull();
    assertThat(node.instance().lineage()).isEqualTo(before.lineage());
    assertNoCallPasses();
    node.admit();
    assertThat(node.write("door", 2, "revoked")).isEqualTo(APPLIED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "vacuum full",
        "cluster rangefence.objects using objects_by_key",
        "reindex schema rangefence"
      })
  void maintenanceThatMovesTheSameRowsKeepsTheLineage(String command) {
    server.sql(command);

    assertThat(node.look().objection(node.store.gate().level())).isNull();
    assertThat(node.instance().lineage()).isEqualTo(before.lineage());
    node.admit();
    assertThat(node.read("door")).isEqualTo("granted");
  }

  /** It leaves the counts alone, so only a new life can rid the cache of the former values. */
  @Test
  void aRewriteThatMayChangeRowsStartsANewLineage() {
    server.sql("alter table rangefence.objects alter value type bytea using value || 'x'");

    assertThat(node.instance().lineage()).isNotEqualTo(before.lineage());
    assertNoCallPasses();
  }

  @ParameterizedTest
  @ValueSource(strings = {"objects", "slots", "meta"})
  void aRestoreThatLeftATableEmptyIsUnfit(String table) {
    server.runClient("pg_dump", "-Fc", "--exclude-table-data=*." + table, "-f", "dump", "postgres");
    server.runClient("pg_restore", "--clean", "-d", "postgres", "dump");

    assertThat(node.look()).isInstanceOf(Sighting.Unfit.class);
    assertThatThrownBy(() -> new Node(server.url())).isInstanceOf(UnfitDatabaseException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"objects", "slots", "meta"})
  void aRestoreThatAViewKeptFromDroppingATableIsUnfit(String table) {
    server.sql("create view public.report as table rangefence." + table);
    server.runClient("pg_dump", "-Fc", "-n", "rangefence", "-f", "dump", "postgres");
    revoke();
    assertThatThrownBy(() -> server.runClient("pg_restore", "--clean", "-d", "postgres", "dump"))
        .hasMessageContaining("view public.report depends");

    assertThat(node.look()).isInstanceOf(Sighting.Unfit.class);
  }

  @Test
  void aRestoreOfTheObjectsAloneIsUnfit() {
    node.await(s -> s.admit(before.id(), 0, new Token(100)));
    server.runClient("pg_dump", "-Fc", "-n", "rangefence", "-f", "whole", "postgres");
    server.runClient("pg_dump", "-Fc", "-t", "rangefence.objects", "-f", "part", "postgres");
    revoke();

    server.runClient("pg_restore", "--clean", "-d", "postgres", "part");
    assertThat(node.look().objection(CommitLevel.NONE)).contains("only one of");
    server.runClient("pg_restore", "--clean", "-d", "postgres", "whole");
    assertThat(node.look()).isInstanceOf(Instance.class);
  }

  @Test
  void aRestoreOfTheRowsAloneIsUnfit() {
    server.runClient("pg_dump", "-Fc", "-n", "rangefence", "-f", "dump", "postgres");
    revoke();

    reloadRowsOf("objects");
    assertThat(node.look().objection(CommitLevel.NONE)).contains("only the rows of");
    reloadRowsOf("slots");
    assertThat(node.look()).isInstanceOf(Instance.class);
    assertThat(node.look().objection(node.store.gate().level())).contains("lacks acknowledged");
  }

  private void reloadRowsOf(String table) {
    server.sql(
        "alter table rangefence.%s disable trigger all; truncate rangefence.%1$s".formatted(table));
    server.runClient(
        "pg_restore", "-a", "--disable-triggers", "-t", table, "-d", "postgres", "dump");
  }

  @Test
  void aDumpOfInsertsThatLoadedInPartIsUnfit() throws IOException {
    server.runClient("pg_dump", "--inserts", "--clean", "-f", "dump", "postgres");
    Path dump = folder.resolve("first/dump");
    String door = HexFormat.of().formatHex("door".getBytes(UTF_8));
    Files.writeString(dump, Files.readString(dump).replace(door, "damaged"));
    server.runClient("psql", "-q", "-f", "dump", "postgres");

    assertThat(node.look()).isInstanceOf(Sighting.Unfit.class);
    assertThatThrownBy(() -> new Node(server.url())).hasMessageContaining("lacks 1 of its rows");

    server.sql("set rangefence.guarded = yes; delete from rangefence.slots where slot >= 32");
    assertThat(node.look()).isInstanceOf(Instance.class);
  }

  @Test
  void aDumpWithNoCountIsFitOnlyIfItLoadsInOneTransaction() throws IOException {
    loadPartOfADumpWithNoCount("--inserts", "door");
    assertThat(node.look().objection(CommitLevel.NONE)).contains("in one transaction");
    assertThatThrownBy(() -> new Node(server.url())).hasMessageContaining("in one transaction");

    server.runClient("psql", "-q1", "-v", "ON_ERROR_STOP=1", "-f", "whole", "postgres");
    assertThat(node.look()).isInstanceOf(Instance.class);
  }

  @Test
  void aPartOfItIsUnfitUnderANewOwnerToo() throws IOException {
    loadPartOfADumpWithNoCount("--inserts", "door");
    server.sql("create role heir; alter table rangefence.objects owner to heir");
    server.sql("grant select on rangefence.objects to public");
    server.sql("vacuum (full, freeze)");

    assertThat(node.look()).isInstanceOf(Sighting.Unfit.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--inserts", "--rows-per-insert=2"})
  void aDumpWithNoCountIsUnfitIfOnlyOneOfItsStatementsLoads(String form) throws IOException {
    loadPartOfADumpWithNoCount(form, form.equals("--inserts") ? "door window" : "window");

    assertThat(node.look().objection(CommitLevel.NONE)).contains("in one transaction");
  }

  @Test
  void howeverManyRowsThatOneHas() throws IOException {
    for (int i = 0; i < 40; i++) {
      assertThat(node.write("key" + i, 10 + i, "granted")).isEqualTo(APPLIED);
    }
    loadPartOfADumpWithNoCount("--rows-per-insert=32", "window");

    assertThat(node.look()).isInstanceOf(Sighting.Unfit.class);
  }

  private void loadPartOfADumpWithNoCount(String form, String lostKeys) throws IOException {
    assertThat(node.write("window", 2, "granted")).isEqualTo(APPLIED);
    node.close();
    server.sql(
        """
        set rangefence.guarded = yes; delete from rangefence.slots where slot >= 32;
        comment on schema rangefence is 'routines 8'
        """);
    server.runClient("pg_dump", form, "--clean", "-f", "whole", "postgres");
    node = new Node(server.url());
    String dump = Files.readString(folder.resolve("first/whole"));
    for (String key : List.of(lostKeys.split(" "))) {
      dump = dump.replace(HexFormat.of().formatHex(key.getBytes(UTF_8)), "damaged");
    }
    Files.writeString(folder.resolve("first/damaged"), dump);

    server.runClient("psql", "-q", "-f", "damaged", "postgres");
  }

  @Test
  void aWholeDumpIsFitAfterResendsOverlapsDeletesAndSweeps() {
    try (Node other = new Node(server.url())) {
      IntStream.range(2, 600)
          .boxed()
          .flatMap(i ->
              Stream.of(node, other)
                  .map(by -> by.startWrite("key" + i / 3, i, i % 2 == 0 ? null : "value")))
          .toList()
          .forEach(CompletableFuture::join);
    }
    String tombstones = "select count(*) from rangefence.objects where value is null";
    assertThat(server.sql(tombstones)).isNotEqualTo("1");
    node.install(TOKEN.next());
    Servers.await(() -> server.sql(tombstones).equals("1"));
    server.runClient("pg_dump", "--inserts", "--clean", "-f", "dump", "postgres");
    server.runClient("psql", "-q", "-f", "dump", "postgres");

    assertThat(node.look()).isInstanceOf(Instance.class);
    assertThat(node.instance().lineage()).isNotEqualTo(before.lineage());
  }

  @Test
  void noAnswerLeavesBeforeTheControllersHaveItsLevel() {
    CompletableFuture<Boolean> recorded = new CompletableFuture<>();
    List<CommitLevel> awaited = recordWhen(recorded);
    var write = node.startWrite("door", 2, "revoked");
    Servers.await(() -> awaited.size() == 1 || write.isDone());
    var read = node.start(s -> s.read(Key.of("door")));
    var install = node.start(s -> s.install(Interval.ALL, TOKEN.next(), HolderId.NOBODY));
    Servers.await(() -> awaited.size() == 3 || write.isDone());

    assertThat(List.of(write, read, install)).noneMatch(CompletableFuture::isDone);
    assertThat(awaited).noneMatch(before.level()::covers);
    recorded.complete(true);
    assertThat(write.join()).isEqualTo(APPLIED);
    assertThat(read.join().value()).isEqualTo(Bytes.utf8("revoked"));
    assertThat(install.join()).isInstanceOf(InstallResult.Covered.class);
  }

  @Test
  void whatTheyNeverRecordIsNeitherAcknowledgedNorShown() {
    recordWhen(CompletableFuture.completedFuture(false));

    assertThat(node.write("door", 2, "revoked")).isEqualTo(new WriteResult.Doubtful());
    assertThatThrownBy(() -> node.read("door")).hasMessageContaining(Gate.UNRECORDED);
    assertThat(node.install(TOKEN.next())).isEqualTo(new InstallResult.Retry());
  }

  @Test
  void whileTheyAreSilentNoGuardIsInstalled() {
    node.store.gate().trustRulingWhile(() -> false);

    assertThat(node.install(TOKEN.next())).isEqualTo(new InstallResult.Retry());
    assertThat(node.instance().level()).isEqualTo(before.level());
  }

  /** As when its owner wakes from a pause that began after the last check. */
  @Test
  void aWriteThatIsHandedOverOutsideTheTermMeetsTheGuardAndEndsAsUnknown() {
    node.install(TOKEN.next());
    node.store.gate().trustRulingWhile(() -> false);

    assertThat(node.write("door", 2, "late")).isEqualTo(new WriteResult.Doubtful());

    assertThat(server.sql("select count(*) from rangefence.refused")).isEqualTo("1");
    assertThat(server.sql("select count(*) from rangefence.objects where value = 'late'"))
        .isEqualTo("0");
  }

  /** Returns the levels that wait. */
  private List<CommitLevel> recordWhen(CompletableFuture<Boolean> recorded) {
    List<CommitLevel> awaited = new CopyOnWriteArrayList<>();
    node.store
        .gate()
        .recordWith((_, level) -> {
          awaited.add(level);
          return recorded;
        });
    return awaited;
  }

  @Test
  void aCopyLacksAnothersAdmissionThoughItHasAsMany() {
    server.backUpTo(folder.resolve("backup"), false);
    node.await(s -> s.admit(before.id(), 0, new Token(100))); // Its leader never records it.
    replaceWith("backup");
    long copy = node.instance().id();
    Instance admitted = (Instance) node.await(s -> s.admit(copy, 0, new Token(200)));
    replaceWith("first");

    assertThat(node.look().objection(admitted.level())).contains("lacks", "at least 1)");
  }

  @Test
  void aBaseBackupOnTheSameTimeline() {
    server.backUpTo(folder.resolve("backup"), false);
    revoke();
    replaceWith("backup");

    assertThat(node.instance().lineage()).isEqualTo(before.lineage());
    assertRefusedUntilANewLife();
  }

  @Test
  void aRecoveryToAPointInTime() throws IOException {
    server.backUpTo(folder.resolve("backup"), false);
    server.sql("select pg_create_restore_point('before')");
    revoke();
    Files.createFile(folder.resolve("backup/data/recovery.signal"));
    replaceWith(
        "backup",
        "restore_command='cp ../../first/data/pg_wal/%f %p'",
        "recovery_target_name=before",
        "recovery_target_action=promote");

    assertThat(node.instance().lineage()).isNotEqualTo(before.lineage());
    assertRefusedUntilANewLife();
  }

  @Test
  void aDumpIntoTheSameDatabase() {
    server.runClient("pg_dump", "-Fc", "-f", "dump", "postgres");
    revoke();
    server.runClient("pg_restore", "--clean", "-d", "postgres", "dump");

    assertThat(node.instance().lineage()).isNotEqualTo(before.lineage());
    assertRefusedUntilANewLife();
  }

  /** Any object that the dump does not know keeps the schema, and so its comment. */
  @Test
  void olderRoutinesAreReplacedAlsoIfTheSchemaOutlivesTheRestore() {
    String source = "select pg_get_functiondef('rangefence.unlock'::regproc)";
    String current = server.sql(source);
    server.sql("create or replace function rangefence.unlock() returns void language sql as ''");
    server.runClient("pg_dump", "-Fc", "--no-comments", "-f", "dump", "postgres");
    server.sql(current + "; create procedure rangefence.newer() language sql as ''");

    assertThatThrownBy(() -> server.runClient("pg_restore", "--clean", "-d", "postgres", "dump"))
        .hasMessageContaining("cannot drop schema");

    assertThat(node.look()).isInstanceOf(Instance.class);
    assertThat(server.sql(source)).isEqualTo(current);
  }

  @Test
  void aDumpIntoAFreshServerIsUnfitUntilItIsWhole() {
    String dump = folder.resolve("first/dump").toString();
    server.runClient("pg_dump", "-Fc", "-f", dump, "postgres");
    revoke();
    replaceWith("fresh");

    for (String section : List.of("pre-data", "data", "post-data")) {
      assertThat(node.look()).as("before " + section).isInstanceOf(Sighting.Unfit.class);
      server.runClient("pg_restore", "--section=" + section, "-d", "postgres", dump);
    }
    assertRefusedUntilANewLife();
  }

  /** As after a snapshot of a machine with its memory: nothing but the rows has changed. */
  @Test
  void rowsThatGoBackUnderARunningServer() {
    server.sql(
        "create table old_objects as table rangefence.objects;"
            + " create table old_slots as table rangefence.slots");
    revoke();
    server.sql(
        """
        set rangefence.guarded = yes;
        delete from rangefence.objects; insert into rangefence.objects table old_objects;
        delete from rangefence.slots; insert into rangefence.slots table old_slots
        """);

    assertThat(node.instance().id()).isEqualTo(before.id());
    assertRefusedUntilANewLife();
  }

  @Test
  void tablesThatAreMadeAnewAreAnotherClusters() {
    ClusterId first = node.storage.clusterId().join();
    server.sql("drop schema rangefence cascade");
    new Node(server.url()).close();

    assertThat(node.look().objection(CommitLevel.NONE)).contains("another cluster's");
    assertNoCallPasses();
    ClusterId second = node.storage.clusterId().join();
    assertThat(second).isNotEqualTo(first);

    node.storage.belongTo(second);
    assertThat(node.store.gate().level()).isEqualTo(CommitLevel.NONE);
    assertNoCallPasses();
    node.admit();
    assertThat(node.read("door")).isNull();
  }

  private void revoke() {
    assertThat(node.write("door", 2, "revoked")).isEqualTo(APPLIED);
  }

  private void replaceWith(String name, String... settings) {
    server.close();
    server = LocalPostgres.start(folder.resolve(name), server.port(), List.of(), settings);
  }

  private void assertNoCallPasses() {
    assertThatThrownBy(() -> node.read("door")).hasCauseInstanceOf(StoreUnavailable.class);
    assertThat(node.write("other", 3, "x")).isNotEqualTo(APPLIED);
    assertThat(node.install(TOKEN)).isEqualTo(new InstallResult.Retry());
  }

  private void assertRefusedUntilANewLife() {
    Instance found = node.instance();
    assertThat(found.objection(node.store.gate().level())).contains("lacks", "accept-loss");
    assertNoCallPasses();
    node.admit(); // Even a controller that knew nothing of the loss could not make it pass.
    assertNoCallPasses();

    Token floor = new Token(9);
    Instance begun = (Instance) node.await(s -> s.beginLife(found.id(), 9, floor));
    assertThat(node.look()).isEqualTo(begun);
    assertThat(node.<Sighting>await(s -> s.beginLife(found.id(), 10, floor)))
        .isInstanceOf(Sighting.Unreachable.class);
    node.store.gate().follow(new Ruling.Open(begun.id(), begun.level()));
    assertThat(node.read("door")).isEqualTo("granted");
    assertThat(node.write("door", 2, "a version that was given out before"))
        .isEqualTo(new WriteResult.GuardsLost(Interval.ALL, floor));
    assertThat(node.install(floor.next()))
        .isEqualTo(new InstallResult.Covered(Interval.ALL, Token.NONE));
  }
}
