package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A writer with no receipt commits only once no lease runs, and its generation never returns. */
final class UnansweredWritersTest extends Stage {
  private static final String READ_ONLY =
      "begin; " + REVOKE + "; set transaction read only; commit";
  private static final String KEYS_LOST =
      "begin; " + REVOKE + "; reset all; set transaction read only; commit";
  private static final String AS_A_DUMP =
      "begin; lock rangefence_front.no_rows in access share mode";

  private long generation;

  @BeforeEach
  void leaseAndFallSilent() throws SQLException {
    rewrite("patience", "01:00:00", "0");
    setUptime(10_000);
    generation = standing().generation();
    assertThat(generation).isNotZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {REVOKE, READ_ONLY, KEYS_LOST})
  void aWriterWaitsWhileTheLastLeaseMayRun(String sql) throws Exception {
    setUptime(20_000);
    assertThat(standing().generation()).isEqualTo(generation);
    setUptime(20_229);
    assertThatItWaits(sql);
  }

  @ParameterizedTest
  @ValueSource(strings = {REVOKE, READ_ONLY, KEYS_LOST})
  void aWriterDoesNotWaitOnceTheLastLeaseHasRunOut(String sql) throws Exception {
    setUptime(10_230);
    admin.status(); // It takes no lease.
    holdClosings();
    CompletableFuture<Void> commit = commitOrWait(sql);
    assertThat(read("acl/1")).contains("none");
    releaseClosings();
    commit.join();
    assertThatTheGenerationHasEnded();
  }

  @Test
  void aRestoredTimeOfTheLastLeaseProvesNothing() throws Exception {
    String dumped = owner.text("select last_value from rangefence_front.last_lease").orElseThrow();
    setUptime(20_000);
    assertThat(standing().generation()).isEqualTo(generation);
    owner.run("select setval('rangefence_front.last_lease', ?::bigint)", dumped);
    assertThatItWaits(REVOKE);
  }

  @Test
  void aLeaseWithNoTimeIsOutwaited() throws Exception {
    setUptime(0);
    assertThat(standing().generation()).isEqualTo(generation);
    setUptime(20_000);
    assertThatItWaits(REVOKE);
  }

  @Test
  void withoutTheRightToReadTheUptimeLeasesAreGivenAndOutwaited() throws Exception {
    superuser.run("revoke execute on function rangefence_guard.uptime from public");
    assertThat(standing().generation()).isEqualTo(generation);
    setUptime(20_000);
    assertThatItWaits(REVOKE);
  }

  @Test
  void aReadOnlyCommitOutlivesAnEventTriggerThatWrites() throws Exception {
    logAllDdl();
    owner.run(READ_ONLY);
    assertThat(read("acl/1")).contains("none");
    assertThatTheGenerationHasEnded();
  }

  @Test
  void aReadOnlyCommitWaitsForNoDump() throws Exception {
    logAllDdl();
    superuser.run(AS_A_DUMP);
    assertThat(commitOrWait(READ_ONLY)).isCompleted();
    assertThatTheGenerationHasEnded();
  }

  @Test
  void aReadOnlyWriterCommitsIfTheGuardIsNoRealSuperuser() throws Exception {
    logAllDdl();
    superuser.run("alter function rangefence_guard.trip_unseen security invoker");
    owner.run(READ_ONLY);
    assertThatTheGenerationHasEnded();
  }

  @Test
  @ExpectedToFail(
      value = "it then needs CLUSTER, which waits for the dump's lock",
      withExceptions = AssertionError.class)
  void aReadOnlyCommitWaitsForNoDumpIfTheGuardIsNoRealSuperuser() throws Exception {
    logAllDdl();
    superuser.run("alter function rangefence_guard.trip_unseen security invoker");
    superuser.run(AS_A_DUMP);
    assertThat(commitOrWait(READ_ONLY)).isCompleted();
  }

  @Test
  void aReadOnlyCommitLeavesTheEventTriggersOn() throws Exception {
    logAllDdl();
    owner.run("begin;" + REVOKE + "; set transaction read only; set constraints all immediate");
    assertThat(owner.text("show event_triggers")).contains("on");
  }

  @Test
  void ourOwnEventTriggerLetsAReadOnlyCommitPassUnderAnySnapshot() throws Exception {
    owner.run("begin; grant select on grants to public; rollback");
    superuser.run(AS_A_DUMP);
    assertThat(commitOrWait(READ_ONLY.replace("begin", "begin isolation level repeatable read")))
        .isCompleted();
    assertThatTheGenerationHasEnded();
  }

  private void logAllDdl() throws SQLException {
    assumeThat(owner.text("select current_setting('event_triggers', true)")).isPresent();
    owner.run("create table ddl_log(tag text)");
    superuser.run(
        """
        create function audit() returns event_trigger language plpgsql
          as $$ begin insert into public.ddl_log values (tg_tag); end $$;
        create event trigger audit on ddl_command_end execute function audit()
        """);
  }

  @Test
  void aReadOnlyCommitThatIsAnsweredEndsNoGeneration() throws Exception {
    rewrite("patience", "00:00:00", "01:00:00");
    assertThat(write(owner, READ_ONLY)).containsExactly("acl/1");
    assertThat(standing().generation()).isEqualTo(generation);
  }

  private CompletableFuture<Void> commitOrWait(String sql) throws SQLException {
    CompletableFuture<Void> commit = begin(login("writer"), sql);
    while (!commit.isDone() && owner.text("select 1 from pg_locks where not granted").isEmpty()) {
      owner.run("select pg_sleep(0.005)");
    }
    return commit;
  }

  private void assertThatItWaits(String sql) throws SQLException {
    holdClosings();
    CompletableFuture<Void> commit = commitOrWait(sql);
    assertThat(commit).isNotDone();
    assertThat(standing().generation()).isZero();
    releaseClosings();
    commit.join();
    assertThatTheGenerationHasEnded();
  }

  private void assertThatTheGenerationHasEnded() throws SQLException {
    assertThat(standing().generation()).isZero();
    reopen();
    assertThat(standing().generation()).isNotIn(0L, generation);
  }
}
