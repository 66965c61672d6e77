package dev.rangefence.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** Checks that a database can keep the promises, and creates or upgrades the schema. */
final class Schema {
  private static final int FORMAT = 1;

  /** The revision of {@code routines.sql}, kept as the schema's comment. The first had none. */
  private static final int ROUTINES = 2;

  private static final int OLDEST_SERVER = 14;

  /** Any fixed number: it makes nodes that start together create the tables once. */
  private static final long CREATION_LOCK = 0x52464e43_00000000L;

  private Schema() {}

  static void prepare(Connection connection, String cluster) throws SQLException {
    checkServer(connection);
    // Most starts take no lock, so a node that stalls while it starts holds up no other.
    if (routinesIn(connection) < ROUTINES) {
      connection.setAutoCommit(false);
      execute(connection, "set transaction isolation level read committed");
      first(connection, "select pg_advisory_xact_lock(" + CREATION_LOCK + ")");
      bringUpToDate(connection, cluster);
      connection.commit();
      connection.setAutoCommit(true);
    }
    checkTables(connection, cluster);
  }

  /** Returns 0 if there are no tables yet. */
  private static int routinesIn(Connection connection) throws SQLException {
    return Integer.parseInt(
        first(
            connection,
            """
            select coalesce(max(coalesce(substring(obj_description(n.oid, 'pg_namespace')
              from '^routines ([0-9]{1,9})$')::int, 1)), 0)
            from pg_namespace n join pg_class c on c.relnamespace = n.oid
            where nspname = 'rangefence' and relname = 'meta'
            """));
  }

  private static void bringUpToDate(Connection connection, String cluster) throws SQLException {
    int found = routinesIn(connection);
    if (found == 0) {
      createTables(connection, cluster);
    }
    if (found < ROUTINES) {
      checkTables(connection, cluster);
      execute(connection, script("routines.sql"));
      execute(connection, "comment on schema rangefence is 'routines " + ROUTINES + "'");
    }
  }

  private static void checkServer(Connection connection) throws SQLException {
    require(
        connection.getMetaData().getDatabaseMajorVersion() >= OLDEST_SERVER,
        "it is older than version " + OLDEST_SERVER);
    require(
        first(connection, "select pg_is_in_recovery()").equals("f"),
        "it is a standby, whose reads may be stale; name the primary");
    for (String setting : List.of("fsync", "full_page_writes", "synchronous_commit")) {
      require(
          !first(connection, "show " + setting).equals("off"),
          setting + " is off, so a crash could lose acknowledged writes");
    }
  }

  private static void checkTables(Connection connection, String cluster) throws SQLException {
    String format = first(connection, "select format from rangefence.meta");
    require(
        format.equals(String.valueOf(FORMAT)),
        "its tables are in format " + format + ", and this release knows format " + FORMAT);
    String owner = first(connection, "select cluster from rangefence.meta");
    require(
        owner.equals(cluster),
        "its tables belong to cluster '" + owner + "', not to '" + cluster + "'");
    String unlogged =
        "select count(*) from pg_class"
            + " where relnamespace = 'rangefence'::regnamespace and relpersistence <> 'p'";
    require(
        first(connection, unlogged).equals("0"),
        "a table in schema rangefence is unlogged, so a crash would empty it");
    String triggers =
        "select count(*) from pg_trigger where tgname = 'refuse_bypass' and tgenabled <> 'D'"
            + " and tgrelid in ('rangefence.objects'::regclass, 'rangefence.guards'::regclass)";
    require(
        first(connection, triggers).equals("2"),
        "a refuse_bypass trigger is off, so a write could bypass the cache");
  }

  private static void createTables(Connection connection, String cluster) throws SQLException {
    execute(connection, script("tables.sql"));
    try (PreparedStatement insert =
        connection.prepareStatement("insert into rangefence.meta values (?, ?, 0)")) {
      insert.setInt(1, FORMAT);
      insert.setString(2, cluster);
      insert.execute();
    }
  }

  private static String script(String name) {
    try (InputStream script = requireNonNull(Schema.class.getResourceAsStream(name))) {
      return new String(script.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static String first(Connection connection, String query) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      return rows.next() ? rows.getString(1) : "";
    }
  }

  private static void require(boolean fit, String otherwise) {
    if (!fit) {
      throw new UnfitDatabaseException("cannot use this PostgreSQL database: " + otherwise);
    }
  }
}
