package dev.rangefence.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Notices that the admitted primary takes no commit for want of its synchronous standby, which may
 * have been promoted. That only has the leader look at other hosts: the controllers judge whichever
 * it finds like any other instance.
 */
final class CommitWatch {
  /** The leader reviews twice a second, so this is as long as a write waits. */
  private static final int REVIEWS_WITHOUT_A_COMMIT = 6;

  /** A controller that no longer leads makes no review that could end its verdict. */
  private static final Duration VERDICT_TERM = Duration.ofSeconds(3);

  /** An instance that takes no commit. */
  record Stall(long instance, long timeline, long seenNanos) {}

  /** How many standbys a commit waits for, and how many are connected. */
  record Quorum(int awaited, int connected) {
    static Quorum of(Connection connection) throws SQLException {
      try (PreparedStatement query =
              connection.prepareStatement(
                  "select rangefence.awaited_standbys(), count(*) from pg_stat_replication");
          ResultSet row = query.executeQuery()) {
        row.next();
        return new Quorum(row.getInt(1), row.getInt(2));
      }
    }

    boolean isShort() {
      return awaited > connected;
    }
  }

  private final Lane<Long, History.Reached> probes;
  private final AtomicInteger reviewsSinceCommit = new AtomicInteger();
  private long watched;
  private Lane.@Nullable Job<Long, History.Reached> probe;
  private volatile @Nullable Stall stall;

  CommitWatch(Lane<Long, History.Reached> probes) {
    this.probes = probes;
  }

  /** On the inspector's thread. A standby that is cut off counts as connected for a minute. */
  void review(Connection connection, long instance) throws SQLException {
    Quorum quorum = Quorum.of(connection);
    if (quorum.awaited() == 0 || instance != watched) {
      watched = instance;
      reviewsSinceCommit.set(0);
    } else if (!quorum.isShort()) {
      reviewsSinceCommit.incrementAndGet();
      startProbe(instance);
    }
    stall =
        quorum.isShort() || reviewsSinceCommit.get() > REVIEWS_WITHOUT_A_COMMIT
            ? new Stall(instance, History.timeline(connection), System.nanoTime())
            : null;
  }

  private void startProbe(long instance) {
    if (probe == null || probe.answer.isDone()) {
      probe = probes.offer(instance);
      if (probe != null) {
        probe.answer.whenComplete((_, failure) -> onProbeEnd(failure == null));
      }
    }
  }

  /** A commit hangs without its standby. One that fails sooner, as for a lock, shows no stall. */
  private void onProbeEnd(boolean committed) {
    reviewsSinceCommit.updateAndGet(
        reviews -> committed || reviews <= REVIEWS_WITHOUT_A_COMMIT ? 0 : reviews);
  }

  /** For any thread. */
  Optional<Stall> stall() {
    return Optional.ofNullable(stall)
        .filter(it -> System.nanoTime() - it.seenNanos() < VERDICT_TERM.toNanos());
  }
}
