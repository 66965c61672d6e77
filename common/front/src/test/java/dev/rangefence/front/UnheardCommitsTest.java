package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Snapshots show a commit a moment before sessions hear of it. A session listens only when it takes
 * a new lock, so one that already has all its locks stays in that moment.
 */
final class UnheardCommitsTest extends Stage {
  private static final String READ = "select texts[1] from rangefence_front.read_once('{t/1}')";

  private Session readerThatHearsNothing() throws SQLException {
    Session reader = login("owner");
    reader.run("set plan_cache_mode = force_generic_plan; begin");
    reader.run(READ);
    reader.run(READ);
    return reader;
  }

  private void assertReadsOrStartsAgain(Session reader, String value) throws SQLException {
    try {
      assertThat(reader.text(READ)).contains(value);
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("40001");
    }
    reader.run("rollback");
    assertThat(reader.text(READ)).contains(value);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          level   | %s   | "former"
          kept    | %s   | "former"
          level[] | {%s} | ["former"]
          levels  | {%s} | ["former"]
          """)
  void aNewRowGetsNoOldLabel(String type, String form, String json) throws Exception {
    owner.run(
        """
        create type level as enum ('guest', 'admin');
        create domain kept as level not null; create domain levels as kept[];
        create table t as select 1 id, '%s'::%s v
        """
            .formatted(form.formatted("guest"), type));
    admin.add("t", "t", List.of("id"), List.of("v"));
    admin.pause("t");
    owner.run("insert into t values (1, '%s')".formatted(form.formatted("admin")));
    Session reader = readerThatHearsNothing();
    owner.run(
        "alter type level rename value 'admin' to 'former'; delete from t where v::text ~ 'guest'");
    assertReadsOrStartsAgain(reader, "[{\"v\":" + json + "}]");
  }

  @Test
  void oldColumnsGetNoNewSpellings() throws Exception {
    owner.run("create table t as select 1 id, 9007199254740993 big, true flag");
    admin.add("t", "t", List.of("id"), List.of("big", "flag"));
    Session reader = readerThatHearsNothing();
    admin.alter("t", null, null, List.of("flag", "big"));
    assertReadsOrStartsAgain(reader, "[{\"flag\":true,\"big\":\"9007199254740993\"}]");
  }
}
