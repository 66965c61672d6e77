package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import java.time.Duration;

/** Every node in turn gets SIGTERM and is started again, as in an upgrade. No read fails. */
final class RollingRestart implements Scenario {
  private static final Duration REST = Duration.ofSeconds(1);

  @Override
  public String name() {
    return "rolling-restart";
  }

  @Override
  public void play(Run run) {
    Duration duration = run.settings().duration(Duration.ofMinutes(2), Duration.ZERO);
    long startNanos = run.recorder().nanos();
    long expiredBefore = run.admin().status().join().expiredLeases();
    do {
      for (LocalNode node : run.cluster().nodes()) {
        run.fault("stop " + node, node::stop);
        run.restart(node);
        run.await("storage is whole again", () -> ClusterQueries.storageIsWhole(run));
        Waiting.sleep(REST);
      }
    } while (run.recorder().nanos() - startNanos < duration.toNanos());

    long expired = run.admin().status().join().expiredLeases() - expiredBefore;
    run.expectNoFailedRead();
    run.expect("no lease runs out", expired == 0, expired + " expired");
    run.figure(
        "failed_writes", RecentOperations.since(run.recorder(), startNanos).writes().failures());
    run.figure("hit_share_afterwards", ClusterQueries.hitShare(run, () -> Waiting.sleep(REST)));
  }
}
