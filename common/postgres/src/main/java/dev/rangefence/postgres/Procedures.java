package dev.rangefence.postgres;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.function.Predicate;
import org.postgresql.util.PSQLWarning;
import org.postgresql.util.ServerErrorMessage;

/** Tells what became of a call of a procedure that commits by itself. */
final class Procedures {
  /** The message of {@code rangefence.announce_commit}. */
  private static final String COMMITTING = "RF000";

  private Procedures() {}

  /**
   * Runs {@code call}, and returns its one row if the commit is durable.
   *
   * <p>A commit whose wait for the synchronous standby is cancelled still succeeds, with a warning,
   * though a fail-over would lose it. The warning has no code of its own and its text is
   * translated, so it is known by the server's function that sends it.
   */
  static ResultSet commit(PreparedStatement call) throws SQLException {
    ResultSet row = call.executeQuery();
    if (wasSent(call, message -> "SyncRepWaitForLSN".equals(message.getRoutine()))) {
      throw new SQLException("the synchronous standby has not confirmed a commit");
    }
    row.next();
    return row;
  }

  /**
   * Like {@link #commit}, for a procedure that announces its commit. The server's messages come in
   * order, so an error of its own with no announcement before it ended the call before the commit.
   *
   * @throws SQLException if the call may have committed
   */
  static ResultSet commitOrRefuse(PreparedStatement call) throws SQLException, NotApplied {
    try {
      return commit(call);
    } catch (SQLException e) {
      if (NotApplied.sentByServer(e) != null
          && !call.isClosed()
          && !wasSent(call, message -> COMMITTING.equals(message.getSQLState()))) {
        throw NotApplied.by(e);
      }
      throw e;
    }
  }

  private static boolean wasSent(PreparedStatement call, Predicate<ServerErrorMessage> wanted)
      throws SQLException {
    for (SQLWarning each = call.getWarnings(); each != null; each = each.getNextWarning()) {
      if (each instanceof PSQLWarning warning && wanted.test(warning.getServerErrorMessage())) {
        return true;
      }
    }
    return false;
  }
}
