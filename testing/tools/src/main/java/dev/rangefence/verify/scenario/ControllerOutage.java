package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.CacheStats.Count;
import java.time.Duration;
import java.util.List;

/** All controllers are killed, and later paused. Owners go on under storage's word (L10). */
final class ControllerOutage implements Scenario {
  /** By now every term that the controllers granted is over. */
  private static final Duration TERMS_OVER = Duration.ofSeconds(3);

  @Override
  public String name() {
    return "controller-outage";
  }

  @Override
  public void play(Run run) {
    Duration outage = run.settings().duration(Duration.ofMinutes(1), Duration.ofSeconds(7));
    // A range that is between two owners when the outage begins takes no writes until it ends.
    run.admin().setSharder(false).join();
    for (NodeFault fault : List.of(NodeFault.KILL, NodeFault.PAUSE)) {
      run.await("no range is moving", () -> run.admin().status().join().unsettledRanges() == 0);
      endure(run, fault, outage);
    }
    long expired = run.admin().status().join().expiredLeases();
    run.expect("every server keeps its lease", expired == 0, expired + " expired");
  }

  private static void endure(Run run, NodeFault fault, Duration outage) {
    List<LocalNode> controllers = run.cluster().nodes(Role.CONTROLLER);
    double hitsBefore = ClusterQueries.hitShare(run, () -> Waiting.sleep(Duration.ofSeconds(2)));
    long startNanos = run.recorder().nanos();
    controllers.forEach(node -> fault.strike(run, node));
    Waiting.sleep(TERMS_OVER);
    long grants = ClusterQueries.total(run, Count.LEASES_GRANTED);
    double hits = ClusterQueries.hitShare(run, () -> Waiting.sleep(outage.minus(TERMS_OVER)));
    grants = ClusterQueries.total(run, Count.LEASES_GRANTED) - grants;
    run.step(
        "bring the controllers back",
        () -> controllers.forEach(fault == NodeFault.KILL ? LocalNode::start : LocalNode::resume));
    controllers.forEach(LocalNode::awaitReady);
    Episode.recover(run);

    RecentOperations all = RecentOperations.since(run.recorder(), startNanos);
    String what = "all controllers " + (fault == NodeFault.KILL ? "killed: " : "paused: ");
    run.expect(
        what + "no read or write fails",
        all.failures() == 0,
        all.failures() + " of " + all.operations().size() + " failed");
    run.expect(
        what + "hits and read leases go on",
        hits >= 0.9 * hitsBefore && grants > 0,
        "%.0f%% hits, against %.0f%% before; %d leases"
            .formatted(100 * hits, 100 * hitsBefore, grants));
  }
}
