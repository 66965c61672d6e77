package dev.rangefence.postgres;

import dev.rangefence.store.history.CommitLevel;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Notices that the admitted primary takes no commit for want of its synchronous standby, which may
 * have been promoted. Only the leader's health rests on that.
 */
final class CommitWatch {
  /** The leader reviews twice a second, so this is as long as a write waits. */
  private static final int REVIEWS_WITHOUT_A_COMMIT = 6;

  /** A controller that no longer leads makes no review that could end its verdict. */
  private static final Duration VERDICT_TERM = Duration.ofSeconds(3);

  private final Lane<Long, CommitLevel> probes;
  private final AtomicInteger reviewsSinceCommit = new AtomicInteger();
  private long watched;
  private Lane.@Nullable Job<Long, CommitLevel> probe;
  private volatile @Nullable Long stalledAtNanos;

  CommitWatch(Lane<Long, CommitLevel> probes) {
    this.probes = probes;
  }

  /** On the inspector's thread. A standby that is cut off counts as connected for a minute. */
  void review(Connection toPrimary, long instance) throws SQLException {
    boolean missing = Standbys.areMissing(toPrimary);
    if (Standbys.awaitedBy(toPrimary) == 0 || instance != watched) {
      watched = instance;
      reviewsSinceCommit.set(0);
    } else if (!missing) {
      reviewsSinceCommit.incrementAndGet();
      startProbe();
    }
    boolean stalled = missing || reviewsSinceCommit.get() > REVIEWS_WITHOUT_A_COMMIT;
    stalledAtNanos = stalled ? System.nanoTime() : null;
  }

  private void startProbe() {
    if (probe == null || probe.answer.isDone()) {
      probe = probes.offer(watched);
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
  boolean isStalled() {
    Long at = stalledAtNanos;
    return at != null && System.nanoTime() - at < VERDICT_TERM.toNanos();
  }
}
