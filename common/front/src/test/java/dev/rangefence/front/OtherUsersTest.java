package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A role that may only read gains nothing from our objects, even if it may call them all (F13). */
final class OtherUsersTest extends Stage {
  private static final String OWN_TABLE =
      """
      create type pg_temp.k as enum ('x');
      create function pg_temp.f(pg_temp.k) returns text language sql
        as $$ insert into public.grants values (9); select 'x' $$;
      create cast (pg_temp.k as text) with function pg_temp.f(pg_temp.k);
      create temp table t(securable pg_temp.k)
      """;
  private static final String BORROW =
      "create or replace trigger t after insert on t for each row execute function"
          + " rangefence_front.";

  private Session analyst;

  @BeforeAll
  static void createRole() {
    server.sql("create role analyst login in role pg_read_all_data");
  }

  /** As after a restore without privileges. */
  @BeforeEach
  void letAnybodyCall() throws SQLException {
    superuser.run(
        "grant execute on all functions in schema rangefence_front, rangefence_guard to public");
    analyst = login("analyst");
  }

  @Test
  void aReadingRoleCannotPutOurTriggersOnItsOwnTable() throws Exception {
    analyst.run(OWN_TABLE);
    assertThatThrownBy(() -> analyst.run(BORROW + "changed_acl()"))
        .hasMessageContaining("only for the fronting role");
  }

  @Test
  void ourTriggersRunNoneOfItsCodeEvenWithoutTheEventTriggers() throws Exception {
    superuser.run("drop event trigger rangefence_after_ddl");
    analyst.run(OWN_TABLE);
    write(analyst, BORROW + "changed_acl(); insert into t values ('x')");
    assertThat(read("acl/9")).isEqualTo("[]");
    assertThatThrownBy(() -> analyst.run(BORROW + "flush(); insert into t values ('x')"))
        .hasMessageContaining("insufficient_privilege");
  }

  @Test
  void onlyTriggersAndFourFunctionsWithNoArgumentsRunAsTheirOwner() throws Exception {
    superuser.run(Schemas.guardFor("owner"));
    assertThat(
            owner.text(
                """
                select string_agg(proname, ' ' order by proname) from pg_proc
                where prosecdef and pronamespace::regnamespace::text ~ 'rangefence'
                """))
        .contains(
            "after_ddl after_drop before_ddl changed_acl flush record_opening standbys_position"
                + " trip_unseen uninstall uptime");
    assertThatThrownBy(() -> analyst.run("select rangefence_guard.uninstall()"))
        .hasMessageContaining("still");
  }

  @Test
  void aReadingRoleCanNeitherEndTheGenerationNorBeTheRelay() throws Exception {
    owner.run(
        "create table parts(id int) partition by list (id); create table one partition of parts"
            + " default");
    addAllColumns("parts", "parts", List.of("id"));
    letAnybodyCall();
    reopen();
    long generation = standing().generation();
    for (String attempt :
        List.of(
            "alter table parts detach partition one concurrently",
            "set search_path = rangefence_guard; select suspend()",
            "set search_path = rangefence_front; select close_generation(false)",
            "select rangefence_front.sit('me')",
            "insert into rangefence_front.next_opening values ('{}')",
            "set search_path = rangefence_front; select trip()",
            "set transaction read only; select rangefence_guard.trip_unseen()",
            "select rangefence_front.pause('acl')",
            "select setval('rangefence_front.receipt_0', 1)",
            "begin; lock rangefence_front.all_keys in share mode")) {
      assertThatThrownBy(() -> analyst.run(attempt), "%s", attempt)
          .hasMessageMatching("(?s).*(must be owner|permission denied).*");
      assertThat(standing().generation()).isEqualTo(generation);
    }
  }

  @Test
  void aCopyOfAWritersTicketAcknowledgesNothing() throws Exception {
    heldDrops.put("acl/1", new CompletableFuture<>());
    CompletableFuture<Void> commit = begin(writerInTheAnalystsBox(), REVOKE);
    relayUntilDropOf("acl/1");
    analyst.run(
        """
        select pg_advisory_lock_shared(classid::int, objid::int # 256 * (classid::int >> 23 = 166)::int)
        from pg_locks where locktype = 'advisory' and objsubid = 2 and classid::int >> 24 = 83
        """);
    for (int round = 0; round < 10; round++) {
      rounds.turn();
    }
    assertThat(dropped).as("the analyst's post was taken up").hasSizeGreaterThan(1);
    assertThat(commit).isNotDone();
    heldDrops.get("acl/1").complete(null);
    relayUntil(commit);
  }

  /** Of any 65 sessions, two share a box. */
  private Session writerInTheAnalystsBox() throws SQLException {
    Map<String, Session> byBox = new HashMap<>();
    Session writer = null;
    while (writer == null) {
      analyst = login("rangefence");
      writer = byBox.put(analyst.text("select pg_backend_pid() % 64").orElseThrow(), analyst);
    }
    analyst.run("set session authorization analyst");
    return writer;
  }

  @Test
  void theLocksThatItHasSeenHoldUpNoCommitAndNoDdl() throws Exception {
    long generation = standing().generation();
    heldDrops.put("acl/1", new CompletableFuture<>());
    CompletableFuture<Void> commit = begin(owner, "create table other(); " + REVOKE);
    relayUntilDropOf("acl/1");
    analyst.run("create temp table seen as select * from pg_locks where locktype = 'advisory'");
    heldDrops.get("acl/1").complete(null);
    relayUntil(commit);
    analyst.run(
        """
        select case objsubid when 2 then pg_try_advisory_lock(classid::int, objid::int)
          else pg_try_advisory_lock(classid::bigint << 32 | objid::bigint) end from seen
        """);

    owner.run("set statement_timeout = '60s'; create table another()");
    assertThat(write(owner, REVOKE)).containsExactly("acl/1");
    assertThat(standing().generation()).isEqualTo(generation);
  }

  @Test
  void aWriterGetsPastItAtTheGate() throws Exception {
    CompletableFuture<Void> queued =
        begin(
            analyst,
            "select pg_advisory_lock(classid::int, objid::int) from pg_locks where classid ="
                + " 1380339201");
    await("exists (select from pg_locks where not granted)");
    assertThat(write(owner, REVOKE)).containsExactly("acl/1");
    relayUntil(queued);
    assertThat(standing().generation()).isNotZero();
  }

  @Test
  void anIntentCannotBeWorkedOutFromItsKey() throws Exception {
    String first = intentOfAWrite();
    removeAndUninstall("acl");
    relay.close();
    setUp();
    addAcl();
    sit(CLUSTER);
    reopen();
    assertThat(intentOfAWrite()).isNotEqualTo(first);
  }

  private String intentOfAWrite() throws Exception {
    write(owner, "begin; " + REVOKE + "; set constraints all immediate");
    String intent =
        analyst
            .text("select (classid, objid) from pg_locks where objsubid = 1 and mode = 'ShareLock'")
            .orElseThrow();
    owner.run("commit");
    return intent;
  }

  @Test
  void defaultPrivilegesLetOthersOnlyDump() throws Exception {
    removeAndUninstall("acl");
    for (String kind : List.of("schemas", "sequences", "tables", "functions")) {
      owner.run("alter default privileges grant all on %s to writer, public".formatted(kind));
    }
    setUp();
    Session writer = login("writer");
    writer.run("select from rangefence_front.state, rangefence_front.relay");
    for (String attempt :
        List.of(
            "select setval('rangefence_front.receipt_0', 1)",
            "create table rangefence_front.mine()",
            "begin; lock rangefence_front.all_keys")) {
      assertThatThrownBy(() -> writer.run(attempt), "%s", attempt)
          .hasMessageContaining("permission denied");
    }
  }

  @Test
  void aReadingRoleCannotKeepTablesOutOfMemory() throws Exception {
    analyst.run("begin; drop table if exists nothing");
    owner.run("truncate grants");
    reopen();
    assertThat(standing().kept()).containsExactly("acl");
  }

  @Test
  void aReadingRolesDdlUnderASnapshotFromBeforeAMigrationEndsNoGeneration() throws Exception {
    analyst.run("begin isolation level repeatable read; select 1");
    owner.run("alter table grants alter privilege type varchar");
    reopen();
    analyst.run("drop table if exists nothing; commit");
    assertThat(standing().generation()).isNotZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "create temp table t(id serial primary key, note text); drop table t",
        """
        create temp table t(id int);
        create trigger t before update on t for each row execute function suppress_redundant_updates_trigger();
        drop trigger t on t
        """,
        "alter table if exists nothing add id int",
        "alter default privileges grant select on tables to writer",
        "grant select on own.old to writer",
        "create table own.t(id int); create index on own.t(id); alter table own.t add note text",
        "drop table own.old"
      })
  void noneOfItsDdlKeepsTablesOutOrEndsAGeneration(String ddl) throws Exception {
    superuser.run("create schema own authorization analyst");
    analyst.run("create table own.old()");
    analyst.run("begin isolation level repeatable read; savepoint s;" + ddl);
    owner.run("alter table grants alter privilege type varchar");
    reopen();
    assertThat(standing().kept()).containsExactly("acl");
    analyst.run("rollback to s;" + ddl + "; commit");
    assertThat(standing().kept()).containsExactly("acl");
  }

  @Test
  @ExpectedToFail(
      value = "PostgreSQL locks a relation before it checks the right to use it",
      withExceptions = AssertionError.class)
  void aLockThatItTakesOnPurposeKeepsNoKeyOutOfMemory() throws Exception {
    analyst.run(
        """
        begin;
        do $$ begin perform nextval('rangefence_front.all_keys'); exception when others then null; end $$
        """);
    assertThat(fill("acl/1").generation()).isNotZero();
  }

  @Test
  @ExpectedToFail(
      value = "a schema is altered with no lock, so a table in it could be fronted meanwhile",
      withExceptions = AssertionError.class)
  void aChangeToItsOwnSchemaKeepsNoTableOutOfMemory() throws Exception {
    superuser.run("create schema own authorization analyst");
    analyst.run("begin; alter schema own owner to analyst");
    owner.run("truncate grants");
    reopen();
    assertThat(standing().kept()).containsExactly("acl");
  }
}
