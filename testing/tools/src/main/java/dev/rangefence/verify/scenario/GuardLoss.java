package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Rule;
import dev.rangefence.verify.load.Load;
import java.time.Duration;
import java.util.List;

/**
 * A storage node comes back without its guards, and then every replica loses those of over 5,000
 * ranges (G6). One key takes 400 writes a second throughout, and a former owner keeps trying to get
 * back in.
 */
final class GuardLoss implements Scenario {
  private static final int RANGES = 5120;
  private static final Duration WRITE_LIMIT = Duration.ofSeconds(2);
  private static final Duration WINDOW = Duration.ofSeconds(3);

  @Override
  public String name() {
    return "guard-loss";
  }

  @Override
  public ClusterSpec cluster(ClusterSpec usual, Settings settings) {
    // With no sharder, nothing merges the ranges.
    return usual
        .withSetting(Role.CONTROLLER, "ranges", RANGES)
        .withSetting(Role.CONTROLLER, "sharder", false);
  }

  @Override
  public void play(Run run) {
    Duration duration = run.settings().duration(Duration.ofMinutes(1), Duration.ZERO);
    List<Key> hot = run.newKeys("hot").limit(1).toList();
    run.load().stream(400, hot, run.load()::put);
    run.load().stream(400, hot, (sender, _) -> run.load().read(sender, hot));
    try (FormerOwner former = new FormerOwner(run)) {
      if (run.hasStorageNodes()) {
        LocalNode node = ClusterQueries.storageLeader(run);
        NodeFault.ERASE_GUARDS.strike(run, node);
        NodeFault.ERASE_GUARDS.repair(run, node);
        run.await("storage is whole again", () -> ClusterQueries.storageIsWhole(run));
        run.load().awaitRecovery();
      }
      long startNanos = run.recorder().nanos();
      do {
        lose(run, hot, false);
        lose(run, hot, true);
      } while (run.recorder().nanos() - startNanos < duration.toNanos());

      // Recovery is so quick that the former owner might never meet a tablet without guards.
      Rule noFreshTokens = Rule.hold("controller", "cache");
      run.fault(
          "lose the guards while fresh tokens are held back",
          () -> {
            run.faults().add(noFreshTokens);
            run.backing().dropGuards(true);
          });
      Waiting.sleep(Duration.ofMillis(1500));
      run.step("let the tokens through", () -> run.faults().lift(noFreshTokens));
      Waiting.sleep(WINDOW);
      former.expectRefused();
      run.expect(
          "some of them arrived while the guards were gone", former.metLostGuards(), "see above");
    }
  }

  private static void lose(Run run, List<Key> hot, boolean floorToo) {
    Load load = run.load();
    String what = floorToo ? "guards and floors lost: " : "guards lost: ";
    int ranges = run.admin().status().join().ranges();
    List<Key> spread = run.newKeys("spread").limit(256).toList();
    double hitsBefore = ClusterQueries.hitShare(run, () -> Waiting.sleep(WINDOW));

    long lossNanos =
        run.fault(
            what + "every replica, %,d ranges".formatted(ranges),
            () -> run.backing().dropGuards(floorToo));
    spread.forEach(key -> load.put(load.clients().getFirst(), key));
    double hitsAfter = ClusterQueries.hitShare(run, () -> Waiting.sleep(WRITE_LIMIT));
    Waiting.sleep(WINDOW.minus(WRITE_LIMIT));
    load.awaitRecovery();

    RecentOperations after = RecentOperations.since(run.recorder(), lossNanos);
    long failedReads = after.reads().failures();
    run.expect(
        what + "hits go on",
        ranges >= 5000 && failedReads == 0 && hitsAfter >= 0.8 * hitsBefore,
        "%.0f%% of reads hit, %.0f%% before; %d failed; %,d ranges"
            .formatted(100 * hitsAfter, 100 * hitsBefore, failedReads, ranges));
    run.expectWithin(
        what + "the hot key's writes resume within 2 s",
        WRITE_LIMIT,
        after.writes().of(hot).longestSilenceNanos(lossNanos + WRITE_LIMIT.toNanos()));
    run.expectWithin(
        what + "256 keys all over take a write within 2 s",
        WRITE_LIMIT,
        after.writes().allAnsweredNanos(spread) - lossNanos);
  }
}
