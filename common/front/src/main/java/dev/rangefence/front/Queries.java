package dev.rangefence.front;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.rangefence.core.Bytes;
import dev.rangefence.store.FrontedStore;
import dev.rangefence.store.FrontedStore.Filled;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLState;

/**
 * Reads keys under one snapshot, in one reader's session (F5, F6). It takes their tables' {@link
 * Shortcut}s if it can. The database's own routine reads anything, at many times the cost.
 */
final class Queries {
  /** A key's value, or why it has none. */
  record Row(@Nullable Filled filled, @Nullable String refusal) {
    Row replicatedTo(long position) {
      return filled == null
          ? this
          : new Row(
              new Filled(filled.value(), filled.generation(), filled.written(), position), refusal);
    }
  }

  private record Probe(List<Long> generations, long written, long replicated) {
    static final Probe NONE = new Probe(List.of(), 0, 0);

    /** Moves on to the next statement's result. */
    static Probe read(PreparedStatement executed) throws SQLException {
      ResultSet row = Session.onlyRow(executed);
      // In schemas that 0.4.0 made the probe has one column, and nothing is kept by its word.
      Probe probe =
          row.getMetaData().getColumnCount() == 1
              ? NONE
              : new Probe(
                  List.of((Long[]) row.getArray(1).getArray()), row.getLong(2), row.getLong(3));
      executed.getMoreResults();
      return probe;
    }

    Filled fill(int place, Bytes value) {
      long generation = generations.isEmpty() ? FrontedStore.NO_GENERATION : generations.get(place);
      return new Filled(value, generation, written, replicated);
    }
  }

  /** A statement of its own, since the snapshot must be younger than the probe (F5). */
  private static final String PROBE = "select * from rangefence_front.probe(?);";

  /** Gives the session the settings of the routine. It finds no row in an older schema. */
  private static final String ADOPT_SETTINGS =
      """
      select pg_catalog.set_config(pg_catalog.split_part(setting, '=', 1),
          pg_catalog.substr(setting, pg_catalog.strpos(setting, '=') operator(pg_catalog.+) 1), false)
      from pg_catalog.pg_proc, pg_catalog.unnest(pg_catalog.array_append(proconfig, 'plan_cache_mode=force_generic_plan')) setting
      where oid operator(pg_catalog.=) pg_catalog.to_regproc('rangefence_front.read')
        and pg_catalog.to_regproc('rangefence_front.shortcut') is not null
      """;

  /**
   * A shortcut holds its table's lock until its result is sent. This much fits into the sockets'
   * buffers, so that a paused server holds up no migration.
   */
  private static final int SHORTCUT_BYTES = 64 << 10;

  private static final int SHORTCUT_KEYS = 1024;
  private static final String TABLE_CHANGED = PSQLState.SERIALIZATION_FAILURE.getState();
  private static final int MAX_ATTEMPTS = 3;

  private final Session session;
  private final Map<String, Shortcut> shortcuts = new HashMap<>();

  /** The login whose settings suit shortcuts, and which has made those above. */
  private int preparedLogin = -1;

  Queries(Session session) {
    this.session = session;
  }

  /** A row for each key, unless their values have over 16 MiB. Then the last are left out. */
  List<Row> read(List<String> keys, boolean probed) throws SQLException {
    Optional<List<Row>> rows = Optional.empty();
    try {
      if (keys.size() <= SHORTCUT_KEYS && isPrepared()) {
        rows = byShortcuts(keys, probed);
      }
    } catch (SQLException e) {
      if (!Session.isRejection(e)) {
        throw e;
      }
      keys.forEach(key -> shortcuts.remove(nameOf(key))); // The routine below says what is wrong.
      if (PSQLState.UNDEFINED_FUNCTION.getState().equals(e.getSQLState())) {
        preparedLogin = -1; // An older schema may have been restored.
      }
    }
    return rows.isPresent() ? rows.get() : betweenDdl(keys, probed);
  }

  private boolean isPrepared() throws SQLException {
    int login = session.login();
    if (login != preparedLogin && session.text(ADOPT_SETTINGS).isPresent()) {
      shortcuts.clear();
      preparedLogin = login;
    }
    return login == preparedLogin;
  }

  private Optional<List<Row>> byShortcuts(List<String> keys, boolean probed) throws SQLException {
    Map<String, List<String>> byName =
        keys.stream().collect(groupingBy(Queries::nameOf, TreeMap::new, toList()));
    StringJoiner sql = new StringJoiner("), (", (probed ? PROBE : "") + "select (", ")");
    List<Object> parameters = new ArrayList<>();
    if (probed) {
      parameters.add(keys.toArray(String[]::new));
    }
    for (Map.Entry<String, List<String>> table : byName.entrySet()) {
      Shortcut shortcut = shortcutTo(table.getKey());
      Optional<String[][]> columns =
          shortcut == null ? Optional.empty() : shortcut.columnsOf(table.getValue());
      if (shortcut == null || columns.isEmpty()) {
        return Optional.empty();
      }
      sql.add(shortcut.query());
      parameters.add(SHORTCUT_BYTES / byName.size());
      parameters.addAll(List.of(columns.get()));
    }
    return session.prepared(
        sql.toString(),
        executed -> {
          Probe probe = probed ? Probe.read(executed) : Probe.NONE;
          return rowsIn(Session.onlyRow(executed), probe, keys, byName);
        },
        parameters.toArray());
  }

  private Optional<List<Row>> rowsIn(
      ResultSet result, Probe probe, List<String> keys, Map<String, List<String>> byName)
      throws SQLException {
    Map<String, Iterator<Bytes>> values = new HashMap<>();
    for (Map.Entry<String, List<String>> table : byName.entrySet()) {
      byte[] items = result.getBytes(values.size() + 1);
      if (items == null) {
        shortcuts.remove(table.getKey());
        return Optional.empty();
      } else if (Shortcut.isTooLong(items)) {
        return Optional.empty();
      }
      values.put(table.getKey(), Shortcut.valuesIn(items, table.getValue().size()).iterator());
    }
    List<Row> rows = new ArrayList<>();
    for (String key : keys) {
      rows.add(
          new Row(probe.fill(rows.size(), requireNonNull(values.get(nameOf(key))).next()), null));
    }
    return Optional.of(rows);
  }

  private static String nameOf(String key) {
    return key.split("/", 2)[0];
  }

  private @Nullable Shortcut shortcutTo(String name) throws SQLException {
    if (!shortcuts.containsKey(name)) {
      session
          .query("select * from rangefence_front.shortcut(?)", Queries::readShortcut, name)
          .ifPresent(shortcut -> shortcuts.put(name, shortcut));
    }
    return shortcuts.get(name);
  }

  private static Optional<Shortcut> readShortcut(PreparedStatement executed) throws SQLException {
    ResultSet row = executed.getResultSet();
    return row.next()
        ? Optional.of(
            new Shortcut(row.getString(1), List.of((String[]) row.getArray(2).getArray())))
        : Optional.empty();
  }

  /** The database voids a read during which one of its tables was changed (F6). */
  private List<Row> betweenDdl(List<String> keys, boolean probed) throws SQLException {
    for (int attempt = 1; ; attempt++) {
      try {
        return byRoutine(keys.toArray(String[]::new), probed);
      } catch (SQLException e) {
        if (attempt == MAX_ATTEMPTS || !TABLE_CHANGED.equals(e.getSQLState())) {
          throw e;
        }
      }
    }
  }

  private List<Row> byRoutine(String[] keys, boolean probed) throws SQLException {
    return session.query(
        (probed ? PROBE : "select rangefence_front.lock_tables(?);")
            + "select * from rangefence_front.read(?)",
        executed -> {
          Probe probe = Probe.read(executed);
          List<Row> rows = new ArrayList<>();
          for (ResultSet row = executed.getResultSet(); row.next(); ) {
            byte[] value = row.getBytes("value");
            Filled filled = value == null ? null : probe.fill(rows.size(), Bytes.wrap(value));
            rows.add(new Row(filled, row.getString("refusal")));
          }
          return rows;
        },
        keys,
        keys);
  }
}
