package dev.rangefence.front;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.Optional;

/**
 * The two schemas in a fronted database. A superuser owns {@code rangefence_guard}, which has all
 * that the event triggers run. The fronting role owns {@code rangefence_front}, which has all that
 * writers and cache servers run. The second calls the first, and never the reverse (F9).
 */
public final class Schemas {
  private static final String FORMAT = "Rangefence's fronted tables, format 1";

  private Schemas() {}

  /**
   * The one statement that a superuser runs to let {@code role} front tables. Run again, it mends
   * the event triggers.
   */
  public static String guardFor(String role) {
    if (role.contains("$setup")) {
      throw new IllegalArgumentException("a role's name cannot contain $setup");
    }
    return script("setup")
        .formatted(
            "E'" + role.replace("\\", "\\\\").replace("'", "''") + "'",
            creating("rangefence_guard", "", "generations", "tables", "ddl", "grants"));
  }

  /** The statement by which the fronting role makes its own schema. */
  static String front() {
    return "do $setup$ begin execute $schema$%s$schema$; end $setup$"
        .formatted(
            creating(
                "rangefence_front", "rangefence_guard, ", "writers", "commands", "relay", "reads"));
  }

  private static String creating(String schema, String calls, String... scripts) {
    StringBuilder text =
        new StringBuilder(
            """
            create schema %1$s;
            comment on schema %1$s is $$%2$s$$;
            set local search_path = %1$s, %3$spg_temp;
            """
                .formatted(schema, FORMAT, calls));
    for (String name : scripts) {
      text.append('\n').append(script(name));
    }
    return text.append("set local search_path to default;\n").toString();
  }

  private static String script(String name) {
    try (InputStream text = requireNonNull(Schemas.class.getResourceAsStream(name + ".sql"))) {
      return new String(text.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Throws if a schema is another release's, or if this session would run another role's code. A
   * relay of another role could not be woken by writers either.
   */
  static void check(Session session) throws SQLException {
    Optional<String> objection =
        session.text(
            """
            select min(case
              when obj_description(oid, 'pg_namespace') is distinct from ?
                then pg_catalog.format('the schema %s was not made by this release', nspname)
              when nspname = 'rangefence_front' and pg_get_userbyid(nspowner) <> session_user
                then pg_catalog.format('log in as %s, the role that fronts this database', nspowner::regrole) end)
            from pg_namespace where nspname in ('rangefence_front', 'rangefence_guard')
            """,
            FORMAT);
    if (objection.isPresent()) {
      throw new SQLException(objection.get(), Session.WRONG_SCHEMA);
    }
  }
}
