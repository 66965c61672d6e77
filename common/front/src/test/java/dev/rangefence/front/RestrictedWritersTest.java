package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.store.FrontedStore.Filled;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A security-restricted operation may defer no trigger, and its settings are taken back. */
final class RestrictedWritersTest extends Stage {
  private static final String REFRESH = "; refresh materialized view summary;";

  /** It deletes no file, for which PostgreSQL would flush the commit by itself. */
  private static final String CONCURRENTLY = "; refresh materialized view concurrently summary;";

  private static final String INSERT = "insert into grants values (3)";
  private static final String DELETE = "delete from grants where securable = 2";

  private void sweepBy(String statements) throws SQLException {
    owner.run(
        """
        create function sweep() returns int language plpgsql set search_path = public
          as $$ begin %s; return 1; end $$;
        create materialized view summary as select sweep() with no data
        """
            .formatted(statements));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        REVOKE + REFRESH + INSERT,
        REFRESH + REVOKE + ";" + INSERT,
        "set constraints all immediate;" + REVOKE + REFRESH + INSERT,
        REVOKE + "; create materialized view other as select sweep();" + INSERT,
        REVOKE + "; select sweep();" + INSERT
      })
  void everyKeyIsDropped(String statements) throws Exception {
    sweepBy(DELETE);
    long generation = standing().generation();
    assertThat(write(owner, "begin;" + statements + "; commit"))
        .containsExactlyInAnyOrder("acl/1", "acl/2", "acl/3");
    assertThat(standing().generation()).isEqualTo(generation);
  }

  @Test
  void aWriterThatFiresTheDeferredTriggersLosesNoLaterKey() throws Exception {
    sweepBy("set constraints all immediate");
    long generation = standing().generation();
    write(owner, "begin;" + REVOKE + REFRESH + INSERT);
    reopen();
    assertThat(standing().generation()).isNotEqualTo(generation);
    assertThat(fill("acl/3").generation()).isZero();
  }

  @Test
  void manyOfThemTakeFewLocks() throws Exception {
    owner.run("create sequence ids");
    sweepBy("insert into grants values (nextval('ids'))");
    assertThat(write(owner, "begin" + REFRESH.repeat(80))).hasSize(80);
    assertThat(fill("acl/80").generation()).isZero();
    assertThat(owner.text("select count(*) < 64 from pg_locks where locktype = 'advisory'"))
        .contains("t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "set synchronous_commit = off; begin" + CONCURRENTLY + "set constraints all immediate",
        "begin" + CONCURRENTLY + "set local synchronous_commit = off",
        "begin; select sweep(); set constraints all immediate; set synchronous_commit = off",
        "begin; select sweep(); insert into hurry default values"
      })
  void aCrashLosesNoCommitWhoseValueMayBeKept(String statements) throws Exception {
    sweepBy(DELETE);
    write(owner, "begin" + REFRESH + "insert into grants values (2); commit");
    owner.run(
        """
        create unique index on summary(sweep);
        create table hurry();
        create function hurry() returns trigger language plpgsql
          as $$ begin set local synchronous_commit = off; return null; end $$;
        create constraint trigger hurry after insert on hurry initially deferred
          for each row execute function hurry()
        """);
    slowDownTheLog();
    write(owner, statements + "; commit");
    Filled filled = fill("acl/2");
    assertThat(filled.value().toUtf8()).isEqualTo("[]");

    server.close();
    server = start("primary", 0);
    boolean lost = login("owner").text("select 1 from grants where securable = 2").isPresent();
    assertThat(lost && filled.replicated() >= filled.written()).as("lost and kept").isFalse();
  }

  @Test
  void aFirstFillMayBeKeptBesideOtherWrites() throws Exception {
    slowDownTheLog();
    owner.run("begin; create table other()");
    Filled first = fill("acl/1");
    assertThat(first.generation()).isNotZero();
    assertThat(first.replicated()).isBetween(first.written(), position("flush"));
  }

  @Test
  void aFillThatCannotFlushTheLogStillReads() throws Exception {
    slowDownTheLog();
    superuser.run("alter database " + databaseName + " set default_transaction_read_only = on");
    owner.run("begin; create table other()");
    Filled filled = keep(serverOf(url("owner"))).fill(Key.of("sql/acl/1")).join();
    assertThat(filled.value().toUtf8()).contains("alice");
    assertThat(filled.replicated()).isLessThanOrEqualTo(position("flush"));
  }

  private static void slowDownTheLog() {
    server.sql("alter system set wal_writer_delay = '10s'");
    server.sql("select pg_reload_conf()");
  }

  @Test
  void aWritersValueWaitsForTheDiskIfItsCommitDoesNot() throws Exception {
    sweepBy(DELETE);
    write(owner, "set synchronous_commit = off; begin" + REFRESH);
    long beforeTheCommit = position("insert");
    owner.run("commit");
    Filled first = fill("acl/2");
    assertThat(first.written()).isGreaterThan(beforeTheCommit);
    assertThat(first.replicated()).isLessThanOrEqualTo(position("flush"));

    superuser.run("select pg_switch_wal()");
    assertThat(fill("acl/2").replicated()).isGreaterThanOrEqualTo(first.written());
  }

  @Test
  void theValueOfAWriterThatTurnsAsynchronousAfterItsDropWaitsForTheDisk() throws Exception {
    write(owner, "begin;" + DELETE + "; set constraints all immediate");
    owner.run("set local synchronous_commit = off; commit");
    assertThat(fill("acl/2").replicated()).isLessThanOrEqualTo(position("flush"));
  }

  private long position(String kind) throws SQLException {
    return Long.parseLong(
        owner.text("select pg_current_wal_%s_lsn() - '0/0'".formatted(kind)).orElseThrow());
  }

  /** From PostgreSQL 16 on, only the rows of the lesser owner's table are applied in that way. */
  @Test
  void aSubscriptionMayWriteTheTablesOfTwoOwners() throws Exception {
    try (LocalPostgres source = start("source", 1, "wal_level=logical")) {
      source.sql(
          """
          create table grants(securable int); create table part(id int);
          create publication p for table grants, part
          """);
      owner.run("create table parts(id int) partition by list (id)");
      addAllColumns("parts", "parts", List.of("id"));
      superuser.run("create table part partition of parts default");
      reopen();
      superuser.run(
          """
          create subscription s connection 'host=127.0.0.1 port=%d dbname=postgres user=rangefence'
          publication p with (copy_data = false)
          """
              .formatted(source.port()));

      source.sql("insert into part values (1);" + INSERT + "; insert into part values (2)");
      assertThat(
              write(
                  superuser,
                  "do $$ begin while not exists (table part) loop perform pg_sleep(0.01); end loop;"
                      + " end $$"))
          .containsExactlyInAnyOrder("parts/1", "acl/3", "parts/2");
      superuser.run("drop subscription s");
    }
  }
}
