package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.link.ClusterId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class WritersTest extends Stage {
  @Test
  void aCommitWaitsForItsDropAndNothingIsKeptMeanwhile() throws Exception {
    long generation = standing().generation();
    assertThat(fill("acl/1").generation()).isEqualTo(generation).isNotZero();
    heldDrops.put("acl/1", new CompletableFuture<>());

    CompletableFuture<Void> commit = begin(login("writer"), REVOKE);
    relayUntilDropOf("acl/1");
    rounds.turn();
    rounds.turn();
    assertThat(commit).as("an open gate is no proof").isNotDone();
    assertThat(read("acl/1")).isEqualTo("[{\"grantee\":\"alice\",\"privilege\":\"read\"}]");
    assertThat(fill("acl/1").generation()).isZero();
    assertThat(fill("acl/2").generation()).isEqualTo(generation);
    assertThat(write(owner, "delete from grants where securable = 2")).containsExactly("acl/2");

    heldDrops.get("acl/1").complete(null);
    relayUntil(commit);
    assertThat(read("acl/1")).contains("none");
    assertThat(read("acl/2")).isEqualTo("[]");
    assertThat(fill("acl/1").generation()).isEqualTo(generation);
  }

  @Test
  void aKeyColumnMayHaveAnyWordOfPlPgSqlAsItsName() throws Exception {
    List<String> words =
        List.of(
            "by", "begin", "execute", "loop", "strict", "declare", "foreach", "if", "while", "new");
    owner.run("create table t(%s int default 1)".formatted(String.join(" int default 1, ", words)));
    addAllColumns("t", "t", words);
    reopen();
    assertThat(write(owner, "insert into t default values"))
        .containsExactly("t" + "/1".repeat(words.size()));
  }

  @Test
  void aKeyThatCannotBeWorkedOutEndsTheGeneration() throws Exception {
    rewrite("changed_acl", "securable", "mistyped");
    write(owner, REVOKE);
    assertThat(standing().generation()).isZero();
  }

  @Test
  void writersWhoShareABoxAreAllAcknowledged() throws Exception {
    long generation = standing().generation();
    List<CompletableFuture<Void>> commits = new ArrayList<>();
    for (int n = 0; n < 70; n++) {
      commits.add(begin(login("writer"), "insert into grants values (%d)".formatted(n)));
    }
    relayUntil(CompletableFuture.allOf(commits.toArray(CompletableFuture[]::new)));
    assertThat(Set.copyOf(dropped)).hasSize(70);
    assertThat(standing().generation()).isEqualTo(generation);
  }

  @Test
  void everyWayOfWritingDropsTheOldKeyAndTheNew() throws Exception {
    assertThat(write(owner, "update grants set securable = -7 where securable = 1"))
        .containsExactly("acl/1", "acl/-7");
    assertThat(write(owner, "insert into grants values (3), (null)")).containsExactly("acl/3");
    assertThat(
            write(
                owner,
                "merge into grants using (select 3 n) s on securable = n when matched then delete"))
        .containsExactly("acl/3");
    assertThat(write(superuser, "copy grants (securable) from program 'echo 4'"))
        .containsExactly("acl/4");
    assertThat(
            write(
                superuser, "set session_replication_role = replica; insert into grants values (5)"))
        .containsExactly("acl/5");
    assertThat(
            write(
                owner, "begin isolation level serializable; insert into grants values (6); commit"))
        .containsExactly("acl/6");
  }

  @Test
  void anUpdateThatChangesNoFrontedColumnWaitsForNoRelay() throws Exception {
    admin.add("notes", "grants", List.of("securable"), List.of("note"));
    reopen();
    assertThat(write(owner, "update grants set note = 'x' where securable = 1"))
        .containsExactly("notes/1");
    assertThat(write(owner, "update grants set privilege = privilege, note = note")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          numeric  | 1.0     | 1.00
          float8   | 0       | -0
          interval | 1 day   | 24 hours
          json     | [1]     | [ 1]
          bpchar   | a       | 'a '
          text     | ''      |
          """)
  void anUpdateToAnEqualValueThatIsSpelledOtherwiseDropsTheKey(String type, String was, String is)
      throws Exception {
    owner.run("create table t as select 1 id, '%s'::%s v".formatted(was, type));
    admin.add("t", "t", List.of("id"), List.of("v"));
    reopen();
    String before = read("t/1");
    assertThat(write(owner, "update t set v = " + (is == null ? "null" : "'" + is + "'")))
        .containsExactly("t/1");
    assertThat(read("t/1")).isNotEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "alter table grants alter privilege type varchar",
        "alter table grants rename privilege to former; alter table grants rename note to"
            + " privilege",
        "alter table grants drop privilege; alter table grants add privilege text"
      })
  void aSessionThatHasComparedAColumnFollowsItsMigration(String ddl) throws Exception {
    write(owner, "update grants set privilege = 'some'");
    owner.run(ddl);
    reopen();
    assertThat(write(owner, REVOKE)).containsExactly("acl/1");
  }

  @Test
  void aWriterThatStallsOnceItHasRungLeavesTheRelaysNextSleepMarked() throws Exception {
    String ring = "done := pg_cancel_backend((round >> 32)::int);";
    rewrite("ring", ring, ring + "perform pg_advisory_xact_lock_shared(9);");
    rewrite("sleep_before", "pg_sleep(0.2)", "pg_sleep(3600)");
    relay.run("set statement_timeout = 0");
    superuser.run("select pg_advisory_lock(9)");
    CompletableFuture<Void> turned =
        begin(relay, "select rangefence_front.turn(77, '{}', '{}', 0)");
    await("coalesce(pg_sequence_last_value('rangefence_front.asleep'), 0) <> 0");
    CompletableFuture<Void> rung =
        begin(
            owner,
            "set search_path = rangefence_front; select ring(pg_sequence_last_value('asleep'))");
    turned.join();
    relay.run("select setval('rangefence_front.asleep', 7)"); // As its next sleep does.
    superuser.run("select pg_advisory_unlock(9)");
    rung.join();
    assertThat(owner.text("select last_value from asleep")).contains("7");
  }

  @Test
  void aRollbackToASavepointLosesNoIntent() throws Exception {
    write(
        owner, "begin; " + REVOKE + "; savepoint s; set constraints all immediate; rollback to s");
    assertThat(fill("acl/1").generation()).isNotZero();
    assertThat(write(owner, "commit")).containsExactly("acl/1");
  }

  @Test
  void aPreparedTransactionKeepsItsIntents() throws Exception {
    assertThat(write(owner, "begin; " + REVOKE + "; prepare transaction 'p'"))
        .containsExactly("acl/1");
    assertThat(fill("acl/1").generation()).isZero();
    owner.run("commit prepared 'p'");
    assertThat(fill("acl/1").generation()).isNotZero();
  }

  @Test
  void aBulkJobDropsEveryKeyWithFewLocks() throws Exception {
    Session writer = login("writer");
    write(writer, "begin; set constraints all immediate");
    List<String> keys =
        new ArrayList<>(
            write(
                writer,
                "insert into grants select generate_series(1, 5000); set constraints all"
                    + " immediate"));
    assertThat(fill("acl/4000").generation()).isZero();
    assertThat(owner.text("select count(*) < 64 from pg_locks where locktype = 'advisory'"))
        .contains("t");
    keys.addAll(write(writer, "commit"));
    assertThat(Set.copyOf(keys))
        .isEqualTo(
            IntStream.rangeClosed(1, 5000).mapToObj(n -> "acl/" + n).collect(Collectors.toSet()));
  }

  @Test
  void aBulkJobWithSlowRoundsClosesOnceAndNothingIsKeptUntilItCommits() throws Exception {
    rewrite("tell", "waited < 5", "waited <= 0");
    owner.run("begin; insert into grants select generate_series(1, 500)");
    assertThat(write(owner, "set constraints all immediate")).hasSizeBetween(1, 40);
    assertThat(standing().generation()).isZero();

    reopen();
    holdClosings();
    owner.run("insert into grants select generate_series(501, 1000)");
    assertThat(standing().generation()).isNotZero();
    assertThat(fill("acl/1000").generation()).isZero();
    owner.run("commit");
    assertThat(write(owner, REVOKE)).containsExactly("acl/1");
  }

  @Test
  void aWriterThatIsNotAnsweredEndsTheGenerationAndCommits() throws Exception {
    rewrite("patience", "01:00:00", "0");
    long generation = standing().generation();
    holdClosings();
    CompletableFuture<Void> commit = begin(login("writer"), "set lock_timeout = 1; " + REVOKE);
    awaitClosing();
    assertThat(standing().generation()).isZero();
    assertThat(read("acl/1")).contains("read");

    releaseClosings();
    commit.join();
    holdClosings();
    owner.run("delete from grants"); // Later writers wait for nothing.
    reopen();
    assertThat(standing().generation()).isNotZero().isNotEqualTo(generation);
  }

  @Test
  void aTransactionThatLosesItsListEndsTheGeneration() throws Exception {
    write(owner, "begin; set constraints all immediate; delete from grants; reset all; commit");
    assertThat(standing().generation()).isZero();
  }

  @Test
  void theApplicationsLastvalIsLeftAlone() throws Exception {
    owner.run("create sequence ids start 900");
    write(owner, "insert into grants values (nextval('ids'))");
    assertThat(owner.text("select lastval()")).contains("900");
  }

  @Test
  void aRelayOfAnEarlierSchemaDoesNothing() throws Exception {
    removeAndUninstall("acl");
    superuser.run(Schemas.guardFor("owner"));
    addAcl();
    assertThatThrownBy(rounds::turn).hasMessageContaining("is not the relay");
    assertThatThrownBy(this::reopen).hasMessageContaining("is not the relay");
  }

  @Test
  void anotherClustersRelayEndsTheGenerationBeforeItAcknowledges() throws Exception {
    ClusterId other = new ClusterId(2, 78);
    assertThat(cache.lease(other).join().problems())
        .containsEntry("acl", "the database serves another cluster");
    assertThat(owner.text("select rangefence_front.sit('other')")).contains("f");

    superuser.run(
        "select pg_terminate_backend(?::int, 60000)",
        relay.text("select pg_backend_pid()").orElseThrow());
    sit(other);
    CompletableFuture<Void> commit = begin(login("writer"), REVOKE);
    relayUntilDropOf("acl/1");
    rounds.turn();
    assertThat(
            owner.text("select max(last_value) from pg_sequences where sequencename ~ 'receipt'"))
        .isEmpty();

    holdClosings();
    CompletableFuture<Void> tended = begin(relay, "select rangefence_front.tend(78, null)");
    awaitClosing();
    assertThat(commit).isNotDone();
    releaseClosings();
    tended.join();
    relayUntil(commit);
    reopen();
    assertThat(standing().generation()).isZero();
    assertThat(cache.lease(other).join().generation()).isNotZero();
  }
}
