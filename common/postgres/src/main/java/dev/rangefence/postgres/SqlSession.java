package dev.rangefence.postgres;

import dev.rangefence.store.history.CommitMark;
import dev.rangefence.store.history.Ruling;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;

/** A connection, and the ruling under which it was taken from the pool. */
record SqlSession(Connection connection, Ruling.Open ruling) implements AutoCloseable {
  /** The first two parameters of {@code sql} are those of {@code rangefence.require}. */
  PreparedStatement prepare(String sql) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    statement.setLong(1, ruling.instance());
    statement.setObject(2, ruling.mark().counts().stream().mapToLong(Long::longValue).toArray());
    return statement;
  }

  long instance() {
    return ruling.instance();
  }

  /** The mark of one commit, by the id that {@code rangefence.take_slot} gave it. */
  CommitMark markOf(long commitId) {
    return CommitMark.of(
        ruling.mark().life(), (int) (commitId % CommitMark.SLOTS), commitId / CommitMark.SLOTS);
  }

  static List<Long> numbers(Array array) throws SQLException {
    return List.of((Long[]) array.getArray());
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
