package dev.rangefence.postgres;

import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Ruling;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;

/** A connection, and the ruling under which it was taken from the pool. */
record SqlSession(Connection connection, Ruling.Open ruling) implements AutoCloseable {
  /** Prepares a procedure's call. Its first two parameters are those of {@code require}. */
  PreparedStatement prepare(String call) throws SQLException {
    return withRuling(connection.prepareStatement(call));
  }

  /** Like {@link #prepare}, for a query that {@link SessionSettings#rows} runs. */
  PreparedStatement query(String sql) throws SQLException {
    return withRuling(SessionSettings.query(connection, sql));
  }

  private PreparedStatement withRuling(PreparedStatement statement) throws SQLException {
    statement.setLong(1, ruling.instance());
    statement.setObject(2, ruling.level().counts().stream().mapToLong(Long::longValue).toArray());
    return statement;
  }

  long instance() {
    return ruling.instance();
  }

  /** The level of one commit, by the id that {@code rangefence.take_slot} gave it. */
  CommitLevel levelOf(long commitId) {
    return CommitLevel.of(
        ruling.level().life(), (int) (commitId % CommitLevel.SLOTS), commitId / CommitLevel.SLOTS);
  }

  CommitLevel levelOf(Array counts) throws SQLException {
    return new CommitLevel(ruling.level().life(), numbers(counts));
  }

  static List<Long> numbers(Array array) throws SQLException {
    return List.of((Long[]) array.getArray());
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
