package dev.rangefence.postgres;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.rangefence.store.history.CommitMark;
import dev.rangefence.store.history.Ruling;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Finds out whether commits wait for a standby (H6), and whether one was promoted (H7). */
final class Standbys implements AutoCloseable {
  private static final long WATCH_NANOS = SECONDS.toNanos(1);
  private static final String STARTED = "extract(epoch from pg_postmaster_start_time())::text";
  private static final String WAIT_IS_UNPROVEN =
      """
      select rangefence.awaited_standbys() > 0
        and not exists (select from pg_stat_activity where wait_event = 'SyncRep')
      """;

  private final Hosts hosts;
  private final AtomicReferenceArray<@Nullable Connection> toHost;

  /** An instance that names no synchronous standby, and is the address's only host. */
  private volatile long alone;

  Standbys(Hosts hosts) {
    this.hosts = hosts;
    this.toHost = new AtomicReferenceArray<>(hosts.count());
  }

  /**
   * Returns once some commit has been seen to wait, if a synchronous standby is named. Commits go
   * by a flag that only the checkpointer sets, which may be long after the setting shows the name.
   * No user can read that flag, so a second session commits while {@code watcher} looks.
   */
  void proveWait(Connection watcher, long instance) throws SQLException {
    if (!isUnproven(watcher)) {
      return;
    }
    SqlSession probe =
        new SqlSession(hosts.getConnection(), new Ruling.Open(instance, CommitMark.NONE));
    Thread.ofVirtual().name("postgres-probe").start(() -> commitUntilClosed(probe));
    try {
      long start = System.nanoTime();
      while (isUnproven(watcher)) {
        if (System.nanoTime() - start > WATCH_NANOS) {
          throw new SQLException(
              "it names a synchronous standby, but its commits do not wait for that yet");
        }
      }
    } finally {
      Connections.abort(probe.connection());
    }
  }

  /**
   * Like {@link History#confirm}, but it also shows that no standby had been promoted at the call:
   * each has confirmed a commit since, or says so itself. One thread at a time.
   */
  CommitMark confirmStillPrimary(SqlSession session) throws SQLException {
    History.Reached reached = History.reachStandbys(session);
    if (!reached.named() && hosts.count() == 1) {
      alone = session.instance();
    } else if (reached.standbys() < hosts.count() - 1) {
      String own = first(session.connection(), "select " + STARTED);
      for (int host = 0; host < hosts.count(); host++) {
        checkNoRival(host, own);
      }
    }
    return reached.mark();
  }

  /** Whether {@link #confirmStillPrimary} has found that it can learn nothing on this instance. */
  boolean hasNoneToAsk(long instance) {
    return instance == alone;
  }

  private void checkNoRival(int host, String own) throws SQLException {
    String why;
    try {
      if (toHost.get(host) == null) {
        toHost.set(host, hosts.connectTo(host));
      }
      String started =
          first(
              Objects.requireNonNull(toHost.get(host)),
              "select case when pg_is_in_recovery() then '' else " + STARTED + " end");
      if (started.isEmpty() || started.equals(own)) {
        return;
      }
      why = "is a primary too";
    } catch (SQLException e) {
      Connections.abort(toHost.getAndSet(host, null));
      why = "may have been promoted, since it does not answer";
    }
    throw new SQLException(
        "no controller is heard, and " + hosts.nameOf(host) + " " + why, "RF001");
  }

  private static void commitUntilClosed(SqlSession probe) {
    try (probe) {
      while (!probe.connection().isClosed()) {
        History.reachStandbys(probe);
      }
    } catch (SQLException closedOrFailed) {
      // The watcher has seen a wait, or will say that it saw none.
    }
  }

  private static boolean isUnproven(Connection watcher) throws SQLException {
    try (PreparedStatement query = watcher.prepareStatement(WAIT_IS_UNPROVEN);
        ResultSet row = query.executeQuery()) {
      return !row.next() || row.getBoolean(1);
    }
  }

  private static String first(Connection connection, String sql) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(sql);
        ResultSet row = query.executeQuery()) {
      row.next();
      return row.getString(1);
    }
  }

  @Override
  public void close() {
    for (int host = 0; host < toHost.length(); host++) {
      Connections.abort(toHost.get(host));
    }
  }
}
