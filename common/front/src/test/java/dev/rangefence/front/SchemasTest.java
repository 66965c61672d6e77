package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Key;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No role runs code that a lesser role can change, and no release uses another's schema. */
final class SchemasTest extends Stage {
  @Test
  void aSuperusersDdlRunsNoFunctionOfTheOwner() throws Exception {
    owner.run("create table parts(id int) partition by list (id)");
    addAllColumns("parts", "parts", List.of("id"));
    reopen();

    superuser.run(
        """
        set track_functions = 'all'; begin;
        create table other(id int);
        create table one partition of parts for values in (1);
        alter table parts detach partition one /* not concurrently */;
        alter table grants rename privilege to allowed
        """);

    assertThat(
            superuser.text(
                """
                select string_agg(distinct proowner::regrole::text, ',')
                from pg_stat_xact_user_functions join pg_proc on oid = funcid
                """))
        .contains("rangefence");
  }

  @Test
  void theSetupFitsIntoOneArgumentOfACommandOnLinux() {
    assertThat(Schemas.guardFor("owner").length()).isLessThan(128 << 10);
  }

  @Test
  void theOwnerCanChangeNoCodeOfTheGuardWhateverTheDefaultPrivileges() throws Exception {
    removeAndUninstall("acl");
    superuser.run("alter default privileges grant all on schemas to owner, public");
    superuser.run(Schemas.guardFor("owner"));

    for (String change :
        List.of(
            "alter function rangefence_guard.after_ddl security invoker",
            "create function rangefence_guard.format(text, name, name) returns text return ''",
            "alter view rangefence_guard.fronted rename to aside",
            "create or replace view rangefence_guard.fronted as table rangefence_front.fronted",
            "alter schema rangefence_guard rename to aside")) {
      assertThatThrownBy(() -> owner.run(change), "%s", change)
          .hasMessageMatching("(?s).*(must be owner|permission denied).*");
    }
  }

  @Test
  void aSuperuserDoesNotTrustAGuardThatAnotherRoleMade() throws Exception {
    removeAndUninstall("acl");
    owner.run("create schema rangefence_guard");

    assertThatThrownBy(() -> superuser.run(Schemas.guardFor("owner")))
        .hasMessageContaining("belongs to a lesser role");
  }

  @Test
  void aSuperuserNeitherCallsTheOwnersSchemaNorFrontsItsTables() {
    FrontAdmin mighty = keep(new FrontAdmin(url("rangefence")));
    FrontedDatabase server = keep(serverOf(url("rangefence")));

    assertThatThrownBy(mighty::status).hasMessageContaining("log in as owner");
    assertThatThrownBy(server.lease(CLUSTER)::join).hasMessageContaining("log in as owner");
    assertThatThrownBy(server.fill(Key.of("sql/acl/1"))::join)
        .hasMessageContaining("log in as owner");

    removeAndUninstall("acl");
    assertThatThrownBy(() -> mighty.add("acl", "grants", List.of("securable"), List.of("grantee")))
        .hasMessageContaining("log in as the role that owns public.grants");
  }

  @Test
  void aRolesNameStaysAName() throws Exception {
    removeAndUninstall("acl");
    String role = "O'd\\d $$ %s";
    superuser.run("create role \"" + role + "\"");

    superuser.run(Schemas.guardFor(role));

    assertThat(superuser.text("select has_schema_privilege(?, 'rangefence_guard', 'usage')", role))
        .contains("t");
  }

  @Test
  void aRunningServerRefusesASchemaOfAnotherFormat() throws Exception {
    for (int i = 0; i < 20; i++) {
      assertThat(read("acl/1")).contains("alice");
    }

    owner.run("alter function rangefence_front.format_2 rename to format_3");

    assertThatThrownBy(this::standing).hasMessageContaining("not made by this release");
    assertThatThrownBy(() -> read("acl/1")).hasMessageContaining("not made by this release");
    assertThatThrownBy(admin::status).hasMessageContaining("not made by this release");
    assertThatThrownBy(this::setUp).hasMessageContaining("not made by this release");
  }
}
