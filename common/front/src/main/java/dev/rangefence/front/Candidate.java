package dev.rangefence.front;

import dev.rangefence.postgres.Primary;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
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

  /** The latest login. It answers sooner than another, and when the host has no room for one. */
  private volatile @Nullable Connection kept;

  /** What a glance has found, until a question that began after it has ended. */
  private final AtomicReference<@Nullable PrimaryRun> promoted = new AtomicReference<>();

  /** Those that are wanted and have not ended. All who want one during another share the next. */
  private final AtomicInteger glances = new AtomicInteger();

  Candidate(String name, Primary.Login login) {
    this.name = name;
    this.login = login;
  }

  String name() {
    return name;
  }

  Answer answer() {
    PrimaryRun glimpsed = promoted.get();
    return glimpsed == null ? answer : new Answer(glimpsed, null);
  }

  /**
   * Asks a standby over the kept session, which outlives a promotion. That takes one round trip,
   * where a login takes five or more. It does not wait for the answer.
   */
  void glance() {
    if (answer().primary() == null && glances.getAndIncrement() == 0) {
      Thread.startVirtualThread(() -> {
        for (int wanted = 1; wanted > 0; wanted = glances.addAndGet(-wanted)) {
          askKeptSession();
        }
      });
    }
  }

  private void askKeptSession() {
    Connection session = kept;
    try {
      if (session != null) {
        synchronized (session) { // So that it gets no cancel that is meant for another statement.
          PrimaryRun.of(session).ifPresent(promoted::set);
        }
      }
    } catch (SQLException endedOrReplaced) {
      // The next login tells.
    }
  }

  boolean owesAnAnswer() {
    return !asking.isDone();
  }

  /** Only while it owes no answer. */
  CompletableFuture<Void> ask() {
    asking =
        CompletableFuture.runAsync(
            () -> {
              PrimaryRun glimpsed = promoted.get();
              try {
                answer = new Answer(reach().orElse(null), null);
              } catch (SQLException e) {
                answer = new Answer(answer().primary(), e);
              }
              promoted.compareAndSet(glimpsed, null);
            },
            Thread::startVirtualThread);
    return asking;
  }

  /** Asks the server to which the host's name leads now. */
  private Optional<PrimaryRun> reach() throws SQLException {
    Connection fresh;
    try {
      fresh = login.open();
    } catch (SQLException e) {
      Connection session = kept;
      if (session != null && new Answer(null, e).isRefusal()) {
        synchronized (session) {
          if (getsACancel(session)) {
            return PrimaryRun.of(session);
          }
        }
      }
      throw e;
    }
    try (Statement statement = fresh.createStatement()) {
      statement.execute(SETTINGS);
      return PrimaryRun.of(fresh);
    } finally {
      keep(fresh); // Only now, so that glances go on meanwhile.
    }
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
