package dev.rangefence.postgres;

import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.ExternalStorage;
import dev.rangefence.store.Store;
import dev.rangefence.store.history.CommitMark;
import dev.rangefence.store.history.Gate;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.history.Sighting;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * One process's way to a PostgreSQL database. Its gate starts open to the instance that it met, for
 * tools. Cache servers and controllers set the gate by the leading controller's rulings.
 */
public final class PostgresStorage implements ExternalStorage {
  private static final String NO_SUCH_DATABASE = "3D000";

  /** What this process keeps for one cluster's tables, and forgets for another's. */
  private record Tie(ClusterId id, Lanes lanes) {}

  final Inspector inspector;

  private final String cluster;
  private final PGSimpleDataSource pooled;
  private volatile Tie tie;

  private PostgresStorage(
      String cluster, ClusterId id, Ruling first, PGSimpleDataSource pooled, Inspector inspector) {
    this.cluster = cluster;
    this.pooled = pooled;
    this.inspector = inspector;
    this.tie = tie(id, first);
  }

  /**
   * Checks the database, and creates or migrates schema {@code rangefence} in it if need be.
   *
   * @throws UnfitDatabaseException if it is out of reach, a standby, another cluster's, or set up
   *     so that it could lose an acknowledged write
   */
  public static PostgresStorage connect(String url, @Nullable String password, String cluster) {
    try (Connection connection = Connections.to(url, password).getConnection()) {
      Schema.prepare(
          connection, cluster, ClusterId.draw(new SecureRandom(), System.currentTimeMillis()));
      ClusterId id = History.clusterId(connection);
      Sighting seen = History.look(connection, cluster, id);
      if (!(seen instanceof Sighting.Instance instance)) {
        throw new UnfitDatabaseException(String.valueOf(seen.objection(CommitMark.NONE)));
      }
      boolean throughPooler = Connections.isThroughPooler(connection);
      return new PostgresStorage(
          cluster,
          id,
          new Ruling.Open(instance.id(), CommitMark.of(instance.mark().life(), 0, 0)),
          Connections.forPool(url, password, throughPooler),
          new Inspector(Connections.forInspector(url, password, throughPooler)));
    } catch (SQLException e) {
      throw new UnfitDatabaseException(Schema.UNFIT + e.getMessage());
    }
  }

  @Override
  public Store open(Loop loop) {
    return new PostgresStore(this, loop);
  }

  @Override
  public CompletableFuture<ClusterId> clusterId() {
    return PostgresStore.orUnavailable(inspector.submit(History::clusterId), Runnable::run);
  }

  @Override
  public synchronized void belongTo(ClusterId id) {
    Tie former = tie;
    if (!former.id().equals(id)) {
      tie = tie(id, new Ruling.Closed(false, "the controllers have yet to examine the database"));
      Thread.ofVirtual().name("postgres-old-lanes").start(former.lanes()::close);
    }
  }

  @Override
  public synchronized void close() {
    tie.lanes().close();
    inspector.close();
  }

  Lanes lanes() {
    return tie.lanes();
  }

  /**
   * It also has new commits confirmed, so that reads seldom wait for that, and so that the mark
   * here keeps up with what other processes acknowledge. Completes on any thread.
   */
  CompletableFuture<Sighting> look() {
    Tie current = tie;
    Lanes lanes = current.lanes();
    return inspector
        .submit(connection -> History.look(connection, cluster, current.id()))
        .exceptionally(PostgresStorage::unseen)
        .thenApply(sighting -> {
          if (sighting instanceof Sighting.Instance found
              && !lanes.gate.mayShow(found.id(), found.mark())) {
            lanes.confirmations.offerIfIdle(found.id());
          }
          return sighting;
        });
  }

  static Sighting unseen(Throwable failure) {
    return switch (Causes.unwrap(failure)) {
      case UnfitDatabaseException unfit -> new Sighting.Unfit(String.valueOf(unfit.getMessage()));
      case SQLException gone when NO_SUCH_DATABASE.equals(gone.getSQLState()) ->
          new Sighting.Unfit(NotApplied.describe(gone) + ". Restore it");
      case Throwable other -> new Sighting.Unreachable(other.toString());
    };
  }

  private Tie tie(ClusterId id, Ruling first) {
    Gate gate = new Gate(first);
    SqlSessions sessions =
        new SqlSessions(
            gate, () -> Connections.pool(pooled, Lanes.CONNECTIONS), inspector::connectFailure);
    return new Tie(id, new Lanes(gate, sessions));
  }
}
