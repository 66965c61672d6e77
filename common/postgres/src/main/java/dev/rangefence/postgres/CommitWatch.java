package dev.rangefence.postgres;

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

  private record Verdict(Stall stall, long nanos) {}

  private final Lane<Boolean, History.Reached> probes;
  private final AtomicInteger reviewsSinceCommit = new AtomicInteger();
  private long watched;
  private Lane.@Nullable Job<Boolean, History.Reached> probe;
  private volatile @Nullable Verdict verdict;

  /** From just before the latest probe that committed. */
  private volatile @Nullable Standing confirmed;

  /**
   * @param probes each request says whether its commit is to be counted
   */
  CommitWatch(Lane<Boolean, History.Reached> probes) {
    this.probes = probes;
  }

  /**
   * On the inspector's thread. A standby that is cut off counts as connected for a minute.
   *
   * @param outdates whether to leave behind a host that was promoted for a trial
   */
  void review(long instance, Standing now, boolean outdates) {
    if (outdates && !now.lacksStandbys()) {
      startProbe(true, now);
    }
    if (now.awaited() == 0 || instance != watched) {
      watched = instance;
      reviewsSinceCommit.set(0);
    } else if (!now.lacksStandbys()) {
      reviewsSinceCommit.incrementAndGet();
      startProbe(false, now);
    }
    verdict =
        now.lacksStandbys() || reviewsSinceCommit.get() > REVIEWS_WITHOUT_A_COMMIT
            ? new Verdict(stallOf(instance, now), System.nanoTime())
            : null;
  }

  /** What is known of this primary, should it take no commit. */
  Stall stallOf(long instance, Standing now) {
    Standing last = confirmed;
    return new Stall(
        instance, now, last != null && last.timeline() == now.timeline() ? last.position() : 0);
  }

  private void startProbe(boolean counted, Standing before) {
    if (probe == null || probe.answer.isDone()) {
      probe = probes.offer(counted);
      if (probe != null) {
        probe.answer.whenComplete((_, failure) -> onProbeEnd(before, failure == null));
      }
    }
  }

  /** A commit hangs without its standby. One that fails sooner, as for a lock, shows no stall. */
  private void onProbeEnd(Standing before, boolean committed) {
    if (committed) {
      confirmed = before;
    }
    reviewsSinceCommit.updateAndGet(
        reviews -> committed || reviews <= REVIEWS_WITHOUT_A_COMMIT ? 0 : reviews);
  }

  /** For any thread. */
  Optional<Stall> stall() {
    return Optional.ofNullable(verdict)
        .filter(it -> System.nanoTime() - it.nanos() < VERDICT_TERM.toNanos())
        .map(Verdict::stall);
  }
}
