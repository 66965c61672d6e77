package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Key;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.postgres.Primary;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Leases from a former database may still run, so no commit on its successor may pass unseen. */
final class CrashesTest extends Stage {
  @Test
  void aCrashStartsAClosing() throws Exception {
    owner.run("truncate grants"); // Closed, which must not survive either.
    server.sql("checkpoint");
    server.close();
    server = start("primary", 0);
    assertThatACommitWaitsForAClosing(url("owner"), url("rangefence"));
  }

  @Test
  void aCopyOfAClosedDatabaseStartsAClosing() throws Exception {
    owner.run("truncate grants");
    String copy = restoreCopy();
    assertThatACommitWaitsForAClosing(copy + "owner", copy + "rangefence");
  }

  @Test
  void aClosedCopyThatIsRenamedIntoPlaceStartsAClosing() throws Exception {
    restoreCopyAndClose();
    swapWithTheCopy();
    assertThatACommitWaitsForAClosing(url("owner"), url("rangefence"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"truncate grants", "select rangefence_front.lease(77)"})
  void theOriginalStartsAClosingOnceItIsRenamedBack(String lastUse) throws Exception {
    restoreCopy();
    setUptime(1000);
    owner.run(lastUse);
    setUptime(2000);
    owner.run("select setval('rangefence_front.heartbeat', 1)");
    swapWithTheCopy();
    swapWithTheCopy();
    assertThatACommitWaitsForAClosing(url("owner"), url("rangefence"));
  }

  @Test
  void aCopyTakesNoCommitWhileItsOriginalGivesLeases() throws Exception {
    rewrite("await_release", "since + 15", "since + 0");
    Session copy = keep(new Session(Primary.at(restoreCopy() + "owner", false), false));
    assertThat(standing().generation()).isNotZero();
    assertThatThrownBy(() -> copy.run("insert into grants values (9)"))
        .hasMessageContaining("rangefence front release");
    assertThat(standing().generation()).isNotZero();
  }

  private String restoreCopyAndClose() throws SQLException {
    String copy = restoreCopy();
    release(copy + "rangefence");
    try (Session session = new Session(Primary.at(copy + "owner", false), false)) {
      session.run("insert into grants values (9)");
    }
    return copy;
  }

  private void swapWithTheCopy() {
    server.sql(
        """
        select pg_terminate_backend(pid, 60000) from pg_stat_activity where datname in ('%1$s', '%1$scopy');
        alter database %1$s rename to aside;
        alter database %1$scopy rename to %1$s;
        alter database aside rename to %1$scopy
        """
            .formatted(databaseName));
  }

  @Test
  void aCopyOfAnOpenDatabaseHasAnotherGeneration() throws Exception {
    FrontedDatabase copy = keep(serverOf(restoreCopy() + "owner"));
    assertThat(copy.fill(Key.of("sql/acl/1")).join().generation())
        .isNotEqualTo(standing().generation());
    assertThat(copy.lease(CLUSTER).join().generation()).isNotEqualTo(standing().generation());
  }

  @Test
  void aStandbyAnswersNothingAndStartsAClosingOncePromoted() throws Exception {
    server.backUpTo(folder.resolve("standby"), true);
    try (LocalPostgres standby = start("standby", 1, server.asPrimary())) {
      String there = url("").replace(":" + server.port(), ":" + standby.port());
      FrontedDatabase early = keep(serverOf(there + "owner"));
      assertThatThrownBy(() -> early.fill(Key.of("sql/acl/1")).join())
          .hasMessageContaining("standby");
      standby.promote();
      assertThatACommitWaitsForAClosing(there + "owner", there + "rangefence");
    }
  }

  @Test
  void noGenerationOutlivesACrash() throws Exception {
    server.sql("checkpoint");
    server.close();
    server = start("primary", 0);
    assertThat(standing().generation()).isZero();
  }

  @Test
  void aStandbyMayBePromotedJustAfterSetup() throws Exception {
    server.backUpTo(folder.resolve("young"), true);
    LocalPostgres primary = server;
    try (LocalPostgres standby = start("young", 1, server.asPrimary())) {
      setUp();
      sit(CLUSTER);
      reopen();
      standby.sql(
          "do $$ begin while pg_last_wal_replay_lsn() < '%s' loop perform pg_sleep(0.01); end loop; end $$"
              .formatted(primary.sql("select pg_current_wal_flush_lsn()")));
      standby.promote();
      server = standby;
      release(url("rangefence"));

      login("writer").run(REVOKE);
      assertThat(keep(new FrontAdmin(url("owner"))).status().relay()).isNull();
      sit(CLUSTER);
      reopen();
      assertThat(write(login("writer"), REVOKE)).containsExactly("acl/1");
    } finally {
      server = primary;
    }
  }

  /**
   * It plants the zeroes that an early promotion leaves, since not every PostgreSQL has that bug.
   */
  @Test
  @ExpectedToFail(
      value = "only the relay and 'front resume' mend the signals",
      withExceptions = UncheckedIOException.class)
  void aDumpNeedsNoClusterAfterAnEarlyPromotion() throws Exception {
    String signal =
        owner.text("select pg_relation_filepath('rangefence_front.called')").orElseThrow();
    server.sql("checkpoint");
    server.close();
    Files.write(folder.resolve("primary/data/" + signal + "_init"), new byte[8192]);
    server = start("primary", 0);
    assertThat(folder.resolve("primary").resolve(dump())).content().contains("alice");
  }

  private String restoreCopy() {
    String copy = databaseName + "copy";
    server.sql("create database " + copy + " owner owner encoding UTF8 template template0");
    server.runClient("psql", "-v", "ON_ERROR_STOP=1", "-f", dump(), copy);
    return url("").replace(databaseName + "?", copy + "?");
  }

  private void assertThatACommitWaitsForAClosing(String ownerUrl, String superuserUrl)
      throws SQLException {
    release(superuserUrl);
    superuser = keep(new Session(Primary.at(superuserUrl, false), false));
    holdClosings();
    CompletableFuture<Void> commit =
        begin(
            keep(new Session(Primary.at(ownerUrl, false), false)),
            "reset all; insert into grants values (3)");
    await("exists (select from pg_locks where not granted) or 3 in (select securable from grants)");
    assertThat(superuser.text("select 1 from grants where securable = 3")).isEmpty();
    releaseClosings();
    commit.join();
  }
}
