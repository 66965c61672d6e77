package dev.rangefence.postgres;

import com.zaxxer.hikari.HikariDataSource;
import dev.rangefence.store.WriteResult.Reason;
import dev.rangefence.store.history.Gate;
import dev.rangefence.store.history.Ruling;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives out sessions while the gate is open. Each instance of the database gets a new pool: the old
 * one holds connections to the former primary, and after an outage it waits up to 5 s before it
 * tries to connect again.
 */
final class SqlSessions implements AutoCloseable {
  private final Gate gate;
  private final Supplier<HikariDataSource> newPool;
  private final Supplier<@Nullable NotApplied> connectFailure;
  private @Nullable HikariDataSource pool;
  private long poolInstance;
  private volatile @Nullable String loginFailure;
  private boolean closed;

  /**
   * @param connectFailure why the latest attempt to connect failed, if it did
   */
  SqlSessions(
      Gate gate,
      Supplier<HikariDataSource> newPool,
      Supplier<@Nullable NotApplied> connectFailure) {
    this.gate = gate;
    this.newPool = newPool;
    this.connectFailure = connectFailure;
  }

  /** Returns null after a second in which no login has either succeeded or failed. */
  @Nullable SqlSession open() throws NotApplied {
    Ruling.Open ruling =
        switch (gate.ruling()) {
          case Ruling.Open open -> open;
          case Ruling.Closed shut -> throw NotApplied.by(shut);
        };
    HikariDataSource source = poolFor(ruling.instance());
    NotApplied known = connectFailure.get();
    if (known != null && source.getHikariPoolMXBean().getTotalConnections() == 0) {
      throw known; // Waiting for the pool would only make the refusal late.
    }
    try {
      SqlSession session = new SqlSession(source.getConnection(), ruling);
      loginFailure = null;
      return session;
    } catch (SQLException e) {
      if (e instanceof SQLTransientConnectionException && e.getCause() == null) {
        return null;
      }
      NotApplied failure = NotApplied.by(e.getCause() instanceof SQLException cause ? cause : e);
      loginFailure = failure.why();
      throw failure;
    }
  }

  /** Why the pool is empty, if its latest login has failed. The pool goes on trying by itself. */
  synchronized Optional<String> wantOfConnections() {
    return Optional.ofNullable(loginFailure)
        .filter(
            _ -> pool != null && !closed && pool.getHikariPoolMXBean().getTotalConnections() == 0)
        .map(why -> "no connection to the database can be opened: " + why);
  }

  /** One connection was found cut. The pool does not test those that were used a moment ago. */
  synchronized void dropIdleConnections() {
    if (pool != null && !closed) {
      pool.getHikariPoolMXBean().softEvictConnections();
    }
  }

  /** Keeps the session's connection from being used again. */
  void discard(SqlSession session) {
    Connections.abort(session.connection());
    dropIdleConnections();
  }

  private synchronized HikariDataSource poolFor(long instance) throws NotApplied {
    if (closed) {
      throw new NotApplied(Reason.UNAVAILABLE, "the store is closed");
    }
    if (pool == null || poolInstance != instance) {
      if (pool != null) {
        Thread.ofVirtual().name("postgres-old-pool").start(pool::close);
      }
      pool = newPool.get();
      poolInstance = instance;
    }
    return pool;
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (pool != null) {
      pool.close();
    }
  }
}
