package dev.rangefence.front;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.store.FrontedStore;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A fronted table in a database of its own, whose reads are compared with plain SQL's. */
final class ComparedTable implements AutoCloseable {
  enum Mode {
    OPEN,
    PAUSED,
    DEAD
  }

  private static final int KEYS = 4;

  final String database;
  String schema;
  String name;
  String value;

  /** The first tells the keys apart. The others are 1 in every row. */
  final List<String> by;

  private final LocalPostgres server;
  private final Random random;
  private final Connection superuser;
  private String owner;
  private PlainCache cache;
  private Mode mode = Mode.OPEN;

  /** The names are quoted: those of the schema, the table, the value and the key's columns. */
  ComparedTable(LocalPostgres server, String database, Random random, List<String> names)
      throws SQLException {
    this.server = server;
    this.database = database;
    this.random = random;
    schema = names.get(0);
    name = names.get(1);
    value = names.get(2);
    by = new ArrayList<>(names.subList(3, names.size()));
    owner = database + "_owner";
    server.sql("create role " + owner + " login");
    server.sql(
        "create database %s owner %s encoding UTF8 template template0".formatted(database, owner));
    superuser = DriverManager.getConnection(url("rangefence"));
    String columns = by.stream().map(column -> column + " int default 1").collect(joining(", "));
    asOwner("create schema " + schema + "; create table @t(@v int, " + columns + ")");
    asOwner("insert into @t(@k, @v) select n / 2, n from generate_series(0, 5) n");
    front();
    cache = new PlainCache(url(owner));
  }

  private String url(String user) {
    return "jdbc:postgresql://127.0.0.1:" + server.port() + "/" + database + "?user=" + user;
  }

  /** Runs it as a superuser. It may name the table, key and value as @t, @k and @v. */
  String sql(String text) throws SQLException {
    String filled =
        text.replace("@t", schema + "." + name).replace("@k", by.getFirst()).replace("@v", value);
    try (Statement statement = superuser.createStatement()) {
      statement.execute(filled);
      ResultSet row = statement.getResultSet();
      return row != null && row.next() ? row.getString(1) : "";
    }
  }

  void asOwner(String text) throws SQLException {
    sql("set local role " + owner + "; " + text);
  }

  /** Each read here takes a new lease, so a closing need not outlast one. */
  void setUp() throws SQLException {
    sql(Schemas.guardFor(owner).replace("pg_sleep(0.05)", "pg_sleep(0)"));
  }

  private void front() throws SQLException {
    setUp();
    command(admin -> admin.add("t", schema + "." + name, by, List.of(value)));
  }

  void frontAgain() throws SQLException {
    command(admin -> admin.remove("t"));
    command(FrontAdmin::uninstall);
    front();
  }

  void alter() {
    command(admin -> admin.alter("t", schema + "." + name, by, List.of(value)));
  }

  void command(Consumer<FrontAdmin> command) {
    try (FrontAdmin admin = new FrontAdmin(url(owner))) {
      command.accept(admin);
    }
  }

  void reassign() throws SQLException {
    sql("create role %1$s_heir login; reassign owned by %1$s to %1$s_heir".formatted(owner));
    owner += "_heir";
    compareAroundCommits(true);
    cache.close();
    cache = new PlainCache(url(owner));
    cache.setAlive(mode != Mode.DEAD);
  }

  void enter(Mode next) throws SQLException {
    mode = next;
    cache.setAlive(mode != Mode.DEAD);
    if (mode == Mode.DEAD) {
      command(admin -> await("the relay leaves", () -> admin.status().relay() == null));
      commitWithAShortTimeout();
      compareAroundCommits(false);
    } else {
      mendAndCheck();
    }
  }

  private void commitWithAShortTimeout() throws SQLException {
    for (int seconds = 1; ; seconds++) {
      try {
        sql(
            "set local statement_timeout = '1s'; set constraints all immediate; update @t set @v ="
                + " @v + 1");
        return;
      } catch (SQLException e) {
        if (seconds > 13 || !"57014".equals(e.getSQLState())) {
          throw e;
        }
      }
    }
  }

  /** After a migration, commits go on, and reads are right or fail, also in the next generation. */
  void check() throws SQLException {
    compare(true);
    if (mode != Mode.DEAD) {
      await(
          "a generation opens", () -> cache.standing().generation() != FrontedStore.NO_GENERATION);
    }
    compareAroundCommits(true);
  }

  /** After "front resume", no read fails, and an open cluster has hits. */
  void mendAndCheck() throws SQLException {
    command(admin -> admin.resume("t"));
    if (mode == Mode.PAUSED) {
      command(admin -> admin.pause("t"));
    } else if (mode == Mode.OPEN) {
      await("the table is in memory", () -> cache.standing().kept().contains("t"));
    }
    int hits = cache.hits();
    compareAroundCommits(false);
    assertThat(cache.hits() > hits).as("there were hits").isEqualTo(mode == Mode.OPEN);
  }

  void compareAroundCommits(boolean readsMayFail) throws SQLException {
    compare(readsMayFail);
    for (String writer : List.of("role app", "session_replication_role = replica")) {
      for (String write :
          List.of(
              "insert into @t(@k, @v) values (%d, %d)",
              "update @t set @k = %d, @v = @v + 1 where @k = %d",
              "delete from @t where @k = %d and @v > %d")) {
        sql(
            "set local "
                + writer
                + "; "
                + write.formatted(random.nextInt(KEYS), random.nextInt(KEYS)));
        compare(readsMayFail);
      }
    }
  }

  private void compare(boolean readsMayFail) {
    for (int id = 0; id < KEYS; id++) {
      try {
        assertThat(cache.read(Key.of("sql/t/" + id + "/1".repeat(by.size() - 1))))
            .as("key %d", id)
            .isEqualTo(bySql(id));
      } catch (CompletionException failed) {
        if (!readsMayFail) {
          throw failed;
        }
      }
    }
  }

  private String bySql(int id) {
    try {
      return sql(
          """
          select concat('[', string_agg(to_json(r.*)::text, ',' order by to_json(r.*)::text collate "C"), ']')
          from (select case when pg_typeof(@v)::text in ('bigint', 'numeric') then to_json(@v::text)
            else to_json(@v) end as @v from @t where @k = %d) r
          """
              .formatted(id));
    } catch (SQLException e) {
      return "an error: " + e.getMessage();
    }
  }

  private static void await(String what, BooleanSupplier condition) {
    for (int tries = 0; !condition.getAsBoolean(); tries++) {
      assertThat(tries).as("tries until %s", what).isLessThan(3000);
      LockSupport.parkNanos(20_000_000);
    }
  }

  @Override
  public void close() throws SQLException {
    cache.close();
    superuser.close();
  }
}
