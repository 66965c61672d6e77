package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.net.internal.SystemClock;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.store.FrontedStore.Filled;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A lease outlives its database by up to 2 s, so nothing may be kept that a successor lacks. */
final class LostCommitsTest extends Stage {
  private boolean isReplicated(String key) {
    Filled filled = fill(key);
    return filled.replicated() >= filled.written();
  }

  @Test
  void aValueWaitsForAStandbyThatStreams() throws Exception {
    server.backUpTo(folder.resolve("standby"), true);
    try (LocalPostgres _ = start("standby", 1, server.asPrimary())) {
      awaitStandbyAt(0);
      String sender = superuser.text("select pid from pg_stat_replication").orElseThrow();
      long written;
      signal("-STOP", sender);
      try {
        write(owner, "update grants set privilege = 'admin'");
        assertThat(isReplicated("acl/1")).isFalse();
        written = fill("acl/1").written();
      } finally {
        signal("-CONT", sender);
      }
      awaitStandbyAt(written);
      assertThat(fill("acl/1").replicated()).isGreaterThanOrEqualTo(written);

      superuser.run("revoke usage on schema rangefence_guard from public");
      assertThat(standing().problems().get("acl")).contains("the standbys cannot be seen");
      assertThat(read("acl/1")).contains("admin");

      superuser.run(
          """
          drop event trigger rangefence_before_ddl, rangefence_after_ddl;
          drop schema rangefence_guard cascade; create schema rangefence_guard authorization writer;
          grant usage on schema rangefence_guard to public;
          create function rangefence_guard.standbys_position() returns bigint return 666
          """);
      assertThat(fill("acl/1").replicated()).as("another role's code is not run").isZero();
    }
  }

  @Test
  void aFirstFillWaitsForAStandbyButNotAgainForOneThatStalls() throws Exception {
    owner.run("create unlogged sequence probes");
    rewrite("probe", "keepable := array", "perform nextval('public.probes'); keepable := array");
    server.backUpTo(folder.resolve("near"), true);
    try (LocalPostgres _ = start("near", 1, server.asPrimary())) {
      awaitStandbyAt(0);
      String sender = superuser.text("select pid from pg_stat_replication").orElseThrow();
      CompletableFuture<Filled> first;
      signal("-STOP", sender);
      try {
        owner.run("begin; create table other()");
        assertThat(isReplicated("acl/1")).isFalse();
        long before = probes();
        assertThat(isReplicated("acl/2")).isFalse();
        assertThat(probes()).isEqualTo(before + 1);

        first =
            keep(ofANewCluster(
                    new FrontedDatabase(
                        url("owner"),
                        false,
                        new StandbyWait(Duration.ofHours(1)),
                        SystemClock.INSTANCE)))
                .fill(Key.of("sql/acl/1"));
        while (!first.isDone() && probes() < before + 4) {
          superuser.run("select pg_sleep(0.005)");
        }
        assertThat(first).isNotDone();
      } finally {
        signal("-CONT", sender);
      }
      Filled filled = first.join();
      assertThat(filled.generation()).isNotZero();
      assertThat(filled.replicated()).isGreaterThanOrEqualTo(filled.written());
    }
  }

  private long probes() throws SQLException {
    return Long.parseLong(superuser.text("select last_value from probes").orElseThrow());
  }

  @Test
  void aValueWaitsForNoArchiver() throws Exception {
    superuser.run("select pg_create_physical_replication_slot('archive', true)");
    CompletableFuture<Void> archiver =
        CompletableFuture.runAsync(
            () -> server.runClient("pg_receivewal", "-D.", "-Sarchive", "-s1", "--no-loop"));
    try {
      await("exists (select from pg_stat_get_wal_senders() where state = 'streaming')");
      superuser.run("select pg_switch_wal()");
      awaitStandbyAt(0);
      write(owner, REVOKE);
      assertThat(isReplicated("acl/1")).isTrue();
    } finally {
      superuser.run("select pg_terminate_backend(pid, 60000) from pg_stat_replication");
      archiver.exceptionally(_ -> null).join();
    }
  }

  private void awaitStandbyAt(long position) throws Exception {
    await(
        "exists (select from pg_stat_get_wal_senders() where state = 'streaming' and flush_lsn - '0/0' >= %d)"
            .formatted(position));
  }

  private static void signal(String signal, String pid) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("sh", "-c", "kill " + signal + " " + pid).start().waitFor())
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"update grants set privilege = 'admin'", "truncate grants"})
  void anAsynchronousCommitIsOnDiskBeforeItsValueMayBeKept(String change) throws Exception {
    server.sql("alter system set wal_writer_delay = '10s'");
    server.sql("select pg_reload_conf()");
    owner.run("set synchronous_commit = off");
    relay.run("set synchronous_commit = off");
    owner.run("begin; " + change);
    String changed = owner.text("select pg_current_wal_insert_lsn() - '0/0'").orElseThrow();
    write(owner, "commit");
    assertThat(owner.text("select pg_current_wal_flush_lsn() - '0/0' > ?::bigint", changed))
        .contains("t");
    reopen();
    assertThat(fill("acl/1").written()).isGreaterThan(Long.parseLong(changed));
    assertThat(owner.text("show synchronous_commit")).contains("off");
  }

  @Test
  void anUnloggedTableIsReadFromTheDatabase() throws Exception {
    owner.run("alter table grants set unlogged");
    reopen();
    assertThat(standing().problems().get("acl")).contains("unlogged");
  }

  @Test
  @ExpectedToFail(
      value = "the primary knows nothing of a copy that is not connected to it",
      withExceptions = AssertionError.class)
  void aValueWaitsForAStandbyThatIsAway() throws Exception {
    server.backUpTo(folder.resolve("away"), true);
    await("not exists (select from pg_stat_get_wal_senders())");
    write(owner, "update grants set privilege = 'admin'");
    assertThat(isReplicated("acl/1")).isFalse();
  }
}
