package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.rangefence.core.Key;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class DdlTest extends Stage {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          truncate grants                                                    |
          alter table grants alter privilege type text using 'none'          |
          alter table grants disable trigger user                            | missing or disabled
          alter table grants enable trigger rangefence_row_acl               | missing or disabled
          drop trigger rangefence_truncate_acl on grants                     | missing or disabled
          alter table grants rename securable to id                          | no column securable
          alter table grants drop privilege                                  | no column privilege
          alter table grants alter securable type text                       | now has type text
          alter table grants enable row level security                       | row security
          create table child() inherits (grants)                             | inherits
          alter table grants rename to old; create table grants(like old)    | missing or disabled
          create table p(like grants) partition by list (securable); alter table p attach partition grants default | is a partition
          alter schema public rename to aside                                | no table
          drop schema public cascade                                         | no table
          alter trigger rangefence_row_acl on grants rename to mine          | missing or disabled
          drop function rangefence_front.changed_acl cascade                 | missing or disabled
          drop table grants                                                  | no table
          """)
  void ddlThatCouldChangeAValueCommitsWhileNoLeaseRuns(String ddl, String problem)
      throws Exception {
    holdClosings();
    CompletableFuture<Void> change = begin(owner, "begin; " + ddl);
    awaitClosing();
    releaseClosings();
    change.join();
    reopen();
    assertThat(standing().generation()).isZero();
    assertThat(standing().problems().get("acl")).contains("DDL or TRUNCATE is open");

    owner.run("commit");
    reopen();
    assertThat(standing().generation()).isNotZero();
    if (problem == null) {
      assertThat(standing().kept()).containsExactly("acl");
    } else {
      assertThat(standing().problems().get("acl")).contains(problem);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          create collation c from "C"; alter table grants alter privilege type text collate c | drop collation c cascade
          create type t as (securable int, grantee text, privilege text, note text); alter table grants of t | alter type t drop attribute privilege cascade
          create type t as (securable int, grantee text, privilege text, note text); alter table grants of t | alter type t rename attribute privilege to p cascade
          create type t as (securable int, grantee text, privilege text, note text); alter table grants of t | alter type t alter attribute privilege type char(9) cascade
          """)
  void ddlThatDoesNotNameTheTableCommitsWhileNoLeaseRuns(String before, String ddl)
      throws Exception {
    owner.run(before);
    reopen();
    assertThat(standing().kept()).containsExactly("acl");
    owner.run("begin; " + ddl);
    assertThat(standing().generation()).isZero();
  }

  @Test
  void otherDdlLeavesTheGenerationOpen() throws Exception {
    long generation = standing().generation();
    owner.run(
        """
        alter table grants add since date default now(), drop note; create index on grants(securable);
        create table other(); drop table other; create temp table scratch(); analyze grants
        """);
    owner.run("vacuum full grants");
    assertThat(standing().generation()).isEqualTo(generation);
  }

  @Test
  void writersOutliveChangesToTheKeyColumn() throws Exception {
    Session writer = login("writer");
    write(writer, "insert into grants values (3)");
    owner.run("alter table grants alter securable type bigint");
    reopen();
    assertThat(write(writer, "insert into grants values (9000000000)"))
        .containsExactly("acl/9000000000");

    owner.run("alter table grants rename securable to id");
    write(writer, "insert into grants values (4)");
    write(login("writer"), "insert into grants values (5)");
    assertThatThrownBy(() -> read("acl/4")).hasMessageContaining("securable does not exist");
  }

  @Test
  void aKeyColumnThatIsSwappedForAnotherIsFollowed() throws Exception {
    Session writer = login("writer");
    write(writer, "insert into grants values (3)");
    owner.run("alter table grants rename securable to old; alter table grants add securable int");
    reopen();
    assertThat(write(writer, "insert into grants(old, securable) values (4, 5)"))
        .containsExactly("acl/5");
  }

  @ParameterizedTest
  @CsvSource({"id int", "id int primary key references late"})
  void aSnapshotFromBeforeTheTableWasFrontedHidesNoDdl(String column) throws Exception {
    owner.run("create table late(" + column + ")");
    owner.run("begin isolation level repeatable read; select 1");
    addAllColumns("late", "late", List.of("id"));
    reopen();
    owner.run("alter table late disable trigger user");
    reopen();
    assertThat(standing().generation()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "grants, alter table grants rename to former",
    "grants, alter table grants rename to former; create table grants(like former)",
    "grants, alter table grants enable row level security",
    "schema public, alter schema public rename to former"
  })
  void aGrantSinceTheSnapshotHidesNoDdl(String granted, String ddl) throws Exception {
    long generation = standing().generation();
    owner.run("begin isolation level repeatable read; create table harmless()");
    superuser.run("grant all on " + granted + " to public");
    assertThat(standing().generation()).isEqualTo(generation);

    owner.run(ddl);
    assertThat(standing().generation()).isZero();
    owner.run("commit");
  }

  @Test
  void otherDdlMayWaitForTheLastRemove() throws Exception {
    owner.run("begin; select rangefence_front.remove('acl'); drop schema rangefence_front cascade");
    CompletableFuture<Void> ddl = begin(login("owner"), "create table other()");
    await("exists (select from pg_locks where not granted)");
    owner.run("commit");
    ddl.join();
    assertThat(owner.text("select to_regclass('other')")).isPresent();
  }

  @Test
  void aConcurrentDetachMayWaitForTheLastRemove() throws Exception {
    owner.run(
        """
        create table other(id int) partition by list (id);
        create table one partition of other for values in (1)
        """);
    owner.run("begin; select rangefence_front.remove('acl'); drop schema rangefence_front cascade");
    CompletableFuture<Void> detach =
        begin(login("owner"), "alter table other detach partition one concurrently");
    await("exists (select from pg_locks where not granted)");
    owner.run("commit");
    detach.join();
    assertThat(owner.text("select 1 from pg_inherits")).isEmpty();
  }

  @Test
  void otherDdlDoesNotDeadlockWithSetup() throws Exception {
    Session setup = login("rangefence");
    runOtherDdlBeside(() -> begin(setup, Schemas.guardFor("owner")));
  }

  @Test
  void otherDdlDoesNotDeadlockWithUninstall() throws Exception {
    admin.remove("acl");
    runOtherDdlBeside(() -> CompletableFuture.runAsync(admin::uninstall));
  }

  private void runOtherDdlBeside(Supplier<CompletableFuture<Void>> command) throws SQLException {
    rewrite(
        "suspend_if_changed",
        "if relations",
        "perform pg_advisory_xact_lock_shared(9) where pg_backend_pid() = %s; if relations"
            .formatted(owner.text("select pg_backend_pid()").orElseThrow()));
    superuser.run("select pg_advisory_lock(9)");
    // Any change to a schema makes the event trigger go on to the state.
    CompletableFuture<Void> ddl =
        begin(owner, "alter schema public owner to owner; create table other()");
    await("exists (select from pg_locks where not granted)");
    CompletableFuture<Void> ours = command.get();
    await("exists (select from pg_locks where not granted and locktype = 'relation')");
    superuser.run("select pg_advisory_unlock(9)");
    CompletableFuture.allOf(ddl, ours).join();
    assertThat(owner.text("select to_regclass('other')")).isPresent();
  }

  @Test
  void ourSchemaCannotBeRenamedAwayFromTheEventTriggers() {
    assertThatThrownBy(() -> owner.run("alter schema rangefence_front rename to aside"))
        .hasMessageContaining("does not exist");
  }

  @Test
  void truncateEndsOnlyAGenerationThatKeepsTheTable() throws Exception {
    frontPartitions();
    addAllColumns("again", "parts", List.of("id"));
    admin.pause("again");
    admin.pause("acl");
    reopen();
    owner.run("begin; truncate grants");
    assertThat(standing().kept()).containsExactly("parts");
    owner.run("truncate parts");
    assertThat(standing().generation()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"read committed", "repeatable read"})
  void truncateOfADetachedPartitionEndsNoGeneration(String isolation) throws Exception {
    frontPartitions();
    superuser.run("alter table parts detach partition one; alter table one owner to writer");
    reopen();
    long generation = standing().generation();
    login("writer").run("begin isolation level " + isolation + "; truncate one; commit");
    assertThat(standing().generation()).isNotZero().isEqualTo(generation);
  }

  @Test
  void truncateEndsTheGenerationIfTheSnapshotHidesThatThePartitionIsAttachedAgain()
      throws Exception {
    frontPartitions();
    owner.run("alter table parts detach partition one");
    Session old = login("owner");
    old.run("begin isolation level repeatable read; select 1");
    owner.run("alter table parts attach partition one for values in (1)");
    reopen();
    assertThat(standing().kept()).contains("parts");
    old.run("truncate one");
    assertThat(standing().generation()).isZero();
  }

  private void frontPartitions() throws SQLException {
    owner.run(
        """
        create table parts(id int) partition by list (id);
        create table one partition of parts for values in (1);
        insert into parts values (1)
        """);
    addAllColumns("parts", "parts", List.of("id"));
    reopen();
  }

  @Test
  void aNewPartitionGetsItsTriggers() throws Exception {
    frontPartitions();
    owner.run("create table two partition of parts for values in (2)");
    reopen();
    assertThat(standing().kept()).contains("parts");
    assertThat(write(owner, "update parts set id = 2")).containsExactly("parts/1", "parts/2");
    owner.run("truncate two");
    assertThat(standing().generation()).isZero();
  }

  @Test
  void noLeaseRunsWhenAConcurrentDetachHidesItsRows() throws Exception {
    frontPartitions();
    Session reader = login("owner");
    reader.run("begin; select from parts"); // The command waits for this, between its two commits.
    holdClosings();
    CompletableFuture<Void> detach =
        begin(owner, "ALTER TABLE parts Detach\nPARTITION one /**/ CONCURRENTLY");
    awaitClosing();
    assertThat(read("parts/1")).isEqualTo("[{\"id\":1}]");

    releaseClosings();
    await("exists (select from pg_inherits where inhdetachpending)");
    reopen();
    assertThat(read("parts/1")).isEqualTo("[]");
    assertThat(standing().problems().get("parts")).contains("being detached");

    reader.run("commit");
    detach.join();
    reopen();
    assertThat(standing().kept()).contains("parts");
  }

  @Test
  void aReadNeverFindsATableEmptyThatWasTruncatedAndFilled() throws Exception {
    dropShortcuts();
    rewrite("hold_tables", "begin", "begin set lock_timeout = 0;");
    owner.run("begin; truncate grants; insert into grants values (1, 'carol')");
    var values = cache.readTogether(List.of(Key.of("sql/acl/1")));
    await("exists (select from pg_locks where not granted and locktype = 'relation')");
    owner.run("commit");
    assertThat(values.join().getFirst().toUtf8()).contains("carol");
  }

  /** A read's transaction lasts until its rows are sent, which a paused server holds up. */
  @Test
  void aReadHasLetItsTableGoWhenItsRowsAreSent() throws Exception {
    owner.run(
        """
        begin; select rangefence_front.probe('{acl/1}'), rangefence_front.lock_tables('{acl/1}');
        select rangefence_front.read('{acl/1}')
        """);
    assertThat(superuser.text("select mode from pg_locks where relation = 'grants'::regclass"))
        .isEmpty();
  }

  @Test
  void ddlThatSeemedHarmlessKeepsTheNextGenerationFromOpening() throws Exception {
    owner.run("create schema aside; create table aside.t(id int)");
    addAllColumns("t", "aside.t", List.of("id"));
    owner.run("alter schema aside rename to away");
    reopen();
    Session slow = login("owner");
    slow.run("begin; alter table away.t disable trigger user; insert into away.t values (1)");
    assertThat(standing().kept()).containsExactly("acl");

    owner.run("alter schema away rename to aside");
    reopen();

    assertThat(standing().kept()).isEmpty();
    slow.run("commit");
    reopen();
    assertThat(standing().kept()).containsExactly("acl");
  }

  @ParameterizedTest
  @CsvSource({"database %s", "role writer in database %s"})
  void whileEventTriggersAreOffForAnybodyNothingIsKept(String whom) throws Exception {
    assumeThat(owner.text("select current_setting('event_triggers', true)")).isPresent();
    superuser.run("alter " + whom.formatted(databaseName) + " set event_triggers = off");
    assertThat(standing().generation()).isZero();
    reopen();
    assertThat(standing().problems().get("acl")).contains("event_triggers");
  }

  @Test
  void whileEventTriggersAreOffForTheServerNothingIsKept() throws Exception {
    assumeThat(owner.text("select current_setting('event_triggers', true)")).isPresent();
    superuser.run("set event_triggers = off; set role owner"); // As each session then finds it.
    assertThat(FrontedDatabase.standing(superuser, CLUSTER).problems().get("acl"))
        .contains("event_triggers");
  }

  /** The setting stands in for the library, which defines it. */
  @Test
  void whileSupautilsSkipsTheEventTriggersForSomeSuperuserNothingIsKept() throws Exception {
    owner.run("set supautils.reserved_roles = ''");
    assertThat(FrontedDatabase.standing(owner, CLUSTER).kept()).containsExactly("acl");
    superuser.run("create role second superuser");
    try {
      assertThat(FrontedDatabase.standing(owner, CLUSTER).generation()).isZero();
      assertThat(FrontedDatabase.standing(owner, CLUSTER).problems().get("acl"))
          .contains("supautils", "second");
      assertThat(standing().kept()).as("with no supautils").containsExactly("acl");
    } finally {
      superuser.run("drop role second");
    }
  }

  @Test
  @ExpectedToFail(
      value = "none of our code runs in that session, and a hit asks the database nothing",
      withExceptions = AssertionError.class)
  void ddlWithEventTriggersOffOutwaitsTheLeases() throws Exception {
    assumeThat(owner.text("select current_setting('event_triggers', true)")).isPresent();
    assertThat(standing().kept()).containsExactly("acl");
    superuser.run("alter database " + databaseName + " set event_triggers = off");
    login("owner").run("alter table grants alter privilege type text using 'none'");
    assertThat(owner.text("select rangefence_front.state() = rangefence_front.closed()"))
        .contains("t");
  }

  @ParameterizedTest
  @CsvSource({"true, read committed", "false, repeatable read"})
  void aTransactionWaitsOnceThoughTheRelaySeesOtherGrantsOnTheDatabase(
      boolean itsOwn, String isolation) throws Exception {
    owner.run("begin isolation level " + isolation + "; select 1");
    (itsOwn ? owner : superuser).run("grant connect on database " + databaseName + " to writer");
    owner.run("truncate grants");
    reopen();
    assertThat(waitsForAClosing("truncate grants; insert into grants values (3); commit"))
        .isFalse();
  }

  @Test
  void aTransactionWaitsAgainIfAGenerationHasOpenedSince() throws Exception {
    owner.run("begin; savepoint s; truncate grants; rollback to s");
    reopen();
    assertThat(standing().generation()).isNotZero();
    assertThat(waitsForAClosing("truncate grants; commit")).isTrue();
  }

  @Test
  void aWriterThatFindsALaterGenerationClosingWaitsAgain() throws Exception {
    String startClosing = "select setval('rangefence_front.state', 0)";
    relay.run(startClosing);
    owner.run("begin; " + REVOKE + "; set constraints all immediate");
    reopen();
    assertThat(standing().generation()).isNotZero();
    relay.run(startClosing);
    assertThat(waitsForAClosing("delete from grants; commit")).isTrue();
  }

  private boolean waitsForAClosing(String sql) throws SQLException {
    holdClosings();
    CompletableFuture<Void> done = begin(owner, sql);
    while (!done.isDone() && superuser.text("select 1 from pg_locks where not granted").isEmpty()) {
      superuser.run("select pg_sleep(0.005)");
    }
    boolean waits = !done.isDone();
    releaseClosings();
    done.join();
    return waits;
  }

  @Test
  void aPartitionCostsTheSameHoweverManyThereAre() throws Exception {
    frontPartitions();
    owner.run("begin");
    long forFifty = rowsReadToAddPartitions(2, 51);
    assertThat(rowsReadToAddPartitions(52, 201)).isLessThan(5 * forFifty);
  }

  /** Returns how many triggers the transaction has looked at so far. */
  private long rowsReadToAddPartitions(int first, int last) throws SQLException {
    for (int n = first; n <= last; n++) {
      owner.run("create table part_%d partition of parts for values in (%<d)".formatted(n));
    }
    String rows =
        "select sum(seq_tup_read + idx_tup_fetch) from pg_stat_xact_sys_tables where relname ="
            + " 'pg_trigger'";
    return Long.parseLong(owner.text(rows).orElseThrow());
  }

  @Test
  void resumeMendsATableThatHasBecomeAPartition() throws Exception {
    owner.run(
        """
        alter table grants rename to early;
        create table grants (like early) partition by range (securable);
        alter table grants attach partition early default
        """);
    admin.resume("acl");
    reopen();
    assertThat(standing().kept()).containsExactly("acl");
    assertThat(write(owner, REVOKE)).containsExactly("acl/1");
  }

  @Test
  void withoutItsEventTriggerNothingIsKept() throws Exception {
    superuser.run("alter event trigger rangefence_after_ddl disable");
    assertThat(standing().generation()).isZero();
    reopen();
    assertThat(standing().problems().get("acl")).contains("event trigger");
    assertThatThrownBy(() -> admin.resume("acl")).hasMessageContaining("front setup");

    setUp();
    sit(CLUSTER);
    reopen();
    assertThat(standing().kept()).containsExactly("acl");
  }

  /** A superuser's session with no event triggers would do the same. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "alter table grants alter privilege type text using 'none'",
        "alter table grants disable trigger user",
        "alter table grants enable row level security",
        "alter table grants rename to former",
        "alter schema public rename to former",
        "alter table other inherit grants",
        "alter table grants inherit other",
        "alter function rangefence_front.changed_acl rename to former",
        "drop function rangefence_front.definition_acl",
        "alter table rangefence_front.last_word disable trigger flush"
      })
  void theNextLeaseNoticesDdlThatNoEventTriggerSaw(String ddl) throws Exception {
    owner.run("create table other(like grants); create table elder() inherits (other)");
    owner.run("create table child() inherits (grants); drop table child");
    reopen();
    assertThat(standing().generation()).isNotZero();
    superuser.run(
        """
        alter event trigger rangefence_after_ddl disable; alter event trigger rangefence_after_drop disable;
        %s;
        alter event trigger rangefence_after_ddl enable always;
        alter event trigger rangefence_after_drop enable always
        """
            .formatted(ddl));
    assertThat(standing().generation()).isZero();
  }

  @Test
  void aLeaseSurveysTheTablesOnlyIfTheirRowsInTheCatalogHaveChanged() throws Exception {
    admin.add("again", "grants", List.of("grantee"), List.of("note"));
    owner.run("alter table grants rename to former; create unlogged sequence surveys");
    superuser.run("set check_function_bodies = off");
    rewrite("survey", "begin", "begin perform nextval('public.surveys');");
    assertThat(standing().problems().get("acl")).contains("no table");
    String surveys = "select last_value from surveys";
    String before = owner.text(surveys).orElseThrow();
    standing();
    owner.run("create table other as select 1 id");
    standing();
    assertThat(owner.text(surveys)).contains(before);

    owner.run("create table grants(like former)");
    assertThat(standing().problems().get("acl")).contains("missing or disabled");
  }
}
