package dev.rangefence.postgres;

import dev.rangefence.store.HolderId;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Finds out whether commits wait for a standby (H6), and whether one was promoted (H7). */
final class Standbys implements AutoCloseable {
  private static final String UNNAMED =
      "the store's address does not name the standbys, one of which may have been promoted";

  /** A name may be a proxy's, and lead to whichever standby there is now. */
  private static final String HAS_NEWCOMER =
      """
      select (rangefence.awaited_standbys() > 0 and exists (
        select pid from pg_stat_replication where application_name <> 'pg_basebackup'
        except select commits from rangefence.slots where slot = -4))::text
      """;

  /** One running server, under whichever name it was reached. */
  private record Server(String started, boolean standby, long system, long timeline) {
    private static final String QUERY =
        """
        select extract(epoch from pg_postmaster_start_time())::text, pg_is_in_recovery(),
          (pg_control_system()).system_identifier, case when pg_is_in_recovery()
            then to_hex(greatest((pg_control_checkpoint()).timeline_id,
              (pg_control_recovery()).min_recovery_end_timeline))
            else left(pg_walfile_name(pg_current_wal_lsn()), 8) end
        """;

    static Server at(Connection connection) throws SQLException {
      try (PreparedStatement query = connection.prepareStatement(QUERY);
          ResultSet row = query.executeQuery()) {
        row.next();
        long timeline = Long.parseLong(row.getString(4), 16);
        return new Server(row.getString(1), row.getBoolean(2), row.getLong(3), timeline);
      }
    }

    boolean mayFollow(Server primary) {
      return standby && system == primary.system && timeline <= primary.timeline;
    }
  }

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
    if (instance == proven || awaitedBy(watcher) == 0) {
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
   * each named one says so itself. A commit does not tell who confirmed it, so it is proof only
   * behind one name, where the controllers admit no copy by themselves (H6). One thread at a time.
   */
  History.Reached confirmStillPrimary(SqlSession session, HolderId caller) throws SQLException {
    History.Reached reached = History.reachStandbys(session, caller);
    if (count() > 0) {
      askEveryHost(session.connection(), reached.followed());
    } else if (!reached.followed()) {
      alone = session.instance();
    } else if (reached.standbys() == 0) {
      throw unproven(UNNAMED);
    }
    if (reached.followed() && first(session.connection(), HAS_NEWCOMER).equals("true")) {
      throw unproven(
          "a standby has connected since, in the place of one that may have been promoted, and that"
              + " the store's address perhaps does not name");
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

  /** Several names may lead to one server, while H6 takes each name for a standby. */
  private void askEveryHost(Connection toPrimary, boolean followed) throws SQLException {
    Server primary = Server.at(toPrimary);
    Set<String> standbys = new HashSet<>();
    for (int host = 0; host < hosts.count(); host++) {
      Server other = ask(host);
      if (other.mayFollow(primary)) {
        standbys.add(other.started());
      } else if (!other.equals(primary)) {
        String why = other.standby() ? " follows another primary" : " is a primary too";
        throw unproven(hosts.nameOf(host) + why);
      }
    }
    if (followed
        && standbys.size() < count()
        && standbys.size() < Math.max(1, awaitedBy(toPrimary))) {
      throw unproven(UNNAMED);
    }
  }

  private Server ask(int host) throws SQLException {
    try {
      if (toHost.get(host) == null) {
        toHost.set(host, hosts.connectTo(host));
      }
      return Server.at(Objects.requireNonNull(toHost.get(host)));
    } catch (SQLException _) {
      Connections.abort(toHost.getAndSet(host, null));
      throw unproven(hosts.nameOf(host) + " may have been promoted, since it does not answer");
    }
  }

  private static SQLException unproven(String why) {
    return new SQLException("no controller is heard, and " + why, "RF001");
  }

  private static int awaitedBy(Connection toPrimary) throws SQLException {
    return Integer.parseInt(first(toPrimary, "select rangefence.awaited_standbys()"));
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
