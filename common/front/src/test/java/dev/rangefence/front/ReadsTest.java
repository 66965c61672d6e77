package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read equals SQL at one instant, whatever DDL commits during it or has committed before. */
final class ReadsTest extends Stage {
  private static final String OLD = "[{\"v\":0}]";
  private static final String NEW = "[{\"v\":1}]";
  private static final String SWAP =
      """
      alter schema live rename to away; alter schema next rename to live;
      alter schema away rename to next
      """;

  /** A read stops before the key {@code acl/N} while the test holds the lock N. */
  @BeforeEach
  void letReadsBeHeld() throws SQLException {
    dropShortcuts();
    rewrite(
        "parts_of",
        "begin",
        "begin if key like 'acl/_' then perform pg_advisory_xact_lock_shared(pieces[1]::int); end"
            + " if;");
    rewrite("hold_tables", "end loop;", "end loop; perform pg_advisory_xact_lock_shared(9);");
    superuser.run(
        """
        alter function rangefence_front.parts_of set lock_timeout = 0;
        alter function rangefence_front.hold_tables set lock_timeout = 0
        """);
  }

  private void hold(int lock) throws SQLException {
    superuser.run("select pg_advisory_lock(?)", lock);
  }

  private void changeAt(int lock, String ddl) throws SQLException {
    await("exists (select from pg_locks where not granted and objid = " + lock + ")");
    owner.run(ddl);
    superuser.run("select pg_advisory_unlock(?)", lock);
  }

  private CompletableFuture<List<String>> together(String... keys) {
    return cache
        .readTogether(Stream.of(keys).map(key -> Key.of("sql/" + key)).toList())
        .thenApply(values -> values.stream().map(Bytes::toUtf8).toList());
  }

  /** Tables are read in the order of their names, so the held keys come between these two. */
  private void frontTwice(String table) {
    admin.add("a", table, List.of("id"), List.of("v"));
    admin.add("z", table, List.of("id"), List.of("v"));
  }

  private void frontOneOfTwoSchemas() throws SQLException {
    owner.run(
        """
        create schema live; create table live.t as select 1 id, 0 v;
        create schema next; create table next.t as select 1 id, 1 v
        """);
    frontTwice("live.t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "drop table next.t; create table next.t as select 1 id, 1 v;"})
  void aSwapOfSchemasBetweenTwoKeysStartsTheReadAgain(String load) throws Exception {
    frontOneOfTwoSchemas();
    hold(1);
    var values = together("a/1", "acl/1", "z/1");
    changeAt(1, load + SWAP);
    assertThat(values.join()).startsWith(NEW).endsWith(NEW);
  }

  @Test
  void aSwapOfSchemasThatIsUndoneBeforeTheReadEndsStartsItAgain() throws Exception {
    frontOneOfTwoSchemas();
    addAllColumns("zz", "grants", List.of("securable"));
    rewrite("parts_of", "key like 'acl/_'", "key in ('acl/1', 'zz/2')");
    hold(1);
    hold(2);
    var values = together("a/1", "acl/1", "z/1", "zz/2");
    changeAt(1, SWAP);
    changeAt(2, SWAP);
    assertThat(values.join()).startsWith(OLD).element(2).isEqualTo(OLD);
  }

  private void frontPartitions() throws SQLException {
    owner.run(
        """
        create table t(id int, v int) partition by list (id);
        create table one partition of t for values in (1);
        create table two partition of t for values in (2);
        create index on t(id);
        insert into t values (1, 0), (2, 0);
        create table three as select 3 id, 1 v
        """);
    frontTwice("t");
  }

  /**
   * A session hears of DDL only when it takes a new lock. One that has read before needs none until
   * the second key opens an index.
   */
  private CompletableFuture<List<String>> readInWarmSessionHeldAfterItsLocks(String... keys)
      throws SQLException {
    readInEverySession(keys);
    hold(9);
    return together(keys);
  }

  private void readInEverySession(String... keys) throws SQLException {
    hold(9);
    List<CompletableFuture<?>> warming = new ArrayList<>();
    while (warming.size() < 4) { // One by one, since reads that wait together share a statement.
      warming.add(together(keys));
      await(warming.size() + " = (select count(*) from pg_locks where not granted and objid = 9)");
    }
    superuser.run("select pg_advisory_unlock(9)");
    warming.forEach(CompletableFuture::join);
  }

  @Test
  void aPartitionThatIsAttachedJustBeforeTheSnapshotIsInEveryKey() throws Exception {
    frontPartitions();
    var values = readInWarmSessionHeldAfterItsLocks("a/3", "a/1", "z/3");
    changeAt(9, "alter table t attach partition three for values in (3)");
    assertThat(values.join()).containsExactly(NEW, OLD, NEW);
  }

  @Test
  void aPartitionWhoseDetachBeginsJustBeforeTheSnapshotIsInNoKey() throws Exception {
    frontPartitions();
    var values = readInWarmSessionHeldAfterItsLocks("a/2", "a/1", "z/2");
    await("exists (select from pg_locks where not granted and objid = 9)");
    var detach = begin(owner, "alter table t detach partition two concurrently");
    await("exists (select from pg_inherits where inhdetachpending)");
    superuser.run("select pg_advisory_unlock(9)");
    assertThat(values.join()).containsExactly("[]", OLD, "[]");
    detach.join();
  }

  @Test
  void aPartitionThatIsAttachedAndReloadedDuringAReadIsNeverEmpty() throws Exception {
    frontPartitions();
    hold(9);
    hold(1);
    var values = together("acl/1", "z/3");
    changeAt(9, "alter table t attach partition three for values in (3)");
    changeAt(1, "truncate three; insert into three values (3, 1)");
    assertThat(values.join()).endsWith(NEW);
  }

  @Test
  void aPartitionThatIsAttachedBetweenTwoKeysStartsTheReadAgain() throws Exception {
    frontPartitions();
    hold(1);
    var values = together("a/3", "acl/1", "z/3");
    changeAt(1, "alter table t attach partition three for values in (3)");
    assertThat(values.join()).startsWith(NEW).endsWith(NEW);
  }

  @Test
  void aConstraintThatIsValidatedDuringAReadHidesNoRowOfItsSnapshot() throws Exception {
    frontPartitions();
    owner.run("delete from t where id = 2");
    owner.run("alter table t add constraint c check (id > 1) not valid");
    hold(1);
    var values = together("a/2", "acl/1", "z/1");
    changeAt(1, "update t set id = 2; alter table t validate constraint c");
    assertThat(values.join()).containsOnlyOnce(OLD);
  }

  /** The plan is kept if the table had no partitions when it was fronted. */
  @ParameterizedTest
  @ValueSource(strings = {"", "partition by list (id)"})
  void aPlanFromAnOlderSnapshotShowsNoPartitionThatIsBeingDetached(String atFirst)
      throws Exception {
    owner.run("create table t(id int, v int) " + atFirst);
    admin.add("z", "t", List.of("id"), List.of("v"));
    owner.run(
        """
        drop table t; create table t(id int, v int) partition by list (id);
        create table one partition of t for values in (1); insert into t values (1, 0)
        """);
    Session blocker = login("owner");
    blocker.run("begin; select from t");
    Session reader = login("owner");
    String read = "select value from rangefence_front.read('{acl/1,z/1}') offset 1";
    hold(1);
    var planned = begin(reader, read);
    await("exists (select from pg_locks where not granted and objid = 1)");
    var detach = begin(owner, "alter table t detach partition one concurrently");
    await("exists (select from pg_locks where not granted and locktype = 'virtualxid')");
    superuser.run("select pg_advisory_unlock(1)");
    planned.exceptionally(_ -> null).join();

    assertThat(reader.text(read)).contains("[]");
    blocker.run("commit");
    detach.join();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "preferQueryMode=simple",
        "options=-c%20default_transaction_isolation=serializable",
        "options=-c%20exit_on_error=on"
      })
  void noSettingInTheAddressShowsAReloadedTableEmpty(String setting) throws Exception {
    cache = keep(serverOf(url("owner") + "&" + setting));
    String before = read("acl/1");
    hold(1);
    var values = together("acl/1");
    await("exists (select from pg_locks where not granted and objid = 1)");
    var reload =
        begin(
            owner,
            "truncate grants; insert into grants values (1, 'alice', 'read'); create table done()");
    await(
        """
        exists (select from pg_locks where not granted and locktype = 'relation')
          or exists (select from pg_class where relname = 'done')
        """);
    superuser.run("select pg_advisory_unlock(1)");
    assertThat(values.join()).containsExactly(before);
    reload.join();
  }

  /** Its client can then ask another server, long before a connection would time out. */
  @Test
  void aReadFailsAtOnceWhileTheDatabaseIsOutOfReach() throws Exception {
    try (ServerSocket silent =
        new ServerSocket(ports.port(1), 50, InetAddress.getLoopbackAddress())) {
      cache = keep(serverOf("jdbc:postgresql://127.0.0.1:" + ports.port(1) + "/app?user=owner"));
      var lease = cache.lease(CLUSTER);
      silent.accept().close();
      assertThatThrownBy(lease::join).hasMessageContaining("unavailable");
      assertThat(together("acl/1")).isCompletedExceptionally();
      assertThat(cache.fill(Key.of("sql/acl/1"))).isCompletedExceptionally();
    }
  }

  /** Their primary may have fallen silent, which each would learn only by a read's timeout. */
  @Test
  void idleReadersConnectAgainOnceTheLeaseHasLostItsConnection() throws Exception {
    standing();
    readInEverySession("acl/1");
    String before = superuser.text("select now()").orElseThrow();
    superuser.run(
        "select pg_terminate_backend(pid, 60000) from pg_stat_activity where query ~ '[.]lease'");
    assertThatThrownBy(this::standing).hasMessageContaining("unavailable");
    standing();

    read("acl/1");
    String sessions =
        "select count(*) from pg_stat_activity where query ~ '[.]read' and backend_start >"
            + " ?::timestamptz";
    assertThat(superuser.text(sessions, before)).contains("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_current_wal_flush_lsn", "pg_stat_get_wal_senders"})
  void whereTheLogIsHiddenNothingIsKeptAndReadsGoOn(String function) throws Exception {
    superuser.run("revoke execute on function " + function + " from public");
    assertThat(standing().kept()).isEmpty();
    assertThat(standing().problems().get("acl")).contains(function);
    assertThat(cache.peek(Key.of("sql/acl/1")).join().value().toUtf8()).contains("alice");
  }
}
