package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Fronted;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CommandsTest extends Stage {
  @Test
  void uninstallLeavesTheDatabaseAsItWas() throws Exception {
    removeAndUninstall("acl");
    owner.run(
        """
        create table parts(id int) partition by list (id);
        create table one(id int)
        """);
    String before = dumped();
    assertThat(before).contains("grants").doesNotContain("rangefence_");

    assertThatThrownBy(this::addAcl).hasMessageEndingWith("front setup --role 'owner'");
    assertThat(dumped()).isEqualTo(before);

    superuser.run(Schemas.guardFor("owner"));
    assertThat(admin.status().tables()).isEmpty();
    admin.uninstall();
    assertThat(dumped()).isEqualTo(before);

    superuser.run(Schemas.guardFor("owner"));
    owner.run("alter table parts attach partition one for values in (1)");
    addAllColumns("parts", "parts", List.of("id"));
    addAllColumns("by_grantee", "grants", List.of("grantee"));
    owner.run("alter table parts detach partition one");
    admin.remove("parts");
    assertThat(admin.status().tables())
        .extracting(FrontAdmin.Table::key)
        .containsExactly("sql/by_grantee/grantee");
    removeAndUninstall("by_grantee");
    assertThat(dumped()).isEqualTo(before);
  }

  @Test
  void theSetUpOutlivesTheLastNameAndNoneIsUninstalled() throws Exception {
    assertThatThrownBy(admin::uninstall).hasMessageContaining("first remove acl");
    admin.remove("acl");
    assertThatThrownBy(() -> admin.remove("acl")).hasMessageContaining("under the name 'acl'");
    addAcl();
    reopen();
    assertThat(standing().kept()).containsExactly("acl");
  }

  @Test
  void readsGoOnWhileANameGetsOtherColumnsAndNoOldValueOutlivesThat() throws Exception {
    long generation = standing().generation();
    owner.run("begin; select rangefence_front.alter_name('acl', value_columns => '{note}')");
    assertThat(standing().generation()).isZero();
    assertThat(read("acl/1")).contains("alice");
    owner.run("commit");
    assertThat(read("acl/1")).isEqualTo("[{\"note\":null}]");

    reopen();
    assertThat(standing().generation()).isNotZero().isNotEqualTo(generation);
    assertThat(write(owner, "update grants set note = 'x' where securable = 1"))
        .containsExactly("acl/1");
  }

  @Test
  void aNameFollowsItsRenamedTableAndKeyAndStaysPaused() throws Exception {
    admin.pause("acl");
    owner.run("alter table grants rename securable to id; alter table grants rename to rights");
    admin.alter("acl", "rights", List.of("ID"), null);
    assertThat(read("acl/1")).isEqualTo("[{\"grantee\":\"alice\",\"privilege\":\"read\"}]");
    assertThat(standing().problems()).containsEntry("acl", "it is paused");
  }

  @Test
  void aNameMovesToAnotherTableWhoseWritesThenDropItsKeys() throws Exception {
    owner.run("create table rights as select 1 securable, 'eve' grantee, 'all' privilege");
    read("acl/1");
    admin.alter("acl", "rights", null, null);
    reopen();
    assertThat(read("acl/1")).contains("eve");
    assertThat(write(owner, "delete from grants where securable = 2; delete from rights"))
        .containsExactly("acl/1");
  }

  @Test
  void anAlterThatIsRefusedChangesNothing() {
    long generation = standing().generation();
    assertThatThrownBy(() -> admin.alter("acl", null, null, List.of("nothing")))
        .hasMessageContaining("no column nothing");
    assertThatThrownBy(() -> admin.alter("other", null, null, List.of("note")))
        .hasMessageContaining("under the name 'other'");
    assertThat(standing().generation()).isEqualTo(generation);
    assertThat(read("acl/1")).contains("alice");
  }

  private String dumped() throws IOException {
    return Files.readString(folder.resolve("primary").resolve(dump()))
        .replaceAll("\\\\(un)?restrict .*", "");
  }

  @Test
  void namesStayNamesAndAKeyOfSeveralColumnsHasOneSpelling() throws Exception {
    String table = "\"Odd; schema\".\"t'\"\" $body$ %s\"";
    String id = "123e4567-e89b-12d3-a456-426614174000";
    owner.run(
        "create schema \"Odd; schema\"; create table "
            + table
            + "(r uuid, \"a,'%I $$\" varchar(20), \"Old\" text, item timestamptz)");
    admin.add("odd", table, List.of("R", "\"a,'%I $$\"", "\"Old\""), List.of("item", "\"Old\""));
    reopen();

    String key = "odd/" + id + "/a%2Fb%252F/é/{c}%";
    assertThat(
            write(
                owner,
                "insert into "
                    + table
                    + " values ('"
                    + id
                    + "', 'a/b%2F', 'é/{c}%', '2030-01-01 02:00+02')"))
        .containsExactly(key);
    assertThat(read(key))
        .isEqualTo("[{\"item\":\"2030-01-01T00:00:00+00:00\",\"Old\":\"é/{c}%\"}]");
    assertThat(write(owner, "insert into " + table + " values ('" + id + "', '', '')"))
        .containsExactly("odd/" + id + "//");
    assertThat(read("odd/" + id + "//")).contains("item");
    for (String wrong :
        List.of(
            key.replace("e89b", "E89B"),
            key.replace("a%2F", "a%2f"),
            key.replace("%25", "%").replace("b%", "b%%"),
            "odd/" + id + "/a",
            "acl/01",
            "acl/+1",
            "acl/-0",
            "acl/1 ",
            "acl/1\n",
            "acl/1/",
            "acl/",
            "acl",
            "acl/9223372036854775808")) {
      assertThatThrownBy(() -> read(wrong), "%s", wrong)
          .hasMessageContaining("the key must be sql/");
    }
  }

  @Test
  void theLongestKeyThatIsKeptIsDroppedAndALongerOneIsNeverKept() throws Exception {
    admin.add("n", "grants", List.of("grantee"), List.of("securable"));
    reopen();
    String longest = "x".repeat(Fronted.MAX_KEPT_KEY_BYTES - "sql/n/".length());
    assertThat(
            write(
                owner, "insert into grants values (null, '%s'), (null, '%<sx')".formatted(longest)))
        .containsExactly("n/" + longest);
    assertThat(read("n/" + longest)).isEqualTo("[{\"securable\":null}]");
    assertThat(fill("n/" + longest).generation()).isNotZero();
    assertThat(read("n/x" + longest)).isEqualTo("[{\"securable\":null}]");
    assertThat(fill("n/x" + longest).generation()).isZero();
    assertThat(read("n/" + "x".repeat(4090))).isEqualTo("[]");
    assertThatThrownBy(() -> read("n/\0")).hasMessageContaining("text in UTF-8");
    assertThatThrownBy(() -> read("none/1")).hasMessageContaining("under the name 'none'");
    assertThatThrownBy(() -> read("")).hasMessageContaining("under the name ''");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          create table t(id numeric)                                            | is no integer, uuid
          create table t(id char(3))                                            | is no integer, uuid
          create table t(other int)                                             | no column id
          create domain d as money; create table t(id int, v d[])               | not a plain built-in type
          create type pg_temp.e as enum ('a'); create table t(id int, v e)      | not a plain built-in type
          create table t(id int, v regclass)                                    | not a plain built-in type
          create view t as select 1 id                                          | not an ordinary table
          create table p(id int); create table t() inherits (p)                 | inherits
          create table t(id int); alter table t enable row level security       | row security
          create table p(id int) partition by list (id); create table t partition of p default | front its parent
          select                                                                | does not exist
          """)
  void whatCouldGoStaleIsRefused(String ddl, String why) throws Exception {
    owner.run(ddl);
    assertThatThrownBy(() -> addAllColumns("t", "t", List.of("id"))).hasMessageContaining(why);
    assertThat(standing().kept()).containsExactly("acl");
    assertThat(standing().problems()).isEmpty();
  }

  @Test
  void aPausedTablesWritersDoNotWaitAndResumeWaitsForThem() throws Exception {
    admin.pause("acl");
    reopen();
    assertThat(admin.status())
        .isEqualTo(
            new FrontAdmin.Status(
                "cache-1",
                List.of(
                    new FrontAdmin.Table(
                        "acl",
                        "public.grants",
                        "sql/acl/securable",
                        List.of("grantee", "privilege"),
                        "it is paused"))));
    owner.run("delete from grants where securable = 1");

    owner.run("begin; delete from grants");
    CompletableFuture<Void> resumed = CompletableFuture.runAsync(() -> admin.resume("acl"));
    await("exists (select from pg_locks where not granted and locktype = 'relation')");
    owner.run("commit");
    resumed.join();
    reopen();
    assertThat(standing().kept()).containsExactly("acl");
  }

  @Test
  void largeValuesAreReadInTurnsAndTooLargeOnesAreRefused() throws Exception {
    write(
        owner,
        "insert into grants select n, repeat('x', n * 1000000) from unnest('{9, 10, 17}'::int[])"
            + " n");
    List<Key> keys = List.of(Key.of("sql/acl/9"), Key.of("sql/acl/10"));
    keys.stream()
        .map(cache::fill)
        .toList()
        .forEach(filled -> assertThat(filled.join().value().length()).isGreaterThan(9_000_000));
    assertThatThrownBy(() -> cache.readTogether(keys).join())
        .hasMessageContaining("more than 16 MiB");
    assertThatThrownBy(() -> read("acl/17")).hasMessageContaining("larger than 16 MiB");
  }
}
