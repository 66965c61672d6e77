package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A value hides no column, and no parser rounds its numbers. */
final class ValuesTest extends Stage {
  @Test
  void bigintsAndNumericsAreStringsAndOtherValuesKeepTheirSpelling() throws SQLException {
    owner.run(
        """
        create table t(id int8, big int8, exact numeric, bigs int8[], exacts numeric[], none int8,
          small int4, near float8, words text, doc jsonb);
        insert into t values (1, -1745329871234567001, 1e-7, '{{1,null},{9007199254740993,-2}}',
          '{NaN,-Infinity,1.50}', null, 7, 1.5, 'a 12', '{"n": 3}')
        """);
    addAllColumns("t", "t", List.of("id"));

    assertThat(read("t/1"))
        .isEqualTo(
            """
            [{"id":"1","big":"-1745329871234567001","exact":"0.0000001",\
            "bigs":[["1",null],["9007199254740993","-2"]],"exacts":["NaN","-Infinity","1.50"],\
            "none":null,"small":7,"near":1.5,"words":"a 12","doc":{"n": 3}}]\
            """);
  }

  @Test
  void aColumnThatAMigrationWidensBecomesAString() throws SQLException {
    owner.run("create table t as select 1 id, 5 v; create domain snowflake as int8");
    admin.add("t", "t", List.of("id"), List.of("v"));
    assertThat(read("t/1")).isEqualTo("[{\"v\":5}]");

    for (String type : List.of("int8", "snowflake")) {
      owner.run("alter table t alter v type " + type);
      assertThat(read("t/1")).isEqualTo("[{\"v\":\"5\"}]");
    }
  }

  @Test
  void aNameNeedsItsColumnsSpelledOut() {
    assertThatThrownBy(() -> admin.add("all", "grants", List.of("securable"), List.of()))
        .hasMessageContaining("a value needs at least one column");
  }

  @Test
  void noNameIsAddedWhileTheRoutinesWouldGiveNumbers() throws SQLException {
    superuser.run("drop function rangefence_front.value_expression");

    assertThatThrownBy(() -> addAllColumns("more", "grants", List.of("securable")))
        .hasMessageContaining("rangefence front setup");
    assertThat(read("acl/1")).contains("alice");
  }
}
