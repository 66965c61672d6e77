package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The relay opens a generation with DDL, for which the user's own event triggers run. */
final class UsersEventTriggersTest extends Stage {
  private void reopenUnder(String body, String enabled) throws SQLException {
    owner.run("create table ddl_log(tag text); truncate grants");
    superuser.run(
        """
        create function audit() returns event_trigger language plpgsql as $$ begin %s; end $$;
        create event trigger audit on ddl_command_end execute function audit();
        alter event trigger audit %s
        """
            .formatted(body, enabled));
    reopen();
  }

  @Test
  void oneThatAuditsFindsItsTable() throws Exception {
    reopenUnder("insert into ddl_log values (tg_tag)", "enable always");
    assertThat(standing().kept()).containsExactly("acl");
  }

  @Test
  void oneThatRefusesAllDdlHoldsUpNoCommit() throws Exception {
    reopenUnder("raise 'schema freeze'", "enable always");
    assertThat(standing().generation()).isZero();
    assertThat(standing().problems().get("acl")).contains("schema freeze");
    holdClosings();
    owner.run(
        "set statement_timeout = '60s'; insert into grants values (3); set constraints all"
            + " immediate");
    releaseClosings();

    superuser.run("drop event trigger audit");
    reopen();
    assertThat(standing().kept()).containsExactly("acl");
    assertThat(write(owner, "delete from grants")).containsExactly("acl/3");
  }

  @Test
  void oneThatRefusesAllDdlKeepsNoTableOutOfMemory() throws Exception {
    reopenUnder("raise 'schema freeze'", "enable");
    assertThat(standing().kept()).containsExactly("acl");
    assertThat(write(owner, "insert into grants values (3)")).containsExactly("acl/3");
    assertThatThrownBy(() ->
            owner.run(
                "insert into rangefence_front.next_opening values ('{}'); create table other()"))
        .hasMessageContaining("schema freeze");
  }

  @Test
  @ExpectedToFail("no generation opens without DDL")
  void norDoesOneThatIsEnabledAlways() throws Exception {
    reopenUnder("raise 'schema freeze'", "enable always");
    assertThat(standing().kept()).containsExactly("acl");
  }
}
