package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that a dump restores makes an old entry a hit, or lets a commit pass unseen (F12). */
final class RestoresTest extends Stage {
  /** The first step towards running code in the session of each superuser who runs DDL. */
  private static final String TAKE_OVER =
      "alter function rangefence_guard.after_ddl security invoker";

  /** What a dump of the data would do to the sequences of this name, and to nothing else. */
  private String dumpOf(String sequences) throws Exception {
    return Files.readAllLines(folder.resolve("primary").resolve(dump("--data-only"))).stream()
        .filter(line -> line.matches(".*setval\\('\\w+\\.(" + sequences + ")'.*"))
        .collect(Collectors.joining());
  }

  @Test
  void aGenerationThatHasEndedDoesNotComeBack() throws Exception {
    long ended = standing().generation();
    String restore = dumpOf(".*");
    owner.run("truncate grants;" + restore);
    assertThat(standing().generation()).isZero();
    reopen();
    assertThat(standing().generation()).isNotIn(0L, ended);

    owner.run(restore);
    assertThat(standing().generation()).isZero();
  }

  @Test
  void aClosedStateFromBeforeTheLastOpeningLetsNoCommitPass() throws Exception {
    owner.run("truncate grants");
    String restore = dumpOf("state");
    reopen();
    owner.run(restore);
    assertThatItWaitsForAClosing("insert into grants values (3)");
  }

  private void assertThatItWaitsForAClosing(String insert) throws Exception {
    holdClosings();
    CompletableFuture<Void> commit = begin(login("writer"), insert);
    await("exists (select from pg_locks where not granted) or exists (select from grants)");
    assertThat(owner.text("select 1 from grants")).isEmpty();
    releaseClosings();
    commit.join();
  }

  @Test
  void anOldSecretAcknowledgesNoWrongKeys() throws Exception {
    long generation = standing().generation();
    owner.run("select setval('rangefence_front.secret', 12345)");
    if (!write(owner, REVOKE).contains("acl/1")) {
      assertThat(standing().generation()).isNotEqualTo(generation);
    }
    reopen();
    assertThat(write(owner, REVOKE)).containsExactly("acl/1");
    assertThat(fill("acl/1").generation()).isNotZero();
  }

  @Test
  void anIntentOutlivesARestoreOfTheSecret() throws Exception {
    write(owner, "begin; " + REVOKE + "; prepare transaction 'restored'");
    owner.run(dumpOf("secret"));
    reopen();
    assertThat(fill("acl/1").generation()).isZero();
    owner.run("commit prepared 'restored'");
    reopen();
    assertThat(fill("acl/1").generation()).isNotZero();
  }

  @Test
  void ourOwnTriggerIsCheckedAndMendedAfterARestoreHasDisabledIt() throws Exception {
    superuser.run("alter table rangefence_front.last_word enable trigger all");
    assertThat(standing().generation()).isZero();
    reopen();
    assertThat(standing().problems().get("acl")).contains("last_word");

    admin.resume("acl");
    reopen();
    assertThat(standing().kept()).containsExactly("acl");
    assertThat(write(superuser, "set session_replication_role = replica;" + REVOKE))
        .containsExactly("acl/1");
  }

  @Test
  void aDumpOfTheDataLoadsWithoutAnError() throws Exception {
    String file = dump("--data-only");
    owner.run("truncate grants");
    load(file);
    assertThat(read("acl/1")).contains("alice");
    assertThat(admin.status().tables()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--no-acl", "--no-comments", "--schema-only"})
  void aCopyWorksAsItIs(String option) throws Exception {
    String file = dump(option);
    startAfresh();
    load(file);
    assertThatItServes();
    removeAndUninstall("acl");
    assertThat(owner.text("select 1 from pg_namespace where nspname ~ 'rangefence'")).isEmpty();
  }

  @Test
  void setupHandsACopyWithoutOwnersToTheRole() throws Exception {
    String file = dump("--no-owner", "--no-acl");
    startAfresh();
    load(file);
    superuser.run("alter table grants owner to owner");
    owner.run(REVOKE);
    setUp();
    assertThatItServes();
  }

  @Test
  void aSuperuserWhoRestoredWithoutOwnersKeepsNoPowerOnceDemoted() throws Exception {
    Session demoted = restoreAndDemote("--no-owner");
    assertThatThrownBy(() -> demoted.run(TAKE_OVER)).hasMessageContaining("must be owner");
  }

  @Test
  void aSuperuserWhoRestoredOnlyTheSchemaKeepsNoPowerOnceDemoted() throws Exception {
    Session demoted = restoreAndDemote("--no-owner", "--schema-only");
    assertThatThrownBy(() -> demoted.run(TAKE_OVER)).hasMessageContaining("must be owner");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--no-acl", "--schema-only"})
  void setupTakesOverWhatADemotedSuperuserHasRestored(String option) throws Exception {
    restoreAndDemote("--no-owner", option);
    superuser.run("alter table grants owner to owner");
    setUp();
    assertThatItServes();
  }

  private Session restoreAndDemote(String... options) throws SQLException {
    String role = "dba_" + databaseName;
    String file = dump(options);
    startAfresh();
    superuser.run("create role " + role + " login superuser");
    server.runClient("psql", "-U", role, "-v", "ON_ERROR_STOP=1", "-f", file, databaseName);
    release(url("rangefence"));
    superuser.run("alter role " + role + " nosuperuser");
    return login(role);
  }

  private void frontPartitions() throws SQLException {
    owner.run(
        """
        create table parts(id int) partition by list (id);
        create table part_1 partition of parts for values in (1)
        """);
    addAllColumns("parts", "parts", List.of("id"));
    owner.run("create table part_2 partition of parts default; insert into parts values (1)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"grants", "part*", "part_1", "part_2"})
  void aDumpOfSomeTablesLoadsWithoutAnError(String tables) throws Exception {
    frontPartitions();
    String file = dump("--clean", "-t", tables);
    load(file);
    load(file);
    reopen();
    assertThat(standing().kept()).containsExactly("acl", "parts");
    assertThat(write(owner, REVOKE + "; delete from parts")).containsExactly("acl/1", "parts/1");
    owner.run("truncate part_1");
    assertThat(standing().generation()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "create table part_2 partition of parts default",
        "create table part_2(id int); alter table parts attach partition part_2 default"
      })
  void aCleanRestoreFindsTheTriggerOfAPartitionThatWasMadeAnew(String make) throws Exception {
    frontPartitions();
    assertThatACleanRestoreUndoes("drop table part_2; set role owner; " + make + "; reset role");
  }

  @Test
  void aCleanRestoreFindsTheTriggersThatSetupHasMadeAnew() throws Exception {
    frontPartitions();
    assertThatACleanRestoreUndoes(Schemas.guardFor("owner"));
  }

  @Test
  void aCleanRestoreFindsTheTriggersOfAPartitionThatWasOnceRestoredAlone() throws Exception {
    frontPartitions();
    load(dump("--clean", "-t", "part_2"));
    assertThatACleanRestoreUndoes(Schemas.guardFor("owner"));
  }

  private void assertThatACleanRestoreUndoes(String change) throws SQLException {
    String file = dump("--clean");
    superuser.run(change);
    admin.pause("acl");
    admin.pause("parts");
    owner.run("delete from parts");
    load(file);
    assertThat(owner.text("select id from parts")).contains("1");
  }

  @Test
  void resumeReplacesTheDeferredTriggerInAnOldDumpOfTheTable() throws Exception {
    owner.run(
        """
        drop trigger rangefence_row_acl on grants;
        create constraint trigger rangefence_row_acl after insert or delete or update on grants
          deferrable initially deferred for each row execute function rangefence_front.changed_acl();
        alter table grants enable always trigger rangefence_row_acl
        """);
    reopen();
    assertThat(standing().kept()).isEmpty();
    admin.resume("acl");
    reopen();
    assertThat(standing().kept()).containsExactly("acl");
    assertThat(write(owner, "begin; " + REVOKE + "; set transaction read only; commit"))
        .containsExactly("acl/1");
  }

  @Test
  void aDumpThatSetsTheSessionAuthorizationLoads() throws Exception {
    String file = dump("--use-set-session-authorization");
    startAfresh();
    load(file);
    assertThatItServes();
  }

  private void assertThatItServes() throws Exception {
    owner.run("insert into grants values (3)");
    sit(CLUSTER);
    reopen();
    assertThat(standing().kept()).containsExactly("acl");
    assertThat(write(owner, "insert into grants values (4)")).containsExactly("acl/4");
  }
}
