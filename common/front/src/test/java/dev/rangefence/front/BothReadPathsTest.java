package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that no test holds, by a shortcut and by the database's routine. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
final class BothReadPathsTest extends Stage {
  @Parameter boolean hasShortcuts;

  @BeforeEach
  void choosePath() throws SQLException {
    if (!hasShortcuts) {
      dropShortcuts();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          count   | alter table t rename count to n                                   | count does not exist
          to_json | alter table t drop to_json                                        | to_json does not exist
          v       | alter table t enable row level security, force row level security | row-level security
          v       | alter table t alter id type float4                                | id now has type real
          v       | alter table t rename to u; create view t as select *, tableoid from u | not an ordinary table
          """)
  void aReadFailsWhereAMigrationWouldGiveItOtherRows(String column, String ddl, String why)
      throws Exception {
    owner.run("create table t as select 1 id, 5000 as " + column);
    admin.add("t", "t", List.of("id"), List.of(column));
    assertThat(read("t/1")).contains("5000");
    owner.run(ddl);
    assertThatThrownBy(() -> read("t/1")).hasMessageContaining(why);
    assertThatThrownBy(() -> read("t/2")).hasMessageContaining(why);
  }

  @Test
  void aChildWithTwoParentsIsRead() throws Exception {
    owner.run("create table audited(); create table t(id int, v int)");
    admin.add("t", "t", List.of("id"), List.of("v"));
    owner.run("create table child() inherits (audited, t); insert into child values (1, 0)");
    assertThat(read("t/1")).isEqualTo("[{\"v\":0}]");
  }

  @Test
  void aSettingOfTheDatabaseThinsOutNoRows() throws Exception {
    owner.run(
        """
        create extension btree_gin; create table t as select 1::int8 id, 0 v from generate_series(1, 5000);
        create index on t using gin (id); alter database %s set gin_fuzzy_search_limit = 10
        """
            .formatted(databaseName));
    admin.add("t", "t", List.of("id"), List.of("v"));
    assertThat(read("t/1").split(",", -1)).hasSize(5000);
  }

  @Test
  void aTableWhoseMissesAreRefusedHasAProblemUntilOneSucceeds() throws Exception {
    owner.run("revoke select on grants from owner");
    assertThatThrownBy(() -> read("acl/1")).hasMessageContaining("permission denied");
    assertThat(standing().problems().get("acl")).contains("permission denied");

    owner.run("grant select on grants to owner");
    read("acl/1");
    assertThat(standing().problems()).isEmpty();
  }
}
