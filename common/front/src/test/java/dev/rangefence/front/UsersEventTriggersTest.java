package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The relay opens a generation with DDL, which the guard keeps from the user's event triggers. */
final class UsersEventTriggersTest extends Stage {
  private static final String WRITE = "insert into grants values (1, 'alice', 'none')";

  private void reopenUnder(String body, String enabled) throws SQLException {
    owner.run("create table ddl_log(tag text); truncate grants");
    superuser.run(
        """
        create function audit() returns event_trigger language plpgsql as $$ begin %s; end $$;
        create event trigger audit on ddl_command_end execute function audit();
        alter event trigger audit %s
        """
            .formatted(body, enabled));
    reopen();
  }

  /** As where its owner is no real superuser. The relay then runs the DDL itself. */
  private void weakenTheGuard() throws SQLException {
    superuser.run("alter function rangefence_guard.record_opening security invoker");
  }

  @ParameterizedTest
  @CsvSource({"enable, O", "enable always, A", "enable replica, R"})
  void noneSeesAnOpeningOrIsChangedByIt(String enabled, String state) throws Exception {
    reopenUnder("insert into public.ddl_log values (tg_tag)", enabled);
    assertThat(standing().kept()).containsExactly("acl");
    assertThat(owner.text("select tag from ddl_log")).isEmpty();
    assertThat(owner.text("select evtenabled from pg_event_trigger where evtname = 'audit'"))
        .contains(state);
  }

  @Test
  void aTriggerThatWritesAFrontedTableDoesNotHaveTheRelayWaitForItself() throws Exception {
    weakenTheGuard();
    rewrite("patience", "01:00:00", "0");
    reopenUnder(WRITE, "enable");
    assertThat(read("acl/1")).contains("none");
    assertThat(standing().kept()).containsExactly("acl");
  }

  @Test
  void anAlwaysEnabledTriggerMayBeAlteredDuringAnOpening() throws Exception {
    relay.run("begin");
    reopenUnder("null", "enable always");
    CompletableFuture<Void> alter = begin(login("rangefence"), "alter event trigger audit disable");
    await("exists (select from pg_locks where not granted)");
    relay.run("commit");
    alter.join();
    assertThat(standing().kept()).containsExactly("acl");
  }

  @Test
  void anAlwaysEnabledTriggerMayBeAlteredJustBeforeAnOpening() throws Exception {
    reopenUnder("insert into public.ddl_log values (tg_tag)", "enable always");
    owner.run("truncate grants");
    Session other = login("rangefence");
    other.run("begin; alter event trigger audit enable");
    CompletableFuture<Void> opening = begin(relay, "select rangefence_front.tend(77, null)");
    await("exists (select from pg_locks where not granted)");
    other.run("commit");
    opening.join();
    assertThat(standing().kept()).containsExactly("acl");
    assertThat(owner.text("select tag from ddl_log")).isEmpty();
    assertThat(owner.text("select evtenabled from pg_event_trigger where evtname = 'audit'"))
        .contains("O");
  }

  @Test
  void setupRunsBesideOneThatWritesAFrontedTable() throws Exception {
    reopenUnder("insert into public.grants select generate_series(3, 30)", "enable");
    superuser.run(Schemas.guardFor("owner"));
    sit(CLUSTER);
    reopen();
    assertThat(standing().kept()).containsExactly("acl");
  }

  @Test
  void nothingIsKeptUntilThatWriteHasCommitted() throws Exception {
    weakenTheGuard();
    relay.run("begin");
    reopenUnder(WRITE, "enable");
    assertThat(fill("acl/1").generation()).isZero();
    relay.run("commit");
    assertThat(fill("acl/1").generation()).isNotZero();
  }

  @Test
  void anAuditingTriggerFindsItsTable() throws Exception {
    weakenTheGuard();
    reopenUnder("insert into ddl_log values (tg_tag)", "enable always");
    assertThat(standing().kept()).containsExactly("acl");
  }

  @Test
  void anAuditingTriggerFindsItsTableInEachCommand() throws Exception {
    reopenUnder("insert into ddl_log values (tg_tag)", "enable");
    addAllColumns("names", "grants", List.of("grantee"));
    admin.pause("acl");
    admin.resume("acl");
    reopen();
    assertThat(write(owner, WRITE)).containsExactly("acl/1", "names/alice");
    admin.remove("names");
    removeAndUninstall("acl");
    assertThat(owner.text("select 1 from pg_namespace where nspname ~ 'rangefence'")).isEmpty();
    assertThat(owner.text("select 1 from ddl_log where tag = 'CREATE TRIGGER'")).isPresent();
  }

  @Test
  void anAuditingTriggerKeepsNoNewPartitionFromOurTriggers() throws Exception {
    owner.run("create table parts(id int) partition by list (id)");
    addAllColumns("parts", "parts", List.of("id"));
    reopenUnder("insert into ddl_log values (tg_tag)", "enable");
    owner.run("create table rest partition of parts default");
    reopen();
    assertThat(standing().kept()).containsExactly("acl", "parts");
  }

  @ParameterizedTest
  @ValueSource(strings = {"enable", "enable always"})
  void anAuditingTriggerFindsItsTableInSetup(String enabled) throws Exception {
    reopenUnder("insert into ddl_log values (tg_tag)", enabled);
    setUp();
    assertThat(admin.status().tables()).hasSize(1);
    assertThat(owner.text("select 1 from ddl_log where tag = 'CREATE SCHEMA'")).isPresent();
    assertThat(owner.text("select proconfig from pg_proc where proname = 'audit'")).isEmpty();
  }

  @Test
  void setupLeavesItsOwnSearchPathAlone() throws Exception {
    reopenUnder("insert into ddl_log values (tg_tag)", "disable");
    superuser.run(
        """
        create schema logs; grant usage on schema logs to owner; alter table ddl_log set schema logs;
        alter function audit set search_path = logs; alter event trigger audit enable
        """);
    setUp();
    assertThat(owner.text("select proconfig from pg_proc where proname = 'audit'"))
        .contains("{search_path=logs}");
  }

  @Test
  void aTriggerThatRefusesAllDdlHoldsUpNoCommit() throws Exception {
    weakenTheGuard();
    reopenUnder("raise 'schema freeze'", "enable always");
    assertThat(standing().generation()).isZero();
    assertThat(standing().problems().get("acl")).contains("schema freeze");
    holdClosings();
    owner.run(
        "set statement_timeout = '60s'; insert into grants values (3); set constraints all"
            + " immediate");
    releaseClosings();

    superuser.run("drop event trigger audit");
    reopen();
    assertThat(standing().kept()).containsExactly("acl");
    assertThat(write(owner, "delete from grants")).containsExactly("acl/3");
  }

  @Test
  void aTriggerThatRefusesAllDdlKeepsNoTableOutOfMemory() throws Exception {
    reopenUnder("raise 'schema freeze'", "enable");
    assertThat(standing().kept()).containsExactly("acl");
    assertThat(write(owner, "insert into grants values (3)")).containsExactly("acl/3");
    assertThatThrownBy(() ->
            owner.run(
                "insert into rangefence_front.next_opening values ('{}'); create table other()"))
        .hasMessageContaining("schema freeze");
  }

  @Test
  void anAlwaysEnabledTriggerKeepsNoTableOutOfMemory() throws Exception {
    reopenUnder("raise 'schema freeze'", "enable always");
    assertThat(standing().kept()).containsExactly("acl");
  }
}
