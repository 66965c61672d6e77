package dev.rangefence.front;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The two schemas in a fronted database. The fronting role owns {@code rangefence_front}, which has
 * the state and all that writers and cache servers run. A superuser owns {@code rangefence_guard},
 * which has all that the event triggers run. Neither calls the other (F9, F13).
 */
public final class Schemas {
  /** Why the tables of a database that 0.4.0 has fronted are not served from memory. */
  static final String OUTDATED =
      "release 0.4.0 made its triggers, so a superuser must run 'rangefence front setup' again";

  static final String NO_FENCE =
      "a fail-over could leave reads stale, until a superuser has run this release's 'rangefence"
          + " front setup'";

  static final String LOSES_KEYS =
      "an early build of 0.4.1 made its triggers, so a superuser must run 'rangefence front setup'"
          + " again";

  /**
   * Supabase's library skips an event trigger for each superuser but its function's owner, though
   * the catalog shows it as enabled. It spares other roles only if a superuser is that owner.
   */
  private static final String SKIPPED =
      """
      select pg_catalog.format('supautils hides the DDL of the superuser %s from the event triggers', r.oid::regrole)
      from pg_event_trigger join pg_proc p on p.oid = evtfoid join pg_roles r on rolsuper and r.oid <> proowner
      where evtname = 'rangefence_after_ddl' and (current_setting('supautils.reserved_roles', true) is not null
        or current_setting('supautils.privileged_role', true) is not null)
      order by r.oid limit 1
      """;

  private static final String FORMAT = script("format");

  private Schemas() {}

  /**
   * The one statement that a superuser runs to let {@code role} front tables. Run again, it makes
   * both schemas and all triggers anew, from any format up to this one.
   */
  public static String guardFor(String role) {
    if (role.contains("$setup")) {
      throw new IllegalArgumentException("a role's name cannot contain $setup");
    }
    String inBoth = scripts("generations", "fence", "tables", "privileges");
    return script("setup")
        .formatted(
            "E'" + role.replace("\\", "\\\\").replace("'", "''") + "'",
            script("upgrade"),
            FORMAT,
            "set local search_path = rangefence_front, pg_temp;\n"
                + scripts("state")
                + inBoth
                + scripts("unanswered", "posts", "writers", "commands", "relay", "leases", "reads")
                + scripts("shortcuts", "succession"),
            "set local search_path = rangefence_guard, pg_temp;\n"
                + inBoth
                + scripts("ddl", "guard"));
  }

  /** It leaves out comments, so that the statement fits into one argument, as of psql -c. */
  private static String scripts(String... names) {
    return Stream.of(names)
        .flatMap(name -> script(name).lines())
        .filter(line -> !line.startsWith("--"))
        .collect(joining("\n", "\n", "\n"));
  }

  /** Two expressions are needed both in the schemas and where there are none. */
  static String script(String name) {
    return text(name).replace("{run}", expression("run")).replace("{origin}", expression("origin"));
  }

  private static String expression(String name) {
    return text(name).replaceFirst("--.*\n", "").strip();
  }

  private static String text(String name) {
    try (InputStream text = requireNonNull(Schemas.class.getResourceAsStream(name + ".sql"))) {
      return new String(text.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether the schemas are those of 0.4.0, which can be read through, but may miss a commit. */
  static boolean isOutdated(Session session) throws SQLException {
    return format(session) == 1;
  }

  /**
   * Whether the routines are the first of format 2, which lose the keys of restricted writers. Only
   * they have this function, and a dump of them brings it back.
   */
  static boolean losesKeys(Session session) throws SQLException {
    return session.text("select to_regproc('rangefence_front.enqueue_replicated')").isPresent();
  }

  /** Whether the routines are those of 0.4.1, whose values a JSON parser may round. */
  static boolean spellsBigNumbersAsNumbers(Session session) throws SQLException {
    return session.text("select to_regproc('rangefence_front.value_expression')").isEmpty();
  }

  /** Why some role's DDL would fire none of our event triggers. */
  static Optional<String> skippedGuard(Session session) throws SQLException {
    return session.text(SKIPPED);
  }

  private static int format(Session session) throws SQLException {
    return Integer.parseInt(session.text(FORMAT).orElseThrow());
  }

  /**
   * Throws if the schemas are a later release's, or if this session would run another role's code.
   * A relay of another role could not be woken by writers either.
   */
  static void check(Session session) throws SQLException {
    Optional<String> objection =
        format(session) < 0
            ? Optional.of("the schema rangefence_front was not made by this release")
            : session.text(
                """
                select pg_catalog.format('log in as %s, the role that fronts this database', nspowner::regrole)
                from pg_namespace where nspname = 'rangefence_front' and pg_get_userbyid(nspowner) <> session_user
                """);
    if (objection.isPresent()) {
      throw new SQLException(objection.get(), Session.WRONG_SCHEMA);
    }
  }
}
