package dev.rangefence.postgres;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.history.CommitLevel;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Calls the procedures of {@code guards.sql}, and reads their outcomes. */
final class Changes {
  record Install(Interval interval, Token token, HolderId holder) {}

  /** Writes of the same keys, each of which overwrites the one before. All apply, or none. */
  record Run(List<Write> writes) {
    static Run of(Write... writes) {
      return new Run(List.of(writes));
    }

    int cost() {
      return writes.stream().mapToInt(Write::cost).sum();
    }

    private Change lowest() {
      return Collections.min(writes.getFirst().changes(), BY_KEY);
    }
  }

  /** The results of one durable commit, in the order of its requests. */
  record Committed<R>(List<R> results, CommitLevel level) {}

  private enum Kind {
    DONE,
    OUTRANKED,
    LOST,
    NOT_INSTALLED,
    LOCKED
  }

  private record Outcome(Kind kind, Interval interval, Token token) {}

  private static final Comparator<Change> BY_KEY = Comparator.comparing(Change::key);

  private Changes() {}

  static Committed<WriteResult> write(SqlSession session, List<Run> runs)
      throws SQLException, NotApplied {
    List<Change> lowest = runs.stream().map(Run::lowest).toList();
    List<Integer> order =
        IntStream.range(0, runs.size())
            .boxed()
            .sorted(Comparator.comparing(lowest::get, BY_KEY))
            .toList();
    List<Write> writes = order.stream().flatMap(i -> runs.get(i).writes().stream()).toList();
    List<Change> all =
        writes.stream().flatMap(write -> write.changes().stream().sorted(BY_KEY)).toList();
    IntStream sizes =
        IntStream.concat(
            writes.stream().mapToInt(write -> write.changes().size()),
            order.stream().mapToInt(i -> runs.get(i).writes().size()));
    try (PreparedStatement call = session.prepare("call rangefence.write(?,?,?,?,?,?,?)")) {
      call.setObject(3, writes.stream().mapToLong(Write::position).toArray());
      call.setObject(4, writes.stream().mapToLong(write -> write.version().value()).toArray());
      call.setObject(5, sizes.toArray());
      call.setObject(6, Lookups.arrays(all.stream().map(Change::key).toList()));
      call.setObject(7, values(all));
      Committed<Outcome> commit = commit(session, call);
      WriteResult[] results = new WriteResult[runs.size()];
      int sent = 0;
      for (int run : order) {
        sent += runs.get(run).writes().size();
        results[run] = ofWrite(commit.results().get(sent - 1));
      }
      return new Committed<>(List.of(results), commit.level());
    }
  }

  static Committed<InstallResult> install(SqlSession session, List<Install> installs)
      throws SQLException, NotApplied {
    try (PreparedStatement call =
        prepare(session, "call rangefence.install(?,?,?,?,?,?)", installs)) {
      call.setObject(6, installs.stream().mapToLong(each -> each.holder().value()).toArray());
      Committed<Outcome> commit = commit(session, call);
      return new Committed<>(
          commit.results().stream().map(Changes::ofInstall).toList(), commit.level());
    }
  }

  /** Removes the tombstones that these finished installs have made needless. */
  static List<Install> sweep(SqlSession session, List<Install> installed) throws SQLException {
    try (PreparedStatement call = prepare(session, "call rangefence.sweep(?,?,?,?,?)", installed)) {
      call.execute();
      return installed;
    }
  }

  private static byte[][] values(List<Change> changes) {
    byte[][] values = new byte[changes.size()][];
    for (int i = 0; i < values.length; i++) {
      Bytes value = changes.get(i).value();
      if (value != null) {
        values[i] = Raw.array(value);
      }
    }
    return values;
  }

  private static PreparedStatement prepare(SqlSession session, String sql, List<Install> installs)
      throws SQLException {
    PreparedStatement call = session.prepare(sql);
    call.setObject(3, installs.stream().mapToLong(each -> each.interval().first()).toArray());
    call.setObject(4, installs.stream().mapToLong(each -> each.interval().last()).toArray());
    call.setObject(5, installs.stream().mapToLong(each -> each.token().value()).toArray());
    return call;
  }

  private static Committed<Outcome> commit(SqlSession session, PreparedStatement call)
      throws SQLException, NotApplied {
    ResultSet row = Procedures.commitOrRefuse(call);
    List<Long> numbers = SqlSession.numbers(row.getArray(2));
    List<Outcome> outcomes = new ArrayList<>();
    for (int i = 0; i < numbers.size(); i += 4) {
      outcomes.add(
          new Outcome(
              Kind.values()[numbers.get(i).intValue()],
              new Interval(numbers.get(i + 1), numbers.get(i + 2)),
              new Token(numbers.get(i + 3))));
    }
    return new Committed<>(outcomes, session.levelOf(row.getLong(1)));
  }

  private static WriteResult ofWrite(Outcome outcome) {
    return switch (outcome.kind()) {
      case DONE -> new WriteResult.Applied();
      case OUTRANKED -> new WriteResult.Fenced(outcome.token());
      case LOST -> new WriteResult.GuardsLost(outcome.interval(), outcome.token());
      case NOT_INSTALLED -> new WriteResult.Refused(WriteResult.Reason.NOT_INSTALLED);
      case LOCKED ->
          new WriteResult.Refused(
              WriteResult.Reason.REJECTED,
              "PostgreSQL: another session holds a lock on a key's row, or on one that it needs");
    };
  }

  private static InstallResult ofInstall(Outcome outcome) {
    return switch (outcome.kind()) {
      case DONE -> new InstallResult.Covered(outcome.interval(), outcome.token());
      case OUTRANKED -> new InstallResult.Outranked(outcome.interval(), outcome.token());
      case LOST -> new InstallResult.GuardsLost(outcome.interval(), outcome.token());
      case NOT_INSTALLED, LOCKED -> new InstallResult.Retry();
    };
  }
}
