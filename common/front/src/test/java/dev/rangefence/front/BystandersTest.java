package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What fronting costs an application that does nothing unusual, and what it tells an operator. */
final class BystandersTest extends Stage {
  @Test
  @ExpectedToFail(
      value = "the relay takes each shared lock with the high byte 0x53 for part of a post",
      withExceptions = AssertionError.class)
  void aWritersOwnAdvisoryLockDoesNotHideItsKeys() throws Exception {
    CompletableFuture<Void> commit =
        begin(owner, "select pg_advisory_xact_lock_shared(x'53400001'::int, 0); " + REVOKE);
    await("exists (select from pg_locks where classid::bigint >> 23 = x'a7'::int)"); // Its ticket.
    rounds.turn();
    rounds.turn();
    superuser.run("select pg_cancel_backend(pid) from pg_locks where classid = x'53400001'::int");
    commit.exceptionally(_ -> null).join();
    assertThat(dropped).contains("acl/1");
  }

  @Test
  @ExpectedToFail(
      value = "it locks the new table, and then waits for the old one",
      withExceptions = AssertionError.class)
  void aChangeOfTableDoesNotHoldTheNewOneWhileItWaitsForAWriterOfBoth() throws Exception {
    owner.run("create table next (like grants)");
    Session writer = login("owner");
    writer.run("begin; lock grants in row exclusive mode"); // As each write first does.
    CompletableFuture<Void> alter =
        begin(owner, "select rangefence_front.alter_name('acl', 'next')");
    await("exists (select from pg_locks where not granted)");
    boolean holdsTheNewOne = isLocked("next");
    writer.run("commit");
    alter.join();
    assertThat(holdsTheNewOne).isFalse();
  }

  private boolean isLocked(String table) throws SQLException {
    return superuser
        .text(
            "select 1 from pg_locks where relation = ?::text::regclass and granted"
                + " and mode = 'AccessExclusiveLock'",
            table)
        .isPresent();
  }

  @Test
  @ExpectedToFail(
      value = "the session's old plan of the comparison fails, which counts as a change",
      withExceptions = AssertionError.class)
  void anOpenSessionStillSkipsOtherColumnsAfterAChangeOfType() throws Exception {
    String touch = "update grants set note = 'seen' where securable = 1";
    owner.run(touch);
    superuser.run("alter table grants alter privilege type varchar(20)");
    reopen();
    assertThat(write(owner, touch)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "it replaces the triggers first, and then waits for the leases to run out",
      withExceptions = AssertionError.class)
  void setupDoesNotHoldTheTablesWhileItWaits() throws Exception {
    Session second = login("rangefence");
    second.run("begin");
    second.run(Schemas.guardFor("owner"));
    boolean waitedUnderTheLock =
        second
                .text("select 1 where current_setting('rangefence_front.outwaited', true) <> ''")
                .isPresent()
            && isLocked("grants");
    second.run("commit");
    assertThat(waitedUnderTheLock).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "the versions that a lease compares include every label of the database",
      withExceptions = AssertionError.class)
  void aLeaseReadsNoLabelOfAnotherEnum() throws Exception {
    owner.run("create type unrelated as enum ('a', 'b', 'c')");
    owner.run("begin; select rangefence_front.lease(?)", CLUSTER.random());
    assertThat(
            owner.text(
                "select seq_tup_read + idx_tup_fetch from pg_stat_xact_sys_tables"
                    + " where relname = 'pg_enum'"))
        .contains("0");
  }

  @Test
  @ExpectedToFail(
      value = "it asks only the database, whose generation stays open until a writer closes it",
      withExceptions = AssertionError.class)
  void statusDoesNotSayMemoryWhileNoCacheServerRuns() throws Exception {
    relay.close();
    await("not exists (select from pg_locks where classid = 1380339201)");
    assertThat(admin.status().tables().getFirst().problem()).isNotNull();
  }
}
