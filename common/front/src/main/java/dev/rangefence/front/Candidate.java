package dev.rangefence.front;

import dev.rangefence.postgres.Primary;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.postgresql.jdbc.PgStatement;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLState;

/** One host of the address, which a {@link Canvass} asks whether it leads to a primary. */
final class Candidate {
  /**
   * @param primary what the host has last said that it is, or null for a standby or nothing yet
   * @param failure why the latest question got no answer
   */
  record Answer(@Nullable PrimaryRun primary, @Nullable SQLException failure) {
    boolean isPrimaryNow() {
      return primary != null && failure == null;
    }

    /** Whether a server runs there that may be a primary, and will not say. */
    boolean isRefusal() {
      return failure instanceof PSQLException it
          && it.getServerErrorMessage() != null
          && !NOBODY_COMMITS.contains(String.valueOf(it.getSQLState()));
    }
  }

  /** The states of a server that stops, crashes or starts, and of one that lacks the database. */
  private static final Set<String> NOBODY_COMMITS = Set.of("57P01", "57P02", "57P03", "3D000");

  /** A standby refuses serializable transactions. */
  private static final String SETTINGS =
      """
      set default_transaction_isolation = 'read committed'; set statement_timeout = 0;
      set idle_session_timeout = 0; set tcp_keepalives_idle = 15
      """;

  private static final int CANCEL_AFTER_MILLIS = 20;

  private final String name;
  private final Primary.Login login;
  private volatile Answer answer = new Answer(null, null);
  private volatile CompletableFuture<Void> asking = CompletableFuture.completedFuture(null);

  /** The latest login, for when the host has no room for another. */
  private @Nullable Connection kept;

  Candidate(String name, Primary.Login login) {
    this.name = name;
    this.login = login;
  }

  String name() {
    return name;
  }

  Answer answer() {
    return answer;
  }

  boolean owesAnAnswer() {
    return !asking.isDone();
  }

  /** Only while it owes no answer. */
  CompletableFuture<Void> ask() {
    asking =
        CompletableFuture.runAsync(
            () -> {
              try {
                answer = new Answer(PrimaryRun.of(reach()).orElse(null), null);
              } catch (SQLException e) {
                answer = new Answer(answer.primary(), e);
              }
            },
            Thread::startVirtualThread);
    return asking;
  }

  /** A session with the server to which the host's name leads now. */
  private Connection reach() throws SQLException {
    Connection fresh;
    try {
      fresh = login.open();
    } catch (SQLException e) {
      if (kept != null && new Answer(null, e).isRefusal() && getsACancel(kept)) {
        return kept;
      }
      throw e;
    }
    keep(fresh);
    try (Statement statement = fresh.createStatement()) {
      statement.execute(SETTINGS);
    }
    return fresh;
  }

  /**
   * A request to cancel goes over a new connection to the host's name, and needs no login. So it
   * arrives only if that name still leads to this session's server.
   */
  private static boolean getsACancel(Connection session) {
    try (Statement statement = session.createStatement()) {
      statement.unwrap(PgStatement.class).setQueryTimeoutMs(CANCEL_AFTER_MILLIS);
      statement.execute("select pg_catalog.pg_sleep(1)");
      return false;
    } catch (SQLException e) {
      return PSQLState.QUERY_CANCELED.getState().equals(e.getSQLState());
    }
  }

  private void keep(@Nullable Connection next) {
    try (Connection _ = kept) {
      kept = next;
    } catch (SQLException alreadyBroken) {
      // Closing it was all that was wanted.
    }
  }

  /** It takes effect once the host owes no answer. */
  void close() {
    asking = asking.thenRun(() -> keep(null));
  }
}
