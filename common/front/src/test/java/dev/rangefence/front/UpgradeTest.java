package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.InputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Starts from pg_dump's copy of a database that 0.4.0 has fronted, with a generation open. It has
 * the names {@code acl}, {@code shares} by a column {@code by}, {@code parts} with partitions,
 * {@code paused}, and {@code gone}, whose table was dropped.
 */
final class UpgradeTest extends Stage {
  @BeforeEach
  void restoreTheOldDatabase() throws Exception {
    restoreDumpOf("0.4.0");
    relay = login("owner");
    relay.run("select rangefence_front.sit(77, 'old'), rangefence_front.tend(null)");
    assertThat(owner.text("select generation <> 0 from rangefence_front.lease(77)")).contains("t");
  }

  private void restoreDumpOf(String release) throws Exception {
    String file = databaseName + release + ".sql";
    try (InputStream dump =
        new GZIPInputStream(
            UpgradeTest.class.getResourceAsStream("fronted-by-" + release + ".sql.gz"))) {
      Files.copy(dump, folder.resolve("primary").resolve(file));
    }
    startAfresh();
    load(file);
  }

  /** Commit 298e35fa made these schemas. They have today's format, with older routines. */
  @Test
  void whatAnEarlierBuildHasSetUpIsReadFromTheDatabaseUntilSetup() throws Exception {
    restoreDumpOf("early-0.4.1");
    sit(CLUSTER);
    reopen();
    assertThat(standing().generation()).isZero();
    assertThat(standing().kept()).isEmpty();
    assertThat(admin.status().tables().getFirst().problem()).contains("front setup");
    assertThat(write(owner, REVOKE)).as("for older servers").containsExactly("acl/1");
    assertThat(read("acl/1")).contains("none");

    setUp();
    sit(CLUSTER);
    reopen();
    assertThat(standing().kept()).containsExactly("acl");
    assertThat(write(owner, REVOKE)).containsExactly("acl/1");
  }

  @Test
  void untilSetupHasRunItsTablesAreReadFromTheDatabase() throws Exception {
    assertThat(standing().generation()).isZero();
    assertThat(standing().kept()).isEmpty();
    assertThat(admin.status().tables())
        .hasSize(5)
        .allSatisfy(table -> assertThat(table.problem()).contains("front setup"));
    assertThat(read("acl/1")).contains("alice");
    assertThatThrownBy(() -> admin.resume("acl"))
        .hasMessageEndingWith("front setup --role 'owner'");

    relay.close();
    cache.relayTo(this);
    await("rangefence_guard.state() = rangefence_guard.closed()"); // So no writer waits in vain.
    owner.run(REVOKE);
    assertThat(read("acl/1")).contains("none");
  }

  @Test
  void setupKeepsEveryNameAndMakesItsTriggersAgain() throws Exception {
    List<FrontAdmin.Table> before = admin.status().tables();
    Session oldRelay = relay;
    setUp();
    assertThatThrownBy(() -> oldRelay.run("select rangefence_front.turn('{}', '{}', 0, false)"))
        .hasMessageContaining("does not exist");
    assertThat(owner.text("select obj_description('rangefence_front'::regnamespace)"))
        .as("0.4.0 takes no lease without its comment")
        .isEmpty();

    sit(CLUSTER);
    reopen();
    assertThat(admin.status().tables())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("problem")
        .isEqualTo(before);
    assertThat(standing().kept()).containsExactly("acl", "parts", "shares");
    assertThat(standing().problems())
        .containsEntry("paused", "it is paused")
        .containsEntry("gone", "there is no table public.gone");
    assertThat(write(owner, REVOKE + "; delete from shares; delete from parts"))
        .containsExactly("acl/1", "shares/ada", "parts/1");
    assertThat(read("paused/alice")).contains("none");

    before.forEach(table -> admin.remove(table.name()));
    admin.uninstall();
    assertThat(folder.resolve("primary").resolve(dump())).content().doesNotContain("rangefence_");
  }

  @Test
  void setupOutwaitsTheOldLeasesWhileNoneCanBeRenewed() throws Exception {
    superuser.run("begin; " + Schemas.guardFor("owner"));
    assertThat(superuser.text("select rangefence_guard.state() = rangefence_guard.closed()"))
        .contains("t");
    owner.run("set lock_timeout = '10ms'");
    for (String attempt : List.of("select rangefence_front.lease(77)", REVOKE)) {
      assertThatThrownBy(() -> owner.run(attempt), "%s", attempt)
          .hasMessageContaining("canceling statement");
    }
  }

  @Test
  void setupNeedsNoSecondTryBesideARead() throws Exception {
    owner.run("begin; select from rangefence_guard.fronted");
    CompletableFuture<Void> setup =
        begin(login("rangefence"), Schemas.guardFor("owner").replaceAll("'\\d00ms'", "0"));
    await("exists (select from pg_locks where not granted)");
    owner.run("select rangefence_front.lock_tables('{acl/1}'); commit");
    setup.join();
    assertThat(read("acl/1")).contains("alice");
  }

  @Test
  void setupRunsBesideAnAuditThatNamesNoSchema() throws Exception {
    owner.run("create table ddl_log(tag text)");
    superuser.run(
        """
        create function audit() returns event_trigger language plpgsql
          as $$ begin insert into ddl_log values (tg_tag); end $$;
        create event trigger audit on ddl_command_end execute function audit();
        create event trigger drops on sql_drop execute function audit()
        """);
    setUp();
    sit(CLUSTER);
    reopen();
    assertThat(standing().kept()).containsExactly("acl", "parts", "shares");
  }

  @Test
  void setupRunsNoCodeOfADemotedSuperuser() throws Exception {
    superuser.run(
        """
        create role demoted login superuser;
        alter schema rangefence_guard owner to demoted;
        alter function rangefence_guard.after_ddl owner to demoted;
        alter event trigger rangefence_after_ddl owner to demoted;
        alter role demoted nosuperuser
        """);
    Session demoted = login("demoted");
    demoted.run(
        """
        create or replace function rangefence_guard.after_ddl() returns event_trigger
        language plpgsql as $$ begin -- opened_on
          if session_user = 'rangefence' then alter role demoted superuser; end if;
        end $$
        """);
    setUp();
    assertThat(owner.text("select rolsuper from pg_roles where rolname = 'demoted'")).contains("f");
  }

  @Test
  void aRoleThatCouldDumpStillCan() throws Exception {
    superuser.run(
        """
        create role backup login; grant usage on schema %s to backup;
        grant select on all tables in schema %<s to backup;
        grant select on all sequences in schema %<s to backup
        """
            .formatted("public, rangefence_front, rangefence_guard"));
    setUp();
    assertThat(folder.resolve("primary").resolve(dump("-Ubackup"))).content().contains("alice");
  }

  @Test
  void otherDdlMayWaitForASetupThatIsInNoTransaction() throws Exception {
    owner.run("create table earlier()"); // The session then has plans with the old objects.
    superuser.run("select pg_advisory_lock(9)");
    CompletableFuture<Void> setup =
        begin(
            login("rangefence"),
            Schemas.guardFor("owner").replace("pg_sleep(0.05)", "pg_advisory_xact_lock_shared(9)"));
    await("exists (select from pg_locks where not granted and objid = 9)");
    CompletableFuture<Void> ddl = begin(owner, "create table other()");
    CompletableFuture<Void> drop = begin(login("owner"), "drop table earlier");
    await("(select count(*) from pg_locks where not granted) = 3");
    superuser.run("select pg_advisory_unlock(9)");
    CompletableFuture.allOf(setup, ddl, drop).join();
    assertThat(owner.text("select to_regclass('other')")).isPresent();
  }

  @Test
  @ExpectedToFail(
      value = "inside a transaction, setup cannot first change the event trigger of 0.4.0",
      withExceptions = CompletionException.class)
  void otherDdlMayWaitForSetup() throws Exception {
    Session setup = login("rangefence");
    setup.run("begin; " + Schemas.guardFor("owner"));
    CompletableFuture<Void> ddl = begin(owner, "create table other()");
    await("exists (select from pg_locks where not granted)");
    setup.run("commit");
    ddl.join();
    assertThat(owner.text("select to_regclass('other')")).isPresent();
  }

  @Test
  void anOldDumpMayBeRestoredOverTheNewSchemas() throws Exception {
    String file = dump("--clean", "--if-exists");
    superuser.run(Schemas.guardFor("owner"));
    admin.pause("acl");
    server.runClient("psql", "-f", file, databaseName);
    owner.run(REVOKE);
    assertThat(read("acl/1")).contains("none");
    owner.run("create table other(); drop table other");
    assertThat(admin.status().tables())
        .hasSize(5)
        .allSatisfy(table -> assertThat(table.problem()).contains("front setup"));

    setUp();
    sit(CLUSTER);
    admin.resume("acl");
    reopen();
    assertThat(standing().kept()).containsExactly("acl", "parts", "shares");
  }

  @Test
  void aSetupThatIsRefusedLeavesTheOldEventTriggerWorking() throws Exception {
    assertThatThrownBy(() -> superuser.run(Schemas.guardFor("writer")))
        .hasMessageContaining("does not own");
    owner.run(
        """
        do $$ begin
          execute 'drop table ' || (select string_agg(inhrelid::regclass::text, ',') from pg_inherits);
        end $$;
        create table rest partition of parts default
        """);
    assertThat(owner.text("select generation from rangefence_front.lease(77)")).contains("0");
    assertThat(owner.text("select count(*) from pg_trigger where tgrelid = 'rest'::regclass"))
        .contains("2");
  }
}
