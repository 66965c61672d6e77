package dev.rangefence.front;

import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.time.Clock;
import dev.rangefence.postgres.Primary;
import dev.rangefence.store.FrontedStore.Register;
import dev.rangefence.store.FrontedStore.Standing;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An operator's commands. Each is one transaction, and one runs at a time in a database. */
public final class FrontAdmin implements AutoCloseable {
  /**
   * @param key the form of its keys
   * @param problem why it is not served from memory, or null if it is
   */
  public record Table(
      String name, String table, String key, List<String> columns, @Nullable String problem) {}

  /**
   * @param relay the name of the cache server that is the relay, if one is
   */
  public record Status(@Nullable String relay, List<Table> tables) {}

  /** A command was not carried out. The message says why. */
  public static final class Refused extends RuntimeException {
    Refused(String message, @Nullable Throwable cause) {
      super(message, cause);
    }
  }

  private interface Step {
    void run() throws SQLException;
  }

  private static final String NO_PRIVILEGE = "42501";
  private static final String ONE_HOST = " Give --front only the host that is to be the primary.";
  private static final int SILENCE_MILLIS = 70_000;

  /** An array of names as SQL reads them, folded to small letters unless quoted, or null. */
  private static final String NAMES =
      """
      (select array(select array_to_string(parse_ident(part), '.') from unnest(parts) part)::name[]
        from (select ?::text[] parts) given where parts is not null)
      """;

  private final Primary address;
  private final Session session;

  public FrontAdmin(String url) {
    this.address = new Primary(url, false);
    this.session = new Session(address.source());
  }

  /**
   * Fronts a table. The table and its columns are spelled as in SQL.
   *
   * @param columns those of the value
   */
  public void add(String name, String table, List<String> by, List<String> columns) {
    define("add", name, table, by, columns);
  }

  /** Changes a name's table, key or value. What is null stays. */
  public void alter(
      String name,
      @Nullable String table,
      @Nullable List<String> by,
      @Nullable List<String> columns) {
    define("alter_name", name, table, by, columns);
  }

  private void define(
      String routine,
      String name,
      @Nullable String table,
      @Nullable List<String> by,
      @Nullable List<String> columns) {
    transact(() -> {
      install();
      if (routine.equals("add")) {
        passFence();
      }
      if (Schemas.spellsBigNumbersAsNumbers(session)) {
        // Setting up unasked would change the values of the names that exist.
        throw new Refused(
            "nothing was changed, since an earlier release set this database up, and would give a"
                + " bigint as a JSON number. Take the changelog's steps, and have a superuser run"
                + " 'rangefence front setup' again",
            null);
      }
      session.run(
          "select rangefence_front.%s(?, ?::text::regclass, %s, %s)"
              .formatted(routine, NAMES, NAMES),
          name,
          table,
          by == null ? null : by.toArray(String[]::new),
          columns == null ? null : columns.toArray(String[]::new));
    });
  }

  private void install() throws SQLException {
    if (!isGuarded() || !exists("rangefence_front")) {
      setUp("DDL could go unseen without three event triggers");
    }
  }

  /** It asks the catalog, since a schema with no event triggers could be anybody's. */
  private boolean isGuarded() throws SQLException {
    return isTrue(
        """
        3 = (select count(*) from pg_event_trigger
          where evtenabled = 'A' and evtname in
            ('rangefence_before_ddl', 'rangefence_after_drop', 'rangefence_after_ddl'))
        """);
  }

  private void setUp(String why) throws SQLException {
    String role = session.text("select session_user").orElseThrow();
    try {
      session.run(Schemas.guardFor(role));
    } catch (SQLException e) {
      if (!NO_PRIVILEGE.equals(e.getSQLState())) {
        throw e;
      }
      throw new Refused(
          """
          nothing was changed, since %s. Have a \
          superuser run the statement that this prints, in the same database, and then repeat \
          the command:

            rangefence front setup --role '%s'\
          """
              .formatted(why, role.replace("'", "'\\''")),
          e);
    }
  }

  /** Has reads of the table go to the database, and its writers no longer wait. */
  public void pause(String name) {
    transact(() -> {
      passFence();
      session.run("select rangefence_front.pause(?)", name);
    });
  }

  /** Undoes {@link #pause}, and mends triggers that are missing or disabled. */
  public void resume(String name) {
    transact(() -> {
      if (exists("rangefence_front")) {
        install();
      }
      passFence();
      session.run("select rangefence_front.resume(?)", name);
    });
  }

  /** For the commands that change no value. A new cluster needs one before it releases anything. */
  private void passFence() throws SQLException {
    session.run("set local rangefence_front.unfenced = on");
  }

  /** Makes the address's one primary the database that a cluster reads, and releases it (F15). */
  public void release(Register cluster, Clock clock) {
    PrimaryRecord record = new PrimaryRecord(clock);
    record.use(cluster);
    release(record, solePrimary(false));
  }

  private void release(PrimaryRecord record, String host) {
    try (Connection database = address.open(host)) {
      Sight sight = fenced(Sight.of(database));
      record.replace(record.read(), database, sight, host);
      record.release(database, sight, Thread::sleep);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Refused("interrupted", e);
    } catch (SQLException e) {
      throw new Refused(Session.describe(e), e);
    }
  }

  /**
   * Follows {@link #add} and {@link #resume}. A new cluster takes over the database of one that has
   * gone. A database that was set up beside the one that the cluster reads waits for its release.
   */
  public void introduce(Register cluster, Clock clock) {
    PrimaryRecord record = new PrimaryRecord(clock);
    record.use(cluster);
    boolean takesOver;
    boolean isInUse;
    try (session) {
      PrimaryRecord.Reading reading = record.read();
      Recorded recorded = reading.recorded();
      Sight sight = session.sight();
      if (recorded != null && recorded.run() != sight.run() && sight.wasNeverHeld()) {
        session.run(Session.writing("rangefence_front.retire()"));
      }
      isInUse = sight.takesWrites();
      takesOver =
          recorded == null
              && sight.isHeldByAnother(reading.cluster())
              && isTrue("rangefence_front.relay_pid() is null");
    } catch (SQLException e) {
      throw new Refused(Session.describe(e), e);
    }
    if (takesOver) {
      release(record, solePrimary(isInUse));
    }
  }

  /** Releases the address's one primary on the operator's word that no cluster reads another. */
  public void releaseWithoutCluster() {
    address.prefer(solePrimary(false));
    try (session) {
      fenced(session.sight());
      session.run(Session.writing("rangefence_front.release()"));
    } catch (SQLException e) {
      throw new Refused(Session.describe(e), e);
    }
  }

  private static Sight fenced(Sight sight) {
    if (!sight.hasFence() || !sight.isPrimary()) {
      throw new Refused(
          "nothing was changed: log in at the primary as the fronting role, after a superuser has"
              + " run this release's 'rangefence front setup' there",
          null);
    }
    return sight;
  }

  /** A host that does not answer could be the one that is meant. */
  private String solePrimary(boolean passesOverSilence) {
    List<String> primaries = new ArrayList<>();
    for (String host : address.hosts()) {
      try (Connection database = address.open(host)) {
        if (Sight.of(database).isPrimary()) {
          primaries.add(host);
        }
      } catch (SQLException e) {
        if (passesOverSilence) {
          continue;
        }
        throw new Refused(
            "nothing was changed, since %s does not answer: %s%s"
                .formatted(host, Session.describe(e), address.hosts().size() > 1 ? ONE_HOST : ""),
            e);
      }
    }
    if (primaries.size() != 1) {
      throw new Refused(
          primaries.isEmpty()
              ? "nothing was changed, since the address leads to no primary"
              : "nothing was changed, since %s each answer as the primary.%s"
                  .formatted(String.join(" and ", primaries), ONE_HOST),
          null);
    }
    return primaries.getFirst();
  }

  /** The set-up stays, so that the next {@link #add} needs no superuser. */
  public void remove(String name) {
    transact(() -> session.run("select rangefence_front.remove(?)", name));
  }

  /** Drops both schemas and the event triggers, if no table is fronted. */
  public void uninstall() {
    transact(() -> {
      if (!exists("rangefence_front")) {
        throw new Refused("this database has nothing of Rangefence's fronting", null);
      }
      Optional<String> names =
          session.text("select string_agg(name, ', ' order by name) from rangefence_front.fronted");
      if (names.isPresent()) {
        throw new Refused("nothing was changed, so first remove " + names.get(), null);
      }
      // Other DDL takes that lock before any other of ours.
      session.run("lock table rangefence_front.open_ddl; drop schema rangefence_front cascade");
      // The guard has removed itself, unless its event triggers are off.
      if (isTrue("has_schema_privilege(to_regnamespace('rangefence_guard'), 'usage')")) {
        session.run("select rangefence_guard.uninstall()");
      }
    });
  }

  public Status status() {
    try (session) {
      if (!exists("rangefence_front")) {
        return new Status(null, List.of());
      }
      Standing standing = FrontedDatabase.standing(session, null);
      boolean outdated = Schemas.isOutdated(session);
      Optional<String> relay =
          outdated
              ? Optional.empty()
              : session.text(
                  "select server from rangefence_front.relay where pid ="
                      + " rangefence_front.relay_pid()");
      return new Status(
          relay.orElse(null),
          session.query(
              """
              select name, quote_ident(schema_name) || '.' || quote_ident(table_name),
                array_to_string(key_columns, '/'), value_columns::text[]
              from %s.fronted order by name
              """
                  .formatted(outdated ? "rangefence_guard" : "rangefence_front"),
              executed -> readTables(executed.getResultSet(), standing)));
    } catch (SQLException e) {
      throw new Refused(Session.describe(e), e);
    }
  }

  private static List<Table> readTables(ResultSet rows, Standing standing) throws SQLException {
    List<Table> tables = new ArrayList<>();
    while (rows.next()) {
      String name = rows.getString(1);
      tables.add(
          new Table(
              name,
              rows.getString(2),
              Fronted.PREFIX + name + "/" + rows.getString(3),
              List.of((String[]) rows.getArray(4).getArray()),
              standing.problems().get(name)));
    }
    return tables;
  }

  private boolean exists(String schema) throws SQLException {
    return session.text("select to_regnamespace(?::text)", schema).isPresent();
  }

  private boolean isTrue(String condition) throws SQLException {
    return session.text("select 1 where " + condition).isPresent();
  }

  /**
   * The table's users queue behind a command that waits for its lock, so that gives up soon. But
   * thousands of partitions take longer than a cache server's statements may.
   */
  private void begin() throws SQLException {
    session.query(
        "begin; set local lock_timeout = '5s'; set local statement_timeout = '60s';"
            + " set local exit_on_error = off",
        executed -> {
          executed.getConnection().setNetworkTimeout(Runnable::run, SILENCE_MILLIS);
          return true;
        });
  }

  private void transact(Step step) {
    try (session) {
      begin();
      if (Schemas.isOutdated(session)) {
        setUp("release 0.4.0 made the schemas in this database");
      } else if (exists("rangefence_front")) {
        session.run("lock table rangefence_front.command_lock in share update exclusive mode");
      }
      step.run();
      session.run("commit");
    } catch (SQLException e) {
      throw new Refused(Session.describe(e), e);
    }
  }

  @Override
  public void close() {
    session.close();
  }
}
