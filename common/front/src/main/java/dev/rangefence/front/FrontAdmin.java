package dev.rangefence.front;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.rangefence.core.internal.Fronted;
import dev.rangefence.postgres.Primary;
import dev.rangefence.store.FrontedStore.Standing;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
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

  static final String EVENT_TRIGGERS =
      """
      drop event trigger if exists rangefence_before_ddl, rangefence_after_ddl;
      create event trigger rangefence_before_ddl on ddl_command_start execute function rangefence_front.before_ddl();
      create event trigger rangefence_after_ddl on ddl_command_end execute function rangefence_front.after_ddl();
      alter event trigger rangefence_before_ddl enable always;
      alter event trigger rangefence_after_ddl enable always;\
      """;

  private static final String FORMAT = "Rangefence's fronted tables, format 1";
  private static final String NO_PRIVILEGE = "42501";
  private static final List<String> SCRIPTS =
      List.of("generations", "writers", "tables", "ddl", "commands", "relay", "reads");

  /** An array of names as SQL reads them: folded to small letters, unless they are quoted. */
  private static final String NAMES =
      "array(select array_to_string(parse_ident(part), '.') from unnest(?::text[]) part)::name[]";

  private final Session session;

  public FrontAdmin(String url) {
    this.session = new Session(Primary.at(url, false));
  }

  /**
   * Fronts a table. The table and its columns are spelled as in SQL.
   *
   * @param columns those of the value; if empty, all that the table has now
   */
  public void add(String name, String table, List<String> by, List<String> columns) {
    Step add =
        () ->
            session.run(
                "select rangefence_front.add(?, ?::text::regclass, " + NAMES + ", " + NAMES + ")",
                name,
                table,
                by.toArray(String[]::new),
                columns.toArray(String[]::new));
    transact(() -> {
      if (!isInstalled()) {
        install();
      }
      if (!isTrue("rangefence_front.has_event_triggers()")) {
        createEventTriggers();
      }
      add.run();
    });
  }

  private void install() throws SQLException {
    if (!isTrue("current_setting('server_version_num')::int >= 150000")) {
      throw new Refused("fronting needs PostgreSQL 15 or later", null);
    } else if (!isTrue("current_setting('server_encoding') = 'UTF8'")) {
      throw new Refused("fronting needs a database whose encoding is UTF8", null);
    }
    session.run(
        """
        create schema rangefence_front;
        comment on schema rangefence_front is $$%s$$;
        set local search_path = rangefence_front, pg_temp
        """
            .formatted(FORMAT));
    for (String script : SCRIPTS) {
      try (InputStream text =
          requireNonNull(FrontAdmin.class.getResourceAsStream(script + ".sql"))) {
        // The database splits it into statements, which the driver does wrongly.
        session.run(
            "select set_config('rangefence_front.script', ?, true)",
            new String(text.readAllBytes(), UTF_8));
        session.run("do $$ begin execute current_setting('rangefence_front.script'); end $$");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    session.run("set local search_path to default");
  }

  /** If that is not allowed, it commits the schema, whose functions the superuser will need. */
  private void createEventTriggers() throws SQLException {
    try {
      session.run("savepoint bare; " + EVENT_TRIGGERS);
    } catch (SQLException e) {
      if (!NO_PRIVILEGE.equals(e.getSQLState())) {
        throw e;
      }
      session.run("rollback to bare; commit");
      throw new Refused(
          "no table was fronted, since DDL could go unseen without two event triggers. Have a"
              + " superuser run this in the same database, and then repeat the command:\n\n"
              + EVENT_TRIGGERS,
          e);
    }
  }

  /** Has reads of the table go to the database, and its writers no longer wait. */
  public void pause(String name) {
    transact(() -> session.run("select rangefence_front.pause(?)", name));
  }

  /** Undoes {@link #pause}, and mends triggers that are missing or disabled. */
  public void resume(String name) {
    transact(() -> {
      if (!isTrue("rangefence_front.has_event_triggers()")) {
        createEventTriggers();
      }
      session.run("select rangefence_front.resume(?)", name);
    });
  }

  /** With the last table go the schema and the event triggers. So does what a refusal has left. */
  public void remove(String name) {
    String isEmpty = "not exists (select from rangefence_front.fronted)";
    transact(() -> {
      if (!isInstalled()) {
        throw new Refused(Session.NOTHING_FRONTED, null);
      } else if (!isTrue(isEmpty)) {
        session.run("select rangefence_front.remove(?)", name);
      }
      if (isTrue(isEmpty)) {
        session.run("drop schema rangefence_front cascade");
      }
    });
  }

  public Status status() {
    try (session) {
      if (!isInstalled()) {
        return new Status(null, List.of());
      }
      Standing standing = FrontedDatabase.standing(session, null);
      Optional<String> relay =
          session.text(
              "select server from rangefence_front.relay, rangefence_front.own_locks where objid ="
                  + " 1");
      return new Status(
          relay.orElse(null),
          session.query(
              """
              select name, rangefence_front.table_of(f), array_to_string(key_columns, '/'), value_columns::text[]
              from rangefence_front.fronted f order by name
              """,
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

  private boolean isInstalled() throws SQLException {
    Optional<String> format =
        session.text(
            "select coalesce(obj_description(oid, 'pg_namespace'), '') from pg_namespace"
                + " where nspname = 'rangefence_front'");
    if (format.isPresent() && !format.get().equals(FORMAT)) {
      throw new Refused("the schema rangefence_front was not made by this release", null);
    }
    return format.isPresent();
  }

  private boolean isTrue(String condition) throws SQLException {
    return session.text("select 1 where " + condition).isPresent();
  }

  /** The table's users queue behind a command that waits for its lock, so that gives up soon. */
  private void transact(Step step) {
    try (session) {
      session.run(
          "begin; set local lock_timeout = '5s'; select pg_advisory_xact_lock(1380339200, 4)");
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
