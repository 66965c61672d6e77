package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values with enums and domains. A label changes with no write to the table. */
final class LabelsTest extends Stage {
  private static final String RENAME = "alter type level rename value 'admin' to 'former'";

  @BeforeEach
  void createTypes() throws SQLException {
    owner.run(
        """
        create type level as enum ('admin', 'NULL', '', 'a,"b');
        create domain kept_level as level; create domain levels as kept_level[];
        create domain big as int8; create domain bigger as big; create domain moment as timestamptz
        """);
  }

  private void front(String type, String value) throws SQLException {
    owner.run("create table t as select 1 id, (%s)::%s v".formatted(value, type));
    admin.add("t", "t", List.of("id"), List.of("v"));
    reopen();
    assertThat(standing().kept()).contains("t");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          level      | 'admin'                         | "admin"
          level      | ''                              | ""
          level      | null                            | null
          kept_level | 'a,"b'                          | "a,\\"b"
          level[]    | array['NULL', null, '', 'a,"b'] | ["NULL",null,"","a,\\"b"]
          level[]    | null                            | null
          levels     | '{{admin},{admin}}'             | [["admin"],["admin"]]
          bigger     | 9007199254740993                | "9007199254740993"
          bigger[]   | '{1,-2}'                        | ["1","-2"]
          moment     | '2030-01-01 02:00+02'           | "2030-01-01T00:00:00+00:00"
          """)
  void aValueIsSpelledAsItsBaseTypeOrLabelWhateverCastsItHas(String type, String value, String json)
      throws Exception {
    front(type, value);
    owner.run(
        """
        create function forged(level) returns json language sql return '"forged"'::json;
        create function forged_text(level) returns text language sql return 'forged';
        create cast (level as json) with function forged; create cast (level as text) with function forged_text
        """);
    assertThat(read("t/1")).isEqualTo("[{\"v\":" + json + "}]");
    dropShortcuts();
    cache = keep(serverOf(url("owner")));
    assertThat(read("t/1")).isEqualTo("[{\"v\":" + json + "}]");
  }

  @ParameterizedTest
  @CsvSource({"level, admin", "kept_level, admin", "level[], {admin}", "levels, {admin}"})
  void aLabelIsRenamedWhileNoLeaseRuns(String type, String value) throws Exception {
    front(type, "'" + value + "'");
    assertThat(read("t/1")).contains("admin");
    holdClosings();
    CompletableFuture<Void> rename = begin(owner, "begin; " + RENAME);
    while (!rename.isDone()
        && superuser.text("select 1 from pg_locks where not granted").isEmpty()) {
      superuser.run("select pg_sleep(0.005)");
    }
    assertThat(standing().generation()).isZero();
    assertThat(rename).isNotDone();
    releaseClosings();
    rename.join();
    reopen();
    assertThat(standing().generation()).isZero();

    owner.run("commit");
    assertThat(read("t/1")).contains("former");
  }

  @ParameterizedTest
  @ValueSource(strings = {"read committed", "repeatable read"})
  void aRenameThatBeganBeforeTheTableWasFrontedKeepsItOutOfMemory(String isolation)
      throws Exception {
    Session slow = login("owner");
    slow.run("begin isolation level " + isolation + "; " + RENAME);
    owner.run("create table t as select 1 id, 'admin'::level v");
    admin.add("t", "t", List.of("id"), List.of("v"));
    reopen();
    assertThat(standing().kept()).isEmpty();
  }

  @Test
  void aRenameUnderASnapshotFromBeforeTheTableWasFrontedEndsTheGeneration() throws Exception {
    Session slow = login("owner");
    slow.run("begin isolation level repeatable read; select 1");
    front("level", "'admin'");
    slow.run(RENAME);
    assertThat(standing().generation()).isZero();
  }

  @Test
  void anotherTypesLabelEndsNoGeneration() throws Exception {
    front("level", "'admin'");
    long generation = standing().generation();
    owner.run("create type other as enum ('a'); alter type other rename value 'a' to 'b'");
    assertThat(standing().generation()).isEqualTo(generation);
  }
}
