package dev.rangefence.postgres;

import dev.rangefence.core.Version;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** What operators and fault scenarios ask of the database. Each call makes its own connection. */
public final class PostgresAdmin {
  /** A write that reached the database and was fenced. */
  public record RefusedWrite(long position, Version version) {}

  private final DataSource database;

  public PostgresAdmin(String url, @Nullable String password) {
    database = Connections.to(url, password);
  }

  /** Empties the table of guards, as a bad restore might. */
  public void dropGuards() {
    query("call rangefence.drop_guards()", row -> row);
  }

  /** Deletes all keys and frees the database, but only if the schema is {@code cluster}'s. */
  public void dropSchemaOf(String cluster) {
    if (query("select cluster from rangefence.meta", row -> row.getString(1)).contains(cluster)) {
      query("drop schema rangefence cascade", row -> row);
    }
  }

  /** The latest 4,096 fenced writes, in no order. */
  public List<RefusedWrite> refusedWrites() {
    return query(
        "select pos, version from rangefence.refused",
        row -> new RefusedWrite(row.getLong(1), new Version(row.getLong(2))));
  }

  public int guardFragments() {
    return query("select count(*) from rangefence.guards", row -> row.getInt(1)).getFirst();
  }

  @FunctionalInterface
  private interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  private <T> List<T> query(String sql, RowReader<T> reader) {
    List<T> found = new ArrayList<>();
    try (Connection connection = database.getConnection();
        Statement statement = connection.createStatement()) {
      if (statement.execute(sql)) {
        ResultSet rows = statement.getResultSet();
        while (rows.next()) {
          found.add(reader.read(rows));
        }
      }
    } catch (SQLException e) {
      throw new UnfitDatabaseException("PostgreSQL failed: " + e.getMessage());
    }
    return found;
  }
}
