package dev.rangefence.postgres;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.rangefence.store.WriteResult.Reason;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * One connection outside the pool and the gate, for asking what the database is. Each call connects
 * again if need be, so a server that comes back is seen at once.
 */
final class Inspector implements AutoCloseable {
  private static final int MAX_QUEUED = 1024;
  private static final int DEADLINE_SECONDS = 3;

  @FunctionalInterface
  interface Inspection<T> {
    T run(Connection connection) throws SQLException;
  }

  private final DataSource database;
  private final ThreadPoolExecutor thread =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED),
          Thread.ofPlatform().daemon().name("postgres-inspector").factory()) {
        @Override
        protected void terminated() {
          disconnect();
        }
      };
  private @Nullable Connection connection;
  private volatile @Nullable NotApplied connectFailure;

  Inspector(DataSource database) {
    this.database = database;
  }

  /** The future completes on any thread, and within a few seconds. */
  <T> CompletableFuture<T> submit(Inspection<T> inspection) {
    CompletableFuture<T> result = new CompletableFuture<T>().orTimeout(DEADLINE_SECONDS, SECONDS);
    try {
      thread.execute(() -> run(inspection, result));
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(new NotApplied(Reason.OVERLOADED, "too many calls wait"));
    }
    return result;
  }

  /** Has the calls that are submitted from now on use a new connection. */
  void reconnect() {
    submit(_ -> {
      throw new SQLException("another host is wanted");
    });
  }

  /** Why the latest attempt to connect failed, if it did. */
  @Nullable NotApplied connectFailure() {
    return connectFailure;
  }

  private <T> void run(Inspection<T> inspection, CompletableFuture<T> result) {
    try {
      if (!result.isDone()) {
        result.complete(inspection.run(connect()));
      }
    } catch (SQLException | RuntimeException | Error e) {
      disconnect(); // It may lead to a standby, or be left in a transaction.
      result.completeExceptionally(e);
    }
  }

  private Connection connect() throws SQLException {
    if (connection == null) {
      try {
        connection = database.getConnection();
        connectFailure = null;
      } catch (SQLException e) {
        connectFailure = NotApplied.by(e);
        throw e;
      }
    }
    return connection;
  }

  private void disconnect() {
    try (Connection _ = connection) {
      connection = null;
    } catch (SQLException alreadyBroken) {
      // Closing it was all that was wanted.
    }
  }

  @Override
  public void close() {
    thread.shutdown();
  }
}
