package dev.rangefence.postgres;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the only host of the store's address still leads to the admitted instance
 * (H11). A former primary cannot know that its name has moved, and keeps its open connections. Only
 * a new login shows where the name leads.
 *
 * <p>If the database has had a standby, each record of commits waits for a login of its own. Any
 * other database has no live copy to fail over to, and is only checked with each review.
 */
final class NameCheck {
  private static final int DEADLINE_SECONDS = 3;

  /** A controller that no longer leads makes no login that could end its complaint. */
  private static final Duration COMPLAINT = Duration.ofSeconds(4);

  private final Hosts hosts;
  private final Runnable reconnect;
  private CompletableFuture<?> reviewing = completedFuture(null);
  private volatile boolean mayHaveStandby = true;

  /** The instance that the latest login asked for, if another one answered. */
  private volatile @Nullable Long left;

  private volatile @Nullable String failure;
  private volatile long failedAtNanos;

  /**
   * @param reconnect called on any thread, if the open connections lead to a former primary
   */
  NameCheck(Hosts hosts, Runnable reconnect) {
    this.hosts = hosts;
    this.reconnect = reconnect;
  }

  /** Completes on any thread. A login that fails shows nothing, and so counts as a no. */
  CompletableFuture<Boolean> confirm(long instance) {
    return hosts.count() == 1 && (mayHaveStandby || hasLeft(instance))
        ? logIn(instance)
        : completedFuture(true);
  }

  boolean hasLeft(long instance) {
    return Long.valueOf(instance).equals(left);
  }

  /** On the inspector's thread. It turns an idle cluster to the successor too. */
  void review(Connection toPrimary, long instance) throws SQLException {
    if (hosts.count() == 1) {
      mayHaveStandby = Standbys.hasHadOne(toPrimary);
      if (reviewing.isDone()) {
        reviewing = logIn(instance);
      }
    }
  }

  /** Why no commit can be recorded, if so. */
  Optional<String> problem() {
    return Optional.ofNullable(failure)
        .filter(_ -> mayHaveStandby && System.nanoTime() - failedAtNanos < COMPLAINT.toNanos())
        .map(why ->
            "no write is acknowledged until a new login shows that %s still leads to the primary: %s"
                .formatted(hosts.nameOf(0), why));
  }

  private CompletableFuture<Boolean> logIn(long instance) {
    return CompletableFuture.supplyAsync(
            () -> leadsTo(instance), task -> Thread.ofVirtual().name("postgres-name").start(task))
        .completeOnTimeout(false, DEADLINE_SECONDS, SECONDS);
  }

  private boolean leadsTo(long instance) {
    try (Connection connection = hosts.connectTo(0)) {
      boolean same = History.isAt(connection, instance);
      failure = null;
      left = same ? null : instance;
      if (!same) {
        reconnect.run();
      }
      return same;
    } catch (SQLException | UnfitDatabaseException e) {
      failedAtNanos = System.nanoTime();
      failure = PostgresStore.why(e);
      return false;
    }
  }
}
