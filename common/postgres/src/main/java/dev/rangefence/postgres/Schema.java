package dev.rangefence.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.rangefence.core.link.ClusterId;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that a database can keep the promises, and creates or migrates the schema. */
final class Schema {
  static final int FORMAT = 2;
  static final String UNFIT = "cannot use this PostgreSQL database: ";
  static final String INCOMPLETE =
      "schema rangefence is missing or incomplete. Check that the store's address names the"
          + " cluster's database. If it does, restore the schema, or let its restore finish";

  /**
   * The revision of the routines, kept as the schema's comment. The first had none. A restore can
   * replace the routines and leave the schema, so from 13 on a routine's own comment counts.
   */
  private static final int ROUTINES = 17;

  private static final int FIRST_COUNTING_ROUTINES = 9;

  private static final List<String> ROUTINE_SCRIPTS =
      List.of("bypass.sql", "guards.sql", "history.sql", "listing.sql", "standbys.sql");

  /** The error with which a script refuses tables. */
  private static final String NOT_WHOLE = "RF002";

  private static final String WITNESSED =
      "select 1 from pg_attribute"
          + " where attrelid = 'rangefence.meta'::regclass and attname = 'awaited_origin'";

  private static final int OLDEST_SERVER = 14;

  /** By major version. Earlier releases skip the standby until their checkpointer has started. */
  private static final Map<Integer, Integer> OLDEST_WITH_STANDBY =
      Map.of(14, 18, 15, 13, 16, 9, 17, 5);

  /** The errors of a node that was not the first to create the schema. */
  private static final Set<String> TAKEN = Set.of("23505", "42P06");

  private Schema() {}

  /**
   * @param id for tables that are made or migrated now
   * @param mayCreate false once the node runs, when missing tables may be about to be restored
   * @return false if there are no tables, and it may not create them
   */
  static boolean prepare(Connection connection, String cluster, ClusterId id, boolean mayCreate)
      throws SQLException {
    checkServer(connection);
    // Most starts take no lock, so a node that stalls while it starts holds up no other.
    int routines = routinesIn(connection);
    if (routines == 0 && !mayCreate) {
      return false;
    } else if (routines < ROUTINES) {
      bringUpToDate(connection, cluster, id, mayCreate);
    }
    int format = checkTables(connection, cluster);
    require(format == FORMAT, unknownFormat(format));
    return true;
  }

  /** Like {@link #prepare} in a running node, but does not trust the schema's comment. */
  static void upgrade(Connection connection, String cluster, ClusterId id) throws SQLException {
    checkServer(connection);
    bringUpToDate(connection, cluster, id, false);
  }

  static boolean exists(Connection connection) throws SQLException {
    return routinesIn(connection) > 0;
  }

  static String unknownFormat(int format) {
    return "its tables are in format " + format + ", and this release knows up to " + FORMAT;
  }

  /**
   * All of it is one transaction, so a failure leaves the old format whole. After one, the caller
   * closes the connection.
   */
  private static void bringUpToDate(
      Connection connection, String cluster, ClusterId id, boolean mayCreate) throws SQLException {
    inOneTransaction(connection, () -> migrate(connection, cluster, id, mayCreate));
  }

  /** Records whether tables that are new or reloaded have all their rows. It reads every row. */
  static void countRows(Connection connection, String cluster) throws SQLException {
    inOneTransaction(
        connection,
        () -> {
          awaitTurn(connection);
          // A restore that has begun since the look must not be counted halfway.
          execute(connection, "lock rangefence.objects, rangefence.slots in row exclusive mode");
          checkTables(connection, cluster);
          refuseOldDumpInDoubt(connection);
          checkWith(connection, "count-rows.sql");
        });
  }

  @FunctionalInterface
  private interface Work {
    void run() throws SQLException;
  }

  /** An index on a large table, or a count of it, takes its time. */
  private static void inOneTransaction(Connection connection, Work work) throws SQLException {
    int patience = connection.getNetworkTimeout();
    connection.setNetworkTimeout(Runnable::run, 0);
    connection.setAutoCommit(false);
    execute(
        connection,
        """
        set transaction isolation level read committed, read write;
        set local statement_timeout = 0; set local lock_timeout = 0;
        set local idle_in_transaction_session_timeout = '10s';
        select set_config(name, '0', true) from pg_settings where name = 'transaction_timeout'
        """);
    work.run();
    connection.commit();
    connection.setAutoCommit(true);
    connection.setNetworkTimeout(Runnable::run, patience);
  }

  private static void migrate(
      Connection connection, String cluster, ClusterId id, boolean mayCreate) throws SQLException {
    if (!exists(connection)) {
      require(mayCreate, INCOMPLETE);
      create(connection, cluster, id);
    }
    awaitTurn(connection);
    int routines = routinesIn(connection);
    int format = checkTables(connection, cluster);
    refuseOldDumpInDoubt(connection);
    if (format == 1) {
      execute(connection, script("from-format-1.sql"));
      update(
          connection,
          "update rangefence.meta set format = 2, cluster = ?, cluster_id = ?",
          cluster,
          id);
    }
    boolean unwitnessed = first(connection, WITNESSED).isEmpty();
    if (unwitnessed) {
      checkWith(connection, "witnesses.sql");
    }
    if (unwitnessed || routines < ROUTINES) {
      // Each call that changes anything locks this first, so none runs on across the change.
      execute(connection, "lock rangefence.guards in share mode");
      for (String name : ROUTINE_SCRIPTS) {
        execute(connection, script(name));
      }
      for (String bearer : List.of("schema rangefence", "function rangefence.lock_id()")) {
        execute(connection, "comment on " + bearer + " is 'routines " + ROUTINES + "'");
      }
    }
  }

  /** Of nodes that start together, the others wait here until the first has committed. */
  private static void create(Connection connection, String cluster, ClusterId id)
      throws SQLException {
    Savepoint before = connection.setSavepoint();
    try {
      execute(connection, "create schema rangefence");
    } catch (SQLException e) {
      connection.rollback(before);
      if (TAKEN.contains(e.getSQLState()) && exists(connection)) {
        return;
      }
      throw e;
    } finally {
      connection.releaseSavepoint(before);
    }
    execute(connection, script("bypass.sql"));
    execute(connection, script("tables.sql"));
    update(connection, "insert into rangefence.meta values (2, ?, 0, ?)", cluster, id);
  }

  /** One node at a time. The lock needs a right on the table, and holds up no read or write. */
  private static void awaitTurn(Connection connection) throws SQLException {
    execute(connection, "lock rangefence.meta in share update exclusive mode");
  }

  /** Tables with today's routines and no numbers are those whose operator has deleted them. */
  private static void refuseOldDumpInDoubt(Connection connection) throws SQLException {
    if (routinesIn(connection) < FIRST_COUNTING_ROUTINES) {
      checkWith(connection, "old-dump.sql");
    }
  }

  private static void checkWith(Connection connection, String name) throws SQLException {
    try {
      execute(connection, script(name));
    } catch (SQLException e) {
      require(!NOT_WHOLE.equals(e.getSQLState()), NotApplied.describe(e));
      throw e;
    }
  }

  /** Returns 0 if there are no tables yet. */
  private static int routinesIn(Connection connection) throws SQLException {
    return Integer.parseInt(
        first(
            connection,
            """
            select coalesce(max(coalesce(case when of_schema >= 13
              then substring(obj_description(p.oid, 'pg_proc') from %1$s)::int else of_schema end, 1)), 0)
            from pg_namespace n join pg_class c on c.relnamespace = n.oid
              left join pg_proc p on pronamespace = n.oid and proname = 'lock_id',
              cast(substring(obj_description(n.oid, 'pg_namespace') from %1$s) as int) of_schema
            where nspname = 'rangefence' and relname = 'meta'
            """
                .formatted("'^routines ([0-9]{1,9})$'")));
  }

  private static void checkServer(Connection connection) throws SQLException {
    int major = connection.getMetaData().getDatabaseMajorVersion();
    require(major >= OLDEST_SERVER, "it is older than version " + OLDEST_SERVER);
    if (!first(connection, "show synchronous_standby_names").isEmpty()) {
      checkReleaseForStandby(connection);
      require(
          !first(connection, "show max_wal_senders").equals("0"),
          "max_wal_senders is 0, so no commit would wait for the synchronous standby");
    }
    for (String setting : List.of("fsync", "full_page_writes", "synchronous_commit")) {
      require(
          !first(connection, "show " + setting).equals("off"),
          setting + " is off, so a crash could lose acknowledged writes");
    }
  }

  static void checkReleaseForStandby(Connection connection) throws SQLException {
    int major = connection.getMetaData().getDatabaseMajorVersion();
    require(
        alwaysAwaitsStandby(major, connection.getMetaData().getDatabaseMinorVersion()),
        "after a restart it can confirm commits that its standby lacks; update it to %d.%d or later"
            .formatted(major, OLDEST_WITH_STANDBY.get(major)));
  }

  static boolean alwaysAwaitsStandby(int major, int minor) {
    return minor >= OLDEST_WITH_STANDBY.getOrDefault(major, 0);
  }

  /** Returns their format, which this release can read or migrate. */
  private static int checkTables(Connection connection, String cluster) throws SQLException {
    String found = first(connection, "select format from rangefence.meta");
    require(!found.isEmpty(), INCOMPLETE);
    int format = Integer.parseInt(found);
    require(format >= 1 && format <= FORMAT, unknownFormat(format));
    String owner = first(connection, "select cluster from rangefence.meta");
    require(
        owner.equals(cluster),
        "its tables belong to cluster '" + owner + "', not to '" + cluster + "'");
    String defect = first(connection, "select " + Defects.OF_ANY_FORMAT);
    require(defect.isEmpty(), defect);
    return format;
  }

  private static String script(String name) {
    try (InputStream script = requireNonNull(Schema.class.getResourceAsStream(name))) {
      return new String(script.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void update(Connection connection, String sql, String cluster, ClusterId id)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setString(1, cluster);
      statement.setString(2, id.toString());
      statement.execute();
    }
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** The query's first value, which is empty if it is null or there is none. */
  private static String first(Connection connection, String query) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      return rows.next() && rows.getString(1) != null ? rows.getString(1) : "";
    }
  }

  private static void require(boolean fit, String otherwise) {
    if (!fit) {
      throw new UnfitDatabaseException(UNFIT + otherwise);
    }
  }
}
