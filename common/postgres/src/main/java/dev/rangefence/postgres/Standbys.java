package dev.rangefence.postgres;

import dev.rangefence.store.HolderId;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Finds out whether commits wait for a standby (H6), and whether one was promoted (H7). */
final class Standbys implements AutoCloseable {
  private static final String STARTED = "extract(epoch from pg_postmaster_start_time())::text";

  private final Hosts hosts;
  private final AtomicReferenceArray<@Nullable Connection> toHost;

  /** An instance that has never had a standby, and is the address's only host. */
  private volatile long alone;

  /** The instance whose commits were seen to wait. A far leader needs several calls to admit it. */
  private volatile long proven;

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
    if (instance == proven || first(watcher, "select rangefence.awaited_standbys()").equals("0")) {
      return;
    }
    Schema.checkReleaseForStandby(watcher);
    Connection probe = hosts.getConnection();
    Thread.ofVirtual().name("postgres-probe").start(() -> commitUntilClosed(probe, instance));
    try {
      if (!first(watcher, "select rangefence.sees_a_wait()::text").equals("true")) {
        throw new SQLException(
            "it names a synchronous standby, but its commits do not wait for that yet");
      }
      proven = instance;
    } finally {
      Connections.abort(probe);
    }
  }

  /** An id comes back if the standby is named again, but its proof does not hold then. */
  void onAnotherInstance() {
    proven = 0;
  }

  /** How many hosts the address names beside the primary. */
  int count() {
    return hosts.count() - 1;
  }

  /**
   * Like {@link History#confirm}, but it also shows that no standby had been promoted at the call:
   * each has confirmed a commit since, or says so itself. One thread at a time.
   */
  History.Reached confirmStillPrimary(SqlSession session, HolderId caller) throws SQLException {
    History.Reached reached = History.reachStandbys(session, caller);
    if (!reached.followed() && count() == 0) {
      alone = session.instance();
    } else if (reached.standbys() == 0 && count() == 0) {
      throw new SQLException(
          "no controller is heard, and the store's address does not name the standbys, one of"
              + " which may have been promoted",
          "RF001");
    } else if (reached.standbys() < count()) {
      String own = first(session.connection(), "select " + STARTED);
      for (int host = 0; host < hosts.count(); host++) {
        checkNoRival(host, own);
      }
    }
    return reached;
  }

  /** Whether {@link #confirmStillPrimary} has found no standby to ask on this instance. */
  boolean hasNoneToAsk(long instance) {
    return instance == alone;
  }

  /** The database has had a standby, perhaps only since it was found to have none. */
  void onFollowed() {
    alone = 0;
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

  private static void commitUntilClosed(Connection probe, long instance) {
    try (PreparedStatement call = probe.prepareStatement("call rangefence.probe(?)")) {
      call.setLong(1, instance);
      while (!probe.isClosed()) {
        call.execute();
      }
    } catch (SQLException closedOrFailed) {
      // The watcher has seen a wait, or will say that it saw none.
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
