package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.postgres.LocalPostgres;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.util.PSQLException;

/** The application's commits go through, whatever it and its administrators ordinarily do. */
final class AdministrationTest extends Stage {
  @Test
  void reassignOwnedHandsEverythingOver() throws Exception {
    superuser.run("create role heir login; reassign owned by owner to heir");
    rewrite("patience", "01:00:00", "0");
    login("writer").run(REVOKE);

    FrontAdmin heir = keep(new FrontAdmin(url("heir")));
    heir.resume("acl");
    heir.remove("acl");
    heir.uninstall();
    assertThat(owner.text("select 1 from pg_namespace where nspname ~ 'rangefence'")).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "it locks our objects and then a later table, and a writer does the opposite",
      withExceptions = CompletionException.class)
  void reassignOwnedDoesNotDeadlockWithAWriter() throws Exception {
    owner.run("create table later(id int)");
    addAllColumns("later", "later", List.of("id"));
    owner.run("begin; lock later in row exclusive mode"); // As each write first does.
    CompletableFuture<Void> reassign =
        begin(login("rangefence"), "begin; reassign owned by owner to writer; rollback");
    await("exists (select from pg_locks where not granted)");
    CompletableFuture<Void> commit = begin(owner, "insert into later values (1); commit");
    CompletableFuture.allOf(reassign, commit).join();
    assertThat(read("later/1")).contains("1");
  }

  @Test
  void setupHandsOverOnlyToTheOwnerOfTheTables() throws Exception {
    assertThatThrownBy(() -> superuser.run(Schemas.guardFor("writer")))
        .hasMessageContaining("writer does not own public.grants");
    assertThat(standing().kept()).containsExactly("acl");

    superuser.run("alter table grants owner to writer");
    superuser.run(Schemas.guardFor("writer"));
    keep(new FrontAdmin(url("writer"))).remove("acl");
  }

  @Test
  void setupKeepsATableWhosePartitionAnotherRoleOwns() throws Exception {
    owner.run(
        """
        create table parts(id int) partition by list (id);
        create table one partition of parts for values in (1)
        """);
    addAllColumns("parts", "parts", List.of("id"));
    superuser.run("alter table one owner to writer; create table rest partition of parts default");
    setUp();
    sit(CLUSTER);
    reopen();
    assertThat(standing().kept()).containsExactly("acl", "parts");
    assertThat(write(login("writer"), "insert into one values (1)")).containsExactly("parts/1");
    superuser.run("truncate rest");
    assertThat(standing().generation()).isZero();
  }

  @Test
  void setupPutsNoFirstTriggerOnAnotherRolesTable() throws Exception {
    owner.run("alter table grants rename to aside");
    superuser.run("create table grants(like aside); alter table grants owner to writer");
    setUp();
    assertThat(owner.text("select 1 from pg_trigger where tgrelid = 'grants'::regclass")).isEmpty();
  }

  @Test
  void theOwnerMayRefreshEveryMaterializedView() throws Exception {
    owner.run(
        """
        create materialized view summary as select count(*) from grants with no data;
        do $$ declare one regclass; begin
          for one in select oid from pg_class where relkind = 'm' loop
            execute 'refresh materialized view ' || one;
          end loop;
        end $$
        """);
    assertThat(owner.text("table summary")).contains("2");
  }

  @Test
  void setupGivesWayToAWriterOfTwoTables() throws Exception {
    owner.run("create table later(id int)");
    addAllColumns("later", "later", List.of("id"));
    owner.run("begin; insert into later values (1)");
    CompletableFuture<Void> setup =
        begin(login("rangefence"), "set deadlock_timeout = '1h'; " + Schemas.guardFor("owner"));
    await("exists (select from pg_locks where not granted and relation = 'later'::regclass)");

    owner.run(REVOKE + "; commit");
    setup.join();
    assertThat(read("acl/1")).contains("none");
  }

  /** The server has one of our objects, and comes to wait for a lock that setup has. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "select from fronted | lock public.grants in access share mode",
        "select own_round() | select relay_pid(), state(), is_open_for(1)",
        "lock seat_lock in share update exclusive mode | select relay_pid(), state()"
      })
  void setupNeedsNoSecondTryBesideACacheServer(String first, String then) throws Exception {
    relay.run("begin; set local search_path = rangefence_front; " + first);
    CompletableFuture<Void> setup =
        begin(login("rangefence"), Schemas.guardFor("owner").replaceAll("'\\d00ms'", "0"));
    await("exists (select from pg_locks where not granted)");
    CompletableFuture<Void> server = begin(relay, then + "; commit");
    setup.join();
    server.join();
    assertThat(read("acl/1")).contains("alice");
  }

  @Test
  void dropOwnedLeavesNothingBehind() throws Exception {
    superuser.run("drop owned by owner cascade; create table other()");
    assertThat(owner.text("select 1 from pg_namespace where nspname ~ 'rangefence'")).isEmpty();
  }

  @Test
  void removeNeedsNoEventTrigger() throws Exception {
    superuser.run("alter event trigger rangefence_after_ddl disable");
    removeAndUninstall("acl");
    assertThat(owner.text("select 1 from pg_event_trigger")).isEmpty();
  }

  @Test
  void removeNeedsNoRightOnTheTable() throws Exception {
    superuser.run("alter table grants owner to writer");
    removeAndUninstall("acl");
    assertThat(owner.text("select 1 from pg_trigger")).isEmpty();
  }

  @Test
  void setupAndRemoveTakeANameThatIsNoTableAnyMore() throws Exception {
    owner.run("drop table grants; create materialized view grants as select 1 securable");
    setUp();
    removeAndUninstall("acl");
    assertThat(admin.status().tables()).isEmpty();
  }

  @Test
  void theSuperuserWhoRanSetupMayBeDemotedAndDropped() throws Exception {
    superuser.run("create role dba login superuser");
    login("dba").run(Schemas.guardFor("owner"));
    superuser.run("alter role dba nosuperuser");
    owner.run("create table other()");
    superuser.run("drop role dba");
    sit(CLUSTER);
    reopen();
    assertThat(standing().kept()).containsExactly("acl");
  }

  @Test
  void aRoleThatCouldDumpStillCanOnceOurObjectsAreMadeAnew() throws Exception {
    superuser.run(
        """
        create role "Back up" login; grant usage on schema rangefence_front to "Back up", writer;
        grant select on all tables in schema public, rangefence_front to "Back up";
        grant select on all sequences in schema rangefence_front to "Back up";
        grant select on rangefence_front.relay to writer
        """);
    setUp();
    owner.run("select rangefence_front.make_signals()");
    assertThat(folder.resolve("primary").resolve(dump("-UBack up"))).content().contains("alice");
    assertThat(
            owner.text("select has_table_privilege('writer', 'rangefence_front.secret', 'select')"))
        .contains("f");
  }

  @Test
  void aPublicationOfAllTablesHasNoneOfOurs() throws Exception {
    superuser.run("create publication everything for all tables");
    assertThat(owner.text("select string_agg(tablename, ' ') from pg_publication_tables"))
        .contains("grants");
  }

  @Test
  void aSubscriptionMayWriteAndThenTruncate() throws Exception {
    try (LocalPostgres source = start("source", 1, "wal_level=logical")) {
      source.sql(
          "create table grants(securable int primary key); create publication p for table grants");
      owner.run("alter table grants add primary key (securable)");
      reopen();
      superuser.run(
          """
          create subscription s connection 'host=127.0.0.1 port=%d dbname=postgres user=rangefence'
          publication p with (copy_data = false, disable_on_error = true)
          """
              .formatted(source.port()));

      source.sql("insert into grants values (3), (4)");
      assertThat(write(superuser, untilApplied(4))).containsExactly("acl/3", "acl/4");
      source.sql("delete from grants; truncate grants; insert into grants values (5)");
      write(superuser, untilApplied(5));
      assertThat(owner.text("select string_agg(securable::text, ' ') from grants")).contains("5");
      superuser.run("drop subscription s");
    }
  }

  private static String untilApplied(int securable) {
    return """
    do $$ begin
      while not exists (select from grants where securable = %d) and (select subenabled from pg_subscription) loop
        commit;
        perform pg_sleep(0.01);
      end loop;
    end $$
    """
        .formatted(securable);
  }

  @Test
  void aTransactionMayWriteAndThenAlterTheTable() throws Exception {
    assertThat(write(owner, REVOKE + "; alter table grants add since date"))
        .containsExactly("acl/1");
  }

  @Test
  void aTransactionMayWriteAndThenTurnReadOnly() throws Exception {
    assertThat(write(owner, "begin; delete from grants; set transaction read only; commit"))
        .containsExactly("acl/1", "acl/2");
  }

  @Test
  void withImmediateConstraintsItMayDoSoWhileTheClusterIsDown() throws Exception {
    rewrite("patience", "01:00:00", "0");
    owner.run(
        "begin; delete from grants; set constraints all immediate; set transaction read only;"
            + " commit");
    assertThat(standing().generation()).isZero();
  }

  @Test
  void aReadOnlyCommitMayBeTheFirstAfterTheClusterHasDied() throws Exception {
    rewrite("patience", "01:00:00", "0");
    owner.run("begin; delete from grants; set transaction read only; commit");
    assertThat(standing().generation()).isZero();
  }

  @Test
  void aSessionMayExitOnErrors() throws Exception {
    owner.run("set exit_on_error = on");
    assertThat(write(owner, REVOKE)).containsExactly("acl/1");
    owner.run(
        "truncate grants; alter table grants rename securable to id; insert into grants values"
            + " (1)");
  }

  @Test
  void thePatienceCountsFromTheRelaysLastHeartbeat() throws Exception {
    owner.run(
        "select setval('rangefence_front.heartbeat', extract(epoch from now() - interval '2"
            + " h')::bigint)");
    owner.run("set statement_timeout = '60s'; " + REVOKE + "; set constraints all immediate");
    assertThat(standing().generation()).isZero();
  }

  @Test
  void theNapsOfCancelledCommitsAddUpToOneClosing() throws Exception {
    cancelEachCommitAfterTwentyNaps();
    assertThatThrownBy(() -> owner.run(REVOKE)).hasMessageContaining("cancel");
    assertThatThrownBy(() -> owner.run(REVOKE)).hasMessageContaining("cancel");
    owner.run(REVOKE);
    assertThat(read("acl/1")).contains("none");
  }

  @Test
  void theFirstCommitAfterAnIdleOutageTakesUnderASecond() throws Exception {
    superuser.run(Schemas.guardFor("owner")); // With the machine's own uptime.
    sit(CLUSTER);
    reopen();
    rewrite("patience", "00:00:10", "01:00:00");
    commitAfterAnIdleOutage();
  }

  @Test
  @ExpectedToFail(
      value = "only a session that waits can then count the time in which the leases run out",
      withExceptions = PSQLException.class)
  void theFirstCommitAfterAnIdleOutageIsQuickWhereTheUptimeCannotBeRead() throws Exception {
    commitAfterAnIdleOutage();
  }

  private void commitAfterAnIdleOutage() throws SQLException {
    cancelEachCommitAfterTwentyNaps();
    owner.run("select pg_sleep(2.5)");
    owner.run(REVOKE);
    assertThat(read("acl/1")).contains("none");
  }

  private void cancelEachCommitAfterTwentyNaps() throws SQLException {
    rewrite("patience", "01:00:00", "0");
    rewrite(
        "close_generation",
        "if nap > 0 then",
        "perform pg_cancel_backend(pg_backend_pid()), pg_sleep(60) where nap > 20; if nap > 0"
            + " then");
  }
}
