package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.Churner;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.protocol.CacheStats.Count;
import java.time.Duration;

/** 500 moves a minute for ten minutes, while tablets split underneath. */
final class Churn implements Scenario {
  static final int MOVES_PER_MINUTE = 500;
  private static final int SPLITS = 120;

  @Override
  public String name() {
    return "churn";
  }

  @Override
  public void play(Run run) {
    Duration duration = run.settings().duration(Duration.ofMinutes(10), Duration.ofSeconds(40));
    int tabletsBefore = run.backing().shape().tablets();
    long straddlingBefore = straddlingInstalls(run);
    long leastSlack = Long.MAX_VALUE;
    String tightest = "";
    long startNanos = run.step("ranges start to move, and tablets to split", () -> {});
    Churner churner = run.churn(MOVES_PER_MINUTE);
    try (churner) {
      for (int round = 1; run.recorder().nanos() - startNanos < duration.toNanos(); round++) {
        if (run.hasStorageNodes()) {
          run.storage().split(run.random().nextLong()).join();
        }
        BackingStore.Shape shape = run.backing().shape();
        long ranges = run.admin().status().join().ranges();
        if (ranges + shape.tablets() - shape.guardFragments() < leastSlack) {
          leastSlack = ranges + shape.tablets() - shape.guardFragments();
          tightest =
              "at worst %,d fragments for %,d ranges and %,d tablets"
                  .formatted(shape.guardFragments(), ranges, shape.tablets());
        }
        long dueNanos = startNanos + duration.toNanos() / SPLITS * round;
        Waiting.sleep(Duration.ofNanos(Math.max(0, dueNanos - run.recorder().nanos())));
      }
    }

    // The last second's moves may not have been started.
    long due = (duration.toSeconds() - 1) * MOVES_PER_MINUTE / 60;
    run.expect(
        "500 moves a minute complete",
        churner.completed() >= due,
        "%,d in %d s".formatted(churner.completed(), duration.toSeconds()));
    run.expect("guard fragments stay within ranges plus tablets", leastSlack >= 0, tightest);
    run.figure("failed_moves", churner.failed());
    run.figure(
        "failed_writes", RecentOperations.since(run.recorder(), startNanos).writes().failures());
    run.figure("bytes_handed_over", ClusterQueries.total(run, Count.HANDOVER_BYTES));
    if (run.hasStorageNodes()) {
      StraddlingInstall.play(run);
      long straddling = straddlingInstalls(run) - straddlingBefore;
      int splits = run.backing().shape().tablets() - tabletsBefore;
      run.expect(
          "installs straddle tablets and are retried",
          straddling > 0,
          straddling + " installs, over " + splits + " splits");
    }
    run.expectNoFailedRead();
  }

  private static long straddlingInstalls(Run run) {
    return run.hasStorageNodes() ? StraddlingInstall.straddlingInstalls(run) : 0;
  }
}
