package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One reader's session, which has a plan for {@code live.t} before the table changes. */
final class ShortcutsTest extends Stage {
  private static final String OLD = "[{\"count\":0}]";
  private static final String NEW = "[{\"count\":1}]";

  private Session reader;
  private Queries queries;

  @BeforeEach
  void readOnce() throws SQLException {
    owner.run(
        """
        create schema live; create table live.t as select 1 id, 0 as count;
        create schema next; create table next.t as select 1 id, 1 as count;
        create unlogged sequence routine; create unlogged sequence proofs
        """);
    admin.add("t", "live.t", List.of("id"), List.of("count"));
    rewrite("hold_tables", "begin", "begin perform nextval('public.routine');");
    rewrite("has_stamp", "begin", "begin perform nextval('public.proofs');");
    reader = login("owner");
    queries = new Queries(reader);
    assertThat(values("t/1")).containsExactly(OLD);
  }

  private List<String> values(String... keys) throws SQLException {
    return queries.read(List.of(keys), false).stream()
        .map(row -> row.filled().value().toUtf8())
        .toList();
  }

  private int callsOf(String counter) throws SQLException {
    return Integer.parseInt(
        superuser.text("select pg_sequence_last_value(?::text::regclass)", counter).orElse("0"));
  }

  @Test
  void theLayoutIsProvenOnceForAPlanAlsoWhileTheTableIsPaused() throws Exception {
    admin.pause("t");
    values("t/1");
    values("t/1");
    int proofs = callsOf("proofs");
    int slowReads = callsOf("routine");
    for (int n = 0; n < 20; n++) {
      assertThat(values("t/2", "t/1", "t/1")).containsExactly("[]", OLD, OLD);
    }
    assertThat(callsOf("proofs")).isEqualTo(proofs);
    assertThat(callsOf("routine")).isEqualTo(slowReads);
  }

  @Test
  void itSpellsKeysAndValuesAsTheRoutineDoes() throws Exception {
    owner.run(
        """
        create table odd("?" text, n int2, u uuid, k varchar, r int8, t numeric[], j json, at timestamptz, f float8, b bytea);
        insert into odd select 'a/%2F', -7, '123e4567-e89b-12d3-a456-426614174000', '{"\\/', r, '{1.50,NaN,null}',
            E'{"a":\\n 1}', '2030-01-01 02:00+02', 0.1::float8 + 0.2, '\\x01'
          from unnest('{10,null,-9223372036854775808,9}'::int8[]) r;
        insert into odd select "?", n, u, c, 1 from odd, unnest(array['', 'NULL', chr(1), 'é', 'z']) c where r = 9;
        insert into odd select "?", n, u, 'é', 1, null, to_json(c) from odd, unnest('{é,z,😀,ｚ}'::text[]) c where r = 9
        """);
    admin.add(
        "odd",
        "odd",
        List.of("\"?\"", "n", "u", "k"),
        List.of("r", "t", "j", "at", "f", "b", "k", "\"?\""));
    String head = "odd/a%2F%252F/-7/123e4567-e89b-12d3-a456-426614174000/";
    String[] keys = {
      head + "{\"\\/",
      "t/1",
      head,
      head + "NULL",
      "acl/2",
      head + "\1",
      head + "é",
      "t/-9223372036854775808"
    };
    reader.run(
        "set timezone = 'Asia/Tokyo'; set bytea_output = escape; set extra_float_digits = 0");
    queries = new Queries(reader);
    List<String> quick = values(keys);
    assertThat(callsOf("routine")).isZero();
    assertThat(quick).containsOnlyOnce("[]");

    dropShortcuts();
    queries = new Queries(reader);
    assertThat(values(keys)).isEqualTo(quick);
    assertThat(callsOf("routine")).isOne();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          alter table live.t alter count type int8                                | [{"count":"0"}]
          alter table live.t rename count to n; alter table live.t add count bool | [{"count":null}]
          drop table live.t; alter table next.t set schema live                   | [{"count":1}]
          drop schema live cascade; alter schema next rename to live              | [{"count":1}]
          alter table next.t inherit live.t                                       | [{"count":0},{"count":1}]
          select rangefence_front.remove('t'), rangefence_front.add('t', 'next.t', '{id}', '{id}') | [{"id":1}]
          select rangefence_front.remove('t'), rangefence_front.add('t', 'live.t', '{count}', '{id}') | []
          """)
  void aPlanFollowsAMigration(String ddl, String value) throws Exception {
    owner.run(ddl);
    assertThat(values("t/1")).containsExactly(value);
    assertThat(values("t/1")).containsExactly(value);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          alter table live.t rename count to n                                   | count does not exist
          alter table live.t enable row level security, force row level security | row-level security
          alter table live.t alter id type float4                                | id now has type real
          alter table live.t rename to u; create view live.t as table live.u     | not an ordinary table
          revoke select on live.t from owner                                     | permission denied
          select rangefence_front.remove('t')                                    | no table is fronted
          """)
  void aPlanFailsWhereAMigrationWouldGiveItOtherRows(String ddl, String why) throws Exception {
    owner.run(ddl);
    assertThatThrownBy(() -> values("t/1")).hasMessageContaining(why);
  }

  private CompletableFuture<List<String>> startRead() {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return values("t/1");
          } catch (SQLException e) {
            throw new CompletionException(e);
          }
        },
        Thread::startVirtualThread);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          truncate live.t; insert into live.t values (1, 1)       | [{"count":1}]
          alter table live.t alter count type int8 using count + 1 | [{"count":"1"}]
          """)
  void aReadThatWaitsForDdlSeesAllOfIt(String ddl, String value) throws Exception {
    owner.run("begin; " + ddl);
    var read = startRead();
    await("exists (select from pg_locks where not granted and locktype = 'relation')");
    owner.run("commit");
    assertThat(read.join()).containsExactly(value);
  }

  /** The session is held after its proof, and before it takes the snapshot. */
  @ParameterizedTest
  @CsvSource({
    "alter schema live rename to away; alter schema next rename to live; delete from away.t",
    "alter table next.t inherit live.t; delete from only live.t"
  })
  void ddlThatNeedsNoLockOnTheTableHidesNoRow(String ddl) throws Exception {
    admin.pause("t");
    values("t/1");
    rewrite(
        "is_planned_on",
        "rangefence_front.has_stamp(wanted, stamp)",
        "rangefence_front.has_stamp(wanted, stamp) and pg_advisory_xact_lock_shared(9)::text = ''");
    superuser.run("select pg_advisory_lock(9)");
    var read = startRead();
    await("exists (select from pg_locks where not granted and objid = 9)");
    owner.run(ddl);
    superuser.run("select pg_advisory_unlock(9)");
    assertThat(read.join()).containsExactly(NEW);
  }

  /** The session is held after its snapshot, and before it spells a row. */
  @Test
  void aLabelThatIsRenamedDuringAReadSpellsNoOlderRow() throws Exception {
    owner.run(
        """
        create type level as enum ('member', 'guest');
        alter table live.t alter count type level using 'member'
        """);
    rewrite(
        "value_expression",
        "concat(t.%1$I) end",
        "concat(case when pg_advisory_xact_lock_shared(9) is not null then t.%1$I end) end");
    admin.alter("t", null, null, List.of("count"));
    admin.pause("t");
    values("t/2"); // The session gives up its first shortcut.
    superuser.run("select pg_advisory_lock(9)");
    var read = startRead();
    await("exists (select from pg_locks where not granted and objid = 9)");
    owner.run(
        "alter type level rename value 'member' to 'admin'; update live.t set count = 'guest'");
    superuser.run("select pg_advisory_unlock(9)");
    assertThat(read.join()).containsExactly("[{\"count\":\"guest\"}]");
  }

  @Test
  void aSessionThatIsNotAtReadCommittedIsRefused() throws Exception {
    reader.run("set default_transaction_isolation = 'repeatable read'");
    assertThatThrownBy(() -> values("t/1")).hasMessageContaining("at read committed");
  }

  @Test
  void aSessionThatHasLostItsSettingsIsLeftToTheRoutine() throws Exception {
    owner.run("alter table live.t alter count type timestamptz using '2030-01-01 00:00+00'");
    values("t/1");
    values("t/1");
    reader.run("reset all; set timezone = 'Asia/Tokyo'");
    assertThat(values("t/1")).containsExactly("[{\"count\":\"2030-01-01T00:00:00+00:00\"}]");
  }

  @Test
  void aLongValueIsLeftToTheRoutineWhichSendsItUnderNoLock() throws Exception {
    admin.pause("t");
    owner.run("insert into live.t select 2, n from generate_series(10000, 19999) n");
    values("t/1");
    int before = callsOf("routine");
    assertThat(values("t/2").getFirst().split(",", -1)).hasSize(10_000);
    assertThat(callsOf("routine")).isEqualTo(before + 1);
  }
}
