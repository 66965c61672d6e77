package dev.rangefence.front;

import dev.rangefence.core.internal.Log;
import dev.rangefence.core.time.Clock;
import dev.rangefence.front.PrimaryRecord.Reading;
import dev.rangefence.postgres.Primary;
import dev.rangefence.store.FrontedStore.Register;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;

/**
 * Keeps one server's sessions with the database that its cluster has recorded, and has a successor
 * recorded and released (F15, F16). For any thread.
 *
 * <p>A successor takes no write until it is released. So a {@link #visit} that is late, or never
 * gets there, delays its writers and leaves no read stale.
 */
final class Succession {
  private static final Logger LOG = Log.named(Succession.class.getName());

  /** The state of an error after which the session stays open, so that it can retire its run. */
  static final String HELD_BACK = "08RF1";

  /** The states of a server that stops, crashes or starts, and of one that lacks the database. */
  private static final Set<String> NO_DATABASE = Set.of("57P01", "57P02", "57P03", "3D000");

  private final Primary address;
  private final PrimaryRecord record;
  private final Map<String, Sight> sights = new ConcurrentHashMap<>();
  private final Set<String> unheard = ConcurrentHashMap.newKeySet();
  private final Map<String, String> refusals = new ConcurrentHashMap<>();

  Succession(Primary address, Clock clock) {
    this.address = address;
    this.record = new PrimaryRecord(clock);
    unheard.addAll(address.hosts());
  }

  void use(Register register) {
    record.use(register);
  }

  /** Before a lease: throws unless the record, as read after this call, names the session's run. */
  void renew(Session session) throws SQLException {
    Reading reading = record.read();
    if (isForsaken(session, heirs(reading))) {
      session.run(Session.writing("rangefence_front.retire()"));
    }
    check(session, reading);
  }

  /**
   * A name that has moved may move back, and no cache would hear of the commits here. It is only an
   * open session that can tell this database so.
   */
  private boolean isForsaken(Session session, Heirs heirs) throws SQLException {
    Sight own = session.sight();
    return !heirs.isRecorded(own)
        && heirs.recordedHost().isPresent()
        && heirs.sights().size() == address.hosts().size()
        && heirs.sights().values().stream().noneMatch(sight -> sight.run() == own.run())
        && session.text("select to_regproc('rangefence_front.retire')").isPresent();
  }

  /** Throws unless what the session has read so far came from the recorded database. */
  void confirm(Session session) throws SQLException {
    Reading recent = record.recent();
    check(
        session,
        recent != null && heirs(recent).isRecorded(session.sight()) ? recent : record.read());
  }

  private void check(Session session, Reading reading) throws SQLException {
    Heirs heirs = heirs(reading);
    if (reading.recorded() == null) {
      recordTheFirst(session.host());
      heirs = heirs(record.read());
    }
    Optional<String> objection = heirs.objection();
    if (!heirs.isRecorded(session.sight())) {
      throw Session.unavailable(objection.orElse(heirs.whyNoneIsRead()));
    } else if (objection.isPresent()) {
      throw new SQLException(objection.get(), HELD_BACK);
    }
  }

  /** So that a read just after the first 'front add' need not fail. */
  private synchronized void recordTheFirst(String host) throws SQLException {
    try (Connection database = look(host)) {
      Sight sight = sights.get(host);
      if (sight != null) {
        advance(host, database, sight);
      }
    }
  }

  /** Whether the session is known to be with another database than the recorded one. */
  boolean isAstray(Session session) throws SQLException {
    Reading recent = record.recent();
    return recent != null && session.isOpen() && !heirs(recent).isRecorded(session.sight());
  }

  /** Waits between a database's record and its release. */
  interface Wait {
    void sleep(Duration time) throws InterruptedException;
  }

  /**
   * Logs in afresh at one host, since an open session does not follow a name that moves. It records
   * and releases the database there, if that is due.
   */
  void visit(String host, Wait wait) throws InterruptedException {
    try (Connection database = look(host)) {
      Sight sight = sights.get(host);
      if (sight != null && advance(host, database, sight)) {
        record.release(database, sight, wait);
        sights.put(host, Sight.of(database));
      }
    } catch (SQLException e) {
      LOG.log(Level.DEBUG, () -> host + " of the fronted database: " + Session.describe(e));
    }
  }

  private Connection look(String host) throws SQLException {
    Connection database = null;
    try {
      database = address.open(host);
      sights.put(host, Sight.of(database));
      refusals.remove(host);
      return database;
    } catch (SQLException e) {
      if (isAway(e)) {
        sights.remove(host);
        refusals.remove(host);
      } else {
        refusals.put(host, Session.describe(e));
      }
      if (database != null) {
        database.close();
      }
      throw e;
    } finally {
      unheard.remove(host);
    }
  }

  /** Any other server runs, and is what it was, although no login there succeeds. */
  private static boolean isAway(SQLException error) {
    return NO_DATABASE.contains(String.valueOf(error.getSQLState()))
        || (error.getCause() instanceof IOException && !(error.getCause() instanceof SSLException));
  }

  /** Returns whether the database is the recorded one, and awaits its release. */
  private boolean advance(String host, Connection database, Sight sight) throws SQLException {
    if (!sight.isPrimary()) {
      return false;
    }
    Reading reading = record.read();
    Heirs heirs = heirs(reading);
    if (heirs.shouldSucceed(host)) {
      heirs = heirs(record.replace(reading, database, sight, host));
      if (heirs.isRecorded(sight)) {
        LOG.log(Level.INFO, "the cluster now reads its fronted tables from " + host);
      }
      sights.put(host, Sight.of(database));
    } else if (heirs.isTaken(sight)) {
      return false;
    }
    if (!heirs.isRecorded(sight)) {
      return false;
    }
    address.prefer(host);
    return sight.hasFence()
        && (!sight.takesWrites() || !sight.isHeldBy(reading.cluster()) || sight.isNewlyMade());
  }

  private Heirs heirs(Reading reading) {
    Set<String> silent = new HashSet<>(unheard); // First, since a sight comes before its removal.
    return new Heirs(reading.cluster(), reading.recorded(), Map.copyOf(sights), silent);
  }

  /** What would keep a fail-over from being followed, or from being safe. */
  Optional<String> warning() {
    if (sights.values().stream().anyMatch(sight -> sight.isPrimary() && !sight.hasFence())) {
      return Optional.of(Schemas.NO_FENCE);
    }
    return Optional.of(
            new TreeMap<>(refusals)
                .entrySet().stream()
                    .map(each -> "no login at " + each.getKey() + ": " + each.getValue())
                    .collect(Collectors.joining("; ")))
        .filter(text -> !text.isEmpty());
  }
}
