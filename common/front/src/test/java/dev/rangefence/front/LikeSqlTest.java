package dev.rangefence.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.rangefence.front.ComparedTable.Mode;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A seed draws names and the order of an administrator's acts, and whether the cluster is open,
 * paused or dead for each. After each, commits succeed, and every read equals SQL or fails.
 *
 * <p>{@code -Dfront.seeds=N} runs more seeds, and {@code -Dfront.acts=REGEX} only some acts.
 */
final class LikeSqlTest {
  private enum Act {
    RENAME_VALUE,
    RENAME_KEY,
    RENAME_TABLE,
    SWAP_SCHEMAS,
    CHANGE_TYPES,
    FORCE_POLICY,
    INHERIT,
    PARTITION,
    DISABLE_TRIGGERS,
    RESTORE_DATA,
    RESTORE_DATA_WITHOUT_TRIGGERS,
    RESTORE_DATA_OF_AN_EARLIER_FRONTING,
    RESTORE_ALL,
    RESTORE_ALL_WITHOUT_PRIVILEGES,
    PUBLISH,
    REASSIGN
  }

  /** The reserved words of PL/pgSQL that SQL allows, and names that our SQL might mistake. */
  private static final List<String> ODD_NAMES =
      List.of(
          ("begin by declare execute foreach if loop strict while count to_json found old new t r"
                  + " item key a\"b it's a\\b %I%s $$ $body$ $1 a.b a,b ? Mixed é/ü "
                  + "x".repeat(63))
              .split(" "));

  @TempDir static Path folder;
  private static ReservedPorts ports;
  private static LocalPostgres server;
  private static List<String> keywords;

  private final Set<String> drawn = new HashSet<>();
  private Random random;

  @BeforeAll
  static void startServer() {
    ports = ReservedPorts.any(1);
    server = LocalPostgres.start(folder.resolve("primary"), ports.port(0), List.of(), "fsync=off");
    server.sql("create role app bypassrls in role pg_read_all_data, pg_write_all_data");
    keywords =
        List.of(server.sql("select string_agg(word, ' ') from pg_get_keywords()").split(" "));
  }

  @AfterAll
  static void stopServer() {
    server.close();
    ports.close();
  }

  @Test
  void everyKeywordMayNameAColumnOfTheKey() throws SQLException {
    List<List<String>> shares =
        Stream.concat(ODD_NAMES.stream(), keywords.stream())
            .distinct()
            .map(LikeSqlTest::quoted)
            .gather(Gatherers.windowFixed(100))
            .toList();
    for (int i = 0; i < shares.size(); i++) {
      List<String> names =
          Stream.concat(Stream.of("s", "tab", "v"), shares.get(i).stream()).toList();
      try (ComparedTable table = new ComparedTable(server, "words" + i, new Random(i), names)) {
        table.mendAndCheck();
      }
    }
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("front.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void commitsSucceedAndReadsEqualSqlOrFail(int seed) throws SQLException {
    random = new Random(seed);
    List<Act> acts = new ArrayList<>(List.of(Act.values()));
    Collections.shuffle(acts, random);
    acts.removeIf(act -> !act.name().matches(System.getProperty("front.acts", ".*")));
    List<List<Mode>> spells = new ArrayList<>(Collections.nCopies(8, List.of(Mode.OPEN)));
    spells.add(List.of(Mode.OPEN, Mode.PAUSED, Mode.PAUSED, Mode.PAUSED));
    spells.add(List.of(Mode.OPEN, Mode.DEAD, Mode.DEAD, Mode.DEAD));
    Collections.shuffle(spells, random);
    List<Mode> modes = spells.stream().flatMap(List::stream).toList();

    List<String> names = Stream.generate(this::drawName).limit(4).toList();
    List<Object> story = new ArrayList<>(names);
    try (ComparedTable table = new ComparedTable(server, "seed" + seed, random, names)) {
      assertThatCode(() -> play(table, acts, modes, story))
          .as(() -> "seed " + seed + " at the end of " + story)
          .doesNotThrowAnyException();
    }
  }

  private void play(ComparedTable table, List<Act> acts, List<Mode> modes, List<Object> story)
      throws SQLException {
    Mode mode = null;
    for (int i = 0; i < acts.size(); i++) {
      if (mode != modes.get(i % modes.size())) {
        mode = modes.get(i % modes.size());
        story.add(mode);
        table.enter(mode);
      }
      story.add(acts.get(i));
      play(table, acts.get(i));
      table.mendAndCheck();
    }
    table.command(admin -> admin.remove("t"));
    table.command(FrontAdmin::uninstall);
    assertThat(table.sql("select nspname from pg_namespace where nspname ~ 'rangefence'"))
        .isEmpty();
  }

  private void play(ComparedTable table, Act act) throws SQLException {
    switch (act) {
      case RENAME_VALUE, RENAME_KEY, RENAME_TABLE -> rename(table, act);
      case SWAP_SCHEMAS ->
          migrate(
              table,
              """
              create schema green; create table green.%2$s (like @t including defaults);
              insert into green.%2$s(@k, @v) select @k, @v + 1 from @t;
              alter schema %1$s rename to blue; alter schema green rename to %1$s
              """
                  .formatted(table.schema, table.name),
              "drop schema blue cascade");
      case CHANGE_TYPES ->
          migrate(table, "alter table @t alter @k type bigint, alter @v type numeric using @v + 1");
      case FORCE_POLICY ->
          migrate(
              table,
              "alter table @t enable row level security, force row level security",
              "alter table @t disable row level security");
      case INHERIT ->
          migrate(
              table,
              """
              create table elder(); create table younger (like @t including defaults); drop table @t;
              alter table younger set schema %1$s; alter table %1$s.younger rename to %2$s;
              create table child() inherits (elder, @t); insert into child(@k, @v) values (1, 1)
              """
                  .formatted(table.schema, table.name),
              "drop table child, elder");
      case PARTITION -> partition(table);
      case DISABLE_TRIGGERS ->
          migrate(
              table, "alter table @t disable trigger user", "alter table @t enable trigger user");
      case RESTORE_DATA -> restore(table, false, "--data-only");
      case RESTORE_DATA_WITHOUT_TRIGGERS ->
          restore(table, false, "--data-only", "--disable-triggers");
      case RESTORE_DATA_OF_AN_EARLIER_FRONTING -> restore(table, true, "--data-only");
      case RESTORE_ALL -> restore(table, false, "--clean");
      case RESTORE_ALL_WITHOUT_PRIVILEGES -> restore(table, false, "--clean", "--no-acl");
      case PUBLISH -> {
        table.sql("alter table @t replica identity full; create publication p for all tables");
        assertThat(table.sql("select count(*) from pg_publication_tables")).isEqualTo("1");
        table.check();
        table.sql("drop publication p");
      }
      case REASSIGN -> table.reassign();
    }
  }

  private static void migrate(ComparedTable table, String... steps) throws SQLException {
    for (String step : steps) {
      table.asOwner(step);
      table.check();
    }
  }

  private void rename(ComparedTable table, Act act) throws SQLException {
    String name = drawName();
    if (act == Act.RENAME_VALUE) {
      table.asOwner("alter table @t rename @v to " + name);
      table.value = name;
    } else if (act == Act.RENAME_KEY) {
      table.asOwner("alter table @t rename @k to " + name);
      table.by.set(0, name);
    } else {
      table.asOwner("alter table @t rename to " + name);
      table.name = name;
    }
    table.check();
    if (act == Act.RENAME_TABLE) {
      table.frontAgain();
    } else {
      table.alter();
    }
  }

  /** The table becomes a partition of one with its name, and in the end is itself again. */
  private static void partition(ComparedTable table) throws SQLException {
    String rest = table.schema + ".rest";
    migrate(
        table,
        """
        alter table @t rename to rest; create table @t (like %1$s) partition by list (@k);
        alter table @t attach partition %1$s default
        """
            .formatted(rest));
    table.mendAndCheck();
    table.asOwner("delete from @t where @k = 1");
    migrate(
        table,
        """
        create table one (like @t); insert into one(@k, @v) values (1, 1);
        alter table @t attach partition one for values in (1)
        """,
        "truncate one; insert into one(@k, @v) values (1, 2)",
        "alter table @t detach partition one",
        "alter table @t detach partition %1$s; drop table @t, one; alter table %1$s rename to %2$s"
            .formatted(rest, table.name));
  }

  private static void restore(ComparedTable table, boolean frontsAgain, String... options)
      throws SQLException {
    server.runClient(
        "pg_dump",
        Stream.concat(Stream.of(options), Stream.of("-f", "dump.sql", table.database))
            .toArray(String[]::new));
    if (frontsAgain) {
      table.frontAgain();
      table.mendAndCheck();
    }
    table.compareAroundCommits(false);
    table.asOwner("truncate @t");
    server.runClient("psql", "-X", "-f", "dump.sql", table.database);
    table.check();
  }

  private String drawName() {
    List<String> pool = random.nextBoolean() ? ODD_NAMES : keywords;
    String name = pool.get(random.nextInt(pool.size()));
    return drawn.add(name) ? quoted(name) : drawName();
  }

  private static String quoted(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
