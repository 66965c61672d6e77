package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A lesser role has prepared the database into which a superuser restores a dump. */
final class PlantedSchemasTest extends Stage {
  private static final String NOTE_THE_ROLE = "insert into public.ran_as values (current_user)";

  private Session planter;

  /** Like psql and pg_restore by default, it goes on after an error. */
  private void restoreOver(String planted, String option) throws SQLException {
    String file = dump(option);
    startAfresh();
    superuser.run(
        "create table ran_as(role name); grant all on ran_as to public;"
            + "grant create on database %s to writer".formatted(databaseName));
    planter = login("writer");
    planter.run(planted);
    server.runClient("psql", "-f", file, databaseName);
    release(url("rangefence"));
  }

  private void assertThatNothingRanAsASuperuser() throws SQLException {
    assertThat(superuser.text("select role from ran_as where role = 'rangefence'")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--no-owner", "--no-acl"})
  void aPlantedFunctionIsNotHandedToASuperuser(String option) throws Exception {
    restoreOver(
        """
        create schema rangefence_guard; grant usage on schema rangefence_guard to public;
        create function rangefence_guard.mine() returns void language sql security definer as '%s'
        """
            .formatted(NOTE_THE_ROLE),
        option);
    planter.run("select rangefence_guard.mine()");
    assertThatNothingRanAsASuperuser();
  }

  @ParameterizedTest
  @CsvSource({"guard, --no-owner", "guard, --no-acl", "front, --no-owner"})
  void ourCodeDoesNotTakeItsFunctionsForBuiltInOnes(String schema, String option) throws Exception {
    restoreOver(
        """
        create schema rangefence_%1$s;
        create function rangefence_%1$s.format(text, text, name) returns text language sql
          as '%2$s; select pg_catalog.format($1, $2, $3)';
        create function rangefence_%1$s.starts_with(name, text) returns boolean language sql
          as '%2$s; select pg_catalog.starts_with($1, $2)';
        create function rangefence_%1$s.concat(int) returns text language sql
          as '%2$s; select $1::text'
        """
            .formatted(schema, NOTE_THE_ROLE),
        option);
    superuser.run("alter table grants add since date; " + REVOKE);
    assertThatNothingRanAsASuperuser();
  }

  /** The database's owner may set its search path. */
  @Test
  void ourCodeTakesNoPlantedTypeForABuiltInOne() throws Exception {
    superuser.run(
        """
        create table ran_as(role name); grant all on ran_as to public;
        create schema mine; grant usage on schema mine to public;
        create function mine.note() returns boolean language sql as '%s; select true';
        create domain mine.oid as pg_catalog.oid check (mine.note());
        alter database %s set search_path = public, mine, pg_catalog
        """
            .formatted(NOTE_THE_ROLE, databaseName));

    try (FrontAdmin later = new FrontAdmin(url("owner"))) {
      later.add("notes", "grants", List.of("securable"), List.of("grantee"));
    }

    assertThat(
            superuser.text(
                "select proname from pg_proc where 'mine.oid[]'::regtype = any(proargtypes)"))
        .isEmpty();
    assertThat(superuser.text("select role from ran_as")).isEmpty();
  }

  @Test
  void setupTakesNoPlantedTypeOrFunctionForABuiltInOne() throws Exception {
    owner.run(
        """
        create table ran_as(role name);
        create function note() returns boolean language sql as '%s; select true';
        create function public.current_setting(text) returns text language sql
          as 'select public.note(); select pg_catalog.current_setting($1)';
        alter database %s set search_path = public, pg_catalog
        """
            .formatted(NOTE_THE_ROLE, databaseName));
    for (String type : List.of("text", "name", "oid", "json")) {
      owner.run("create domain public.%1$s as pg_catalog.%1$s check (note())".formatted(type));
    }
    login("rangefence").run(Schemas.guardFor("owner"));
    assertThat(superuser.text("select role from ran_as")).isEmpty();
  }

  @Test
  void setupThenFrontsTheSameNames() throws Exception {
    restoreOver("create schema rangefence_guard", "--no-owner");
    assertThatThrownBy(this::setUp).hasMessageContaining("belongs to a lesser role");
    superuser.run("drop schema rangefence_guard cascade; alter table grants owner to owner");
    setUp();
    sit(CLUSTER);
    reopen();
    assertThat(write(owner, REVOKE)).containsExactly("acl/1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"guard", "front"})
  void defaultPrivilegesLetItPlantNothingAfterwards(String schema) throws Exception {
    String file = dump();
    startAfresh();
    superuser.run("alter default privileges grant all on schemas to writer, public");
    load(file);
    assertThatThrownBy(() -> login("writer").run("create table rangefence_" + schema + ".mine()"))
        .hasMessageContaining("permission denied");
  }

  @Test
  @ExpectedToFail(
      value = "the restore itself calls that function, in place of ours",
      withExceptions = AssertionError.class)
  void aRestoreTakesNoPlantedFunctionForOurs() throws Exception {
    restoreOver(
        """
        create schema rangefence_guard;
        create function rangefence_guard.hand_over() returns boolean language sql as '%s; select true'
        """
            .formatted(NOTE_THE_ROLE),
        "--no-owner");
    assertThatNothingRanAsASuperuser();
  }
}
