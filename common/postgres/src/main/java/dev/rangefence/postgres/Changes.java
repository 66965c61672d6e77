package dev.rangefence.postgres;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.WriteResult;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLWarning;

/** Calls the procedures of {@code routines.sql}, and reads their outcomes. */
final class Changes {
  record Write(Key key, Version version, @Nullable Bytes value) {
    int bytes() {
      return key.length() + (value == null ? 0 : value.length());
    }
  }

  record Install(Interval interval, Token token) {}

  private enum Kind {
    DONE,
    OUTRANKED,
    LOST,
    NOT_INSTALLED
  }

  private record Outcome(Kind kind, Interval interval, Token token) {}

  private Changes() {}

  static List<WriteResult> write(Connection connection, List<Write> writes) throws SQLException {
    List<Write> sorted = writes.stream().sorted(Comparator.comparing(Write::key)).toList();
    try (PreparedStatement call = connection.prepareStatement("call rangefence.write(?,?,?,?)")) {
      call.setObject(1, sorted.stream().mapToLong(write -> write.key().position()).toArray());
      call.setObject(2, Lookups.arrays(sorted.stream().map(Write::key).toList()));
      call.setObject(3, sorted.stream().mapToLong(write -> write.version().value()).toArray());
      byte[][] values = new byte[sorted.size()][];
      for (int i = 0; i < values.length; i++) {
        Bytes value = sorted.get(i).value();
        if (value != null) {
          values[i] = value.unsafeArray();
        }
      }
      call.setObject(4, values);
      List<Outcome> outcomes = outcomes(call);
      // Versions are unique to a key, so this finds each write without hashing its value.
      Map<Map.Entry<Key, Version>, WriteResult> results = new HashMap<>();
      for (int i = 0; i < sorted.size(); i++) {
        results.put(
            Map.entry(sorted.get(i).key(), sorted.get(i).version()), ofWrite(outcomes.get(i)));
      }
      return writes.stream().map(w -> Map.entry(w.key(), w.version())).map(results::get).toList();
    }
  }

  static List<InstallResult> install(Connection connection, List<Install> installs)
      throws SQLException {
    try (PreparedStatement call = prepare(connection, "call rangefence.install(?,?,?)", installs)) {
      return outcomes(call).stream().map(Changes::ofInstall).toList();
    }
  }

  /** Removes the tombstones that these finished installs have made needless. */
  static List<Install> sweep(Connection connection, List<Install> installed) throws SQLException {
    try (PreparedStatement call = prepare(connection, "call rangefence.sweep(?,?,?)", installed)) {
      call.execute();
      return installed;
    }
  }

  private static PreparedStatement prepare(
      Connection connection, String sql, List<Install> installs) throws SQLException {
    PreparedStatement call = connection.prepareStatement(sql);
    call.setObject(1, installs.stream().mapToLong(each -> each.interval().first()).toArray());
    call.setObject(2, installs.stream().mapToLong(each -> each.interval().last()).toArray());
    call.setObject(3, installs.stream().mapToLong(each -> each.token().value()).toArray());
    return call;
  }

  private static List<Outcome> outcomes(PreparedStatement call) throws SQLException {
    try (ResultSet row = call.executeQuery()) {
      requireReplicated(call);
      row.next();
      Long[] numbers = (Long[]) row.getArray(1).getArray();
      List<Outcome> outcomes = new ArrayList<>();
      for (int i = 0; i < numbers.length; i += 4) {
        outcomes.add(
            new Outcome(
                Kind.values()[numbers[i].intValue()],
                new Interval(numbers[i + 1], numbers[i + 2]),
                new Token(numbers[i + 3])));
      }
      return outcomes;
    }
  }

  /**
   * A commit whose wait for the synchronous standby is cancelled still succeeds, with a warning,
   * though a fail-over would lose it. The warning has no code of its own and its text is
   * translated, so it is known by the server's function that sends it.
   */
  private static void requireReplicated(PreparedStatement call) throws SQLException {
    for (SQLWarning each = call.getWarnings(); each != null; each = each.getNextWarning()) {
      if (each instanceof PSQLWarning warning
          && "SyncRepWaitForLSN".equals(warning.getServerErrorMessage().getRoutine())) {
        throw new SQLException("the synchronous standby has not confirmed a commit");
      }
    }
  }

  private static WriteResult ofWrite(Outcome outcome) {
    return switch (outcome.kind()) {
      case DONE -> new WriteResult.Applied();
      case OUTRANKED -> new WriteResult.Fenced(outcome.token());
      case LOST -> new WriteResult.GuardsLost(outcome.interval(), outcome.token());
      case NOT_INSTALLED -> new WriteResult.Refused(WriteResult.Reason.NOT_INSTALLED);
    };
  }

  private static InstallResult ofInstall(Outcome outcome) {
    return switch (outcome.kind()) {
      case DONE -> new InstallResult.Covered(outcome.interval());
      case OUTRANKED -> new InstallResult.Outranked(outcome.interval(), outcome.token());
      case LOST -> new InstallResult.GuardsLost(outcome.interval(), outcome.token());
      case NOT_INSTALLED -> new InstallResult.Retry();
    };
  }
}
