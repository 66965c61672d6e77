package dev.rangefence.front;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.time.Clock;
import dev.rangefence.postgres.Primary;
import dev.rangefence.store.FrontedStore;
import dev.rangefence.store.StoreUnavailable;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLState;

/** A cache server's connections to the fronted database: lease, relay, visits, four for reads. */
public final class FrontedDatabase implements FrontedStore {
  private final DataSource source;
  private final Succession succession;
  private final Visits visits;
  private final Refusals refusals;
  private final Readers readers;
  private final Session leaseSession;
  private final ExecutorService leaseThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("front-lease").daemon().factory());
  private @Nullable Relay relay;

  /**
   * Set if the last request for a lease lost its connection or got none. Reads then fail at once,
   * so that their clients turn to another server in time.
   */
  private volatile @Nullable StoreUnavailable cutOff;

  /**
   * Returns without waiting for the database to be reachable.
   *
   * @param tls whether the database must be verified, unless its address says otherwise
   */
  public FrontedDatabase(String url, boolean tls, Clock clock) {
    this(url, tls, new StandbyWait(StandbyWait.USUAL_LIMIT), clock);
  }

  FrontedDatabase(String url, boolean tls, StandbyWait standbyWait, Clock clock) {
    Primary address = new Primary(url, tls);
    this.source = address.source();
    this.succession = new Succession(address, clock);
    this.visits = new Visits(address.hosts(), succession);
    this.refusals = new Refusals(clock);
    this.readers = new Readers(source, succession, standbyWait, refusals);
    this.leaseSession = new Session(source);
  }

  @Override
  public CompletableFuture<Standing> lease(ClusterId cluster) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            succession.renew(leaseSession);
            Schemas.check(leaseSession); // It may have been made anew since the session opened.
            Standing standing = standing(leaseSession, cluster);
            cutOff = null;
            return new Standing(standing.generation(), standing.kept(), refusals.addedTo(standing));
          } catch (SQLException e) {
            if (Session.WRONG_SCHEMA.equals(e.getSQLState()) || !Session.isRejection(e)) {
              readers.reconnect();
            }
            visits.hurry();
            StoreUnavailable failure = failure(leaseSession, e);
            boolean isCutOff =
                PSQLState.isConnectionError(e.getSQLState())
                    || Succession.HELD_BACK.equals(e.getSQLState());
            cutOff = isCutOff ? failure : null;
            throw failure;
          }
        },
        leaseThread);
  }

  @Override
  public void recordIn(Register register) {
    succession.use(register);
    visits.start(register);
  }

  /** For tests, which play the visits. */
  Succession succession() {
    return succession;
  }

  @Override
  public Optional<String> warning() {
    return succession.warning();
  }

  /** With no cluster, it is what the cluster that is served would be told. */
  static Standing standing(Session session, @Nullable ClusterId cluster) throws SQLException {
    try {
      if (Schemas.isOutdated(session)) {
        return keepingNothing(session, "rangefence_guard", Schemas.OUTDATED);
      } else if (Schemas.losesKeys(session)) {
        return keepingNothing(session, "rangefence_front", Schemas.LOSES_KEYS);
      }
      Optional<String> skipped = Schemas.skippedGuard(session);
      if (skipped.isPresent()) {
        return keepingNothing(session, "rangefence_front", skipped.get());
      }
      return session.query(
          "select * from rangefence_front.lease(?)",
          executed -> readStanding(Session.onlyRow(executed)),
          cluster == null ? null : cluster.random());
    } catch (SQLException e) {
      if (Session.lacksSchema(e)) {
        return new Standing(NO_GENERATION, Set.of(), Map.of());
      }
      throw e;
    }
  }

  private static Standing keepingNothing(Session session, String schema, String why)
      throws SQLException {
    return session.query(
        """
        select 0 as generation, coalesce(array_agg(name), '{}') as names,
          coalesce(array_agg(?::text), '{}') as problems from %s.fronted
        """
            .formatted(schema),
        executed -> readStanding(Session.onlyRow(executed)),
        why);
  }

  private static Standing readStanding(ResultSet row) throws SQLException {
    String[] names = (String[]) row.getArray("names").getArray();
    String[] troubles = (String[]) row.getArray("problems").getArray();
    Set<String> kept = new TreeSet<>();
    Map<String, String> problems = new TreeMap<>();
    for (int i = 0; i < names.length; i++) {
      if (troubles[i] == null) {
        kept.add(names[i]);
      } else {
        problems.put(names[i], troubles[i]);
      }
    }
    return new Standing(row.getLong("generation"), kept, problems);
  }

  /** What a reader is told. The session starts afresh, unless it is known to be sound. */
  static StoreUnavailable failure(Session session, SQLException error) {
    if (Session.isRejection(error)) {
      return StoreUnavailable.rejected(Session.describe(error));
    }
    if (!Succession.HELD_BACK.equals(error.getSQLState())) {
      session.close();
    }
    return StoreUnavailable.unreachable(Session.describe(error));
  }

  @Override
  public CompletableFuture<Filled> fill(Key key) {
    return unlessCutOff(() -> readers.fill(key, true));
  }

  @Override
  public CompletableFuture<Filled> peek(Key key) {
    return unlessCutOff(() -> readers.fill(key, false));
  }

  @Override
  public CompletableFuture<List<Bytes>> readTogether(List<Key> keys) {
    return unlessCutOff(() -> readers.readTogether(keys));
  }

  private <T> CompletableFuture<T> unlessCutOff(Supplier<CompletableFuture<T>> read) {
    StoreUnavailable failure = cutOff;
    return failure == null ? read.get() : CompletableFuture.failedFuture(failure);
  }

  @Override
  public synchronized void relayTo(Owners owners) {
    stopRelay();
    relay = new Relay(source, succession, owners);
  }

  private synchronized void stopRelay() {
    if (relay != null) {
      relay.close();
    }
  }

  @Override
  public void close() {
    stopRelay();
    readers.close();
    visits.close();
    leaseThread.execute(leaseSession::close);
    leaseThread.shutdown();
  }
}
