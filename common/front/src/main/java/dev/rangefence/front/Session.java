package dev.rangefence.front;

import dev.rangefence.postgres.Primary;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Optional;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGStatement;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLState;
import org.postgresql.util.ServerErrorMessage;

/** One thread's connection, which is opened when it is needed. */
final class Session implements AutoCloseable {
  /** Reads what a query has returned. */
  interface Rows<T> {
    T read(PreparedStatement executed) throws SQLException;
  }

  static final String NOTHING_FRONTED = "no table is fronted in this database";

  /** The state of an error from {@link Schemas#check}. */
  static final String WRONG_SCHEMA = "42RF1";

  private static final String NO_SCHEMA = "3F000";

  private final DataSource source;
  private final boolean checksSchemas;
  private volatile @Nullable Connection connection;
  private @Nullable Sight sight;
  private int logins;

  /** A session of the fronting role. Each connection first checks the schemas. */
  Session(DataSource source) {
    this(source, true);
  }

  Session(DataSource source, boolean checksSchemas) {
    this.source = source;
    this.checksSchemas = checksSchemas;
  }

  /** Runs one or more statements as one transaction. */
  <T> T query(String sql, Rows<T> rows, @Nullable Object... parameters) throws SQLException {
    return execute(sql, false, rows, parameters);
  }

  /** The same, for statements whose plans the database keeps for the next time. */
  <T> T prepared(String sql, Rows<T> rows, @Nullable Object... parameters) throws SQLException {
    return execute(sql, true, rows, parameters);
  }

  private <T> T execute(String sql, boolean keepsPlans, Rows<T> rows, @Nullable Object[] parameters)
      throws SQLException {
    try (PreparedStatement statement = connection().prepareStatement(sql)) {
      statement.unwrap(PGStatement.class).setPrepareThreshold(keepsPlans ? 1 : 0);
      for (int i = 0; i < parameters.length; i++) {
        statement.setObject(i + 1, parameters[i]);
      }
      statement.execute();
      return rows.read(statement);
    }
  }

  /** The first column of the first row, as text. */
  Optional<String> text(String sql, @Nullable Object... parameters) throws SQLException {
    return query(
        sql,
        executed -> {
          ResultSet row = executed.getResultSet();
          return Optional.ofNullable(row != null && row.next() ? row.getString(1) : null);
        },
        parameters);
  }

  void run(String sql, @Nullable Object... parameters) throws SQLException {
    query(sql, _ -> true, parameters);
  }

  static ResultSet onlyRow(PreparedStatement executed) throws SQLException {
    ResultSet row = executed.getResultSet();
    if (!row.next()) {
      throw new SQLException("the query returned no row");
    }
    return row;
  }

  /** What the database said of itself when this connection first asked. Not in a transaction. */
  Sight sight() throws SQLException {
    Connection open = connection();
    if (sight == null) {
      sight = Sight.of(open);
    }
    return sight;
  }

  String host() throws SQLException {
    return Primary.hostOf(connection());
  }

  boolean isOpen() {
    return connection != null;
  }

  /** A transaction that calls one routine, and may write whatever the database's defaults are. */
  static String writing(String call) {
    return "begin isolation level read committed, read write; select %s; commit".formatted(call);
  }

  /** With this state, a server fails misses too. */
  static SQLException unavailable(String why) {
    return new SQLException(why, PSQLState.CONNECTION_FAILURE.getState());
  }

  /** It changes with each new connection, which has lost the last one's settings. */
  int login() throws SQLException {
    connection();
    return logins;
  }

  private Connection connection() throws SQLException {
    Connection open = connection;
    if (open == null) {
      open = source.getConnection();
      connection = open;
      logins++;
      sight = null;
      try {
        // A pooler would hand its session, with these settings, to somebody else.
        if (Primary.hasOwnSession(open)) {
          // Below the usual deadlock_timeout, so that this session gives way and no migration does.
          run("set lock_timeout = '500ms'; set statement_timeout = '8s'");
          run("set exit_on_error = off"); // Our functions catch errors of their own.
        }
        if (checksSchemas) {
          Schemas.check(this);
        }
      } catch (SQLException e) {
        close();
        throw e;
      }
    }
    return open;
  }

  /**
   * Whether the database has answered that the request is wrong. The session is then still good.
   */
  static boolean isRejection(SQLException error) {
    return String.valueOf(error.getSQLState()).matches("(22|3F|42|54|P0)...");
  }

  static boolean lacksSchema(SQLException error) {
    return NO_SCHEMA.equals(error.getSQLState());
  }

  /** The error in one line, for a user. */
  static String describe(SQLException error) {
    if (lacksSchema(error)) {
      return NOTHING_FRONTED;
    }
    ServerErrorMessage sent = error instanceof PSQLException it ? it.getServerErrorMessage() : null;
    return String.valueOf(sent == null ? error.getMessage() : sent.getMessage());
  }

  /** The next query opens another. */
  @Override
  public void close() {
    try (Connection _ = connection) {
      connection = null;
    } catch (SQLException alreadyBroken) {
      // Closing it was all that was wanted.
    }
  }
}
