package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Timer;
import dev.rangefence.faults.Rule;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.verify.load.Load;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * All controllers are killed, later paused, and in the full form killed in the middle of a move.
 * Owners go on under storage's word (L10).
 */
final class ControllerOutage implements Scenario {
  /** By now every term that the controllers granted is over. */
  private static final Duration TERMS_OVER = Duration.ofSeconds(3);

  /** Holds a move open for long enough to kill its leader, and costs no lease. */
  private static final Duration LAG = Duration.ofMillis(600);

  @Override
  public String name() {
    return "controller-outage";
  }

  @Override
  public void play(Run run) {
    Duration outage = run.settings().duration(Duration.ofMinutes(1), Duration.ofSeconds(7));
    run.admin().setSharder(false).join();
    for (NodeFault fault : List.of(NodeFault.KILL, NodeFault.PAUSE)) {
      run.await("no range is moving", () -> run.admin().status().join().unsettledRanges() == 0);
      endure(run, fault, outage);
    }
    if (!run.settings().isShort()) {
      interruptMove(run, owner -> Rule.delay(owner, "controller", LAG), "after the release");
      interruptMove(run, owner -> Rule.delay("controller", owner, LAG), "before the release");
    }
    long expired = run.admin().status().join().expiredLeases();
    run.expect("every server keeps its lease", expired == 0, expired + " expired");
  }

  /** The range must fall back to its old owner (M6), under the guard of the target (M7). */
  private static void interruptMove(Run run, Function<String, Rule> lag, String when) {
    run.await("no range is moving", () -> run.admin().status().join().unsettledRanges() == 0);
    Load load = run.load();
    LocalNode owner = ClusterQueries.largestOwner(run);
    LocalNode leader = ClusterQueries.controllerLeader(run);
    LocalNode target =
        run.cluster().nodes(Role.CACHE).stream()
            .filter(node -> !node.equals(owner))
            .findAny()
            .orElseThrow();
    List<Key> keys =
        run.newKeys("moving").filter(ClusterQueries.ownedBy(run, owner.name())).limit(1).toList();
    Timer writes = load.stream(20, keys, load::put);
    Timer reads = load.stream(200, keys, (sender, key) -> load.read(sender, List.of(key)));
    List<LocalNode> controllers = run.cluster().nodes(Role.CONTROLLER);
    long startNanos = run.recorder().nanos();
    AtomicBoolean finished = new AtomicBoolean();
    Episode.onLinks(_ -> List.of(lag.apply(owner.name())))
        .play(
            run,
            () -> {
              CompletableFuture<?> move =
                  run.admin().move(keys.getFirst().position(), target.name());
              Waiting.sleep(LAG.dividedBy(3));
              NodeFault.KILL.strike(run, leader);
              finished.set(move.isDone());
              controllers.stream()
                  .filter(node -> !node.equals(leader))
                  .forEach(node -> NodeFault.KILL.strike(run, node));
            });
    // Longer than a write's timeout, so that none can simply outwait the outage.
    Waiting.sleep(Duration.ofSeconds(15));
    run.step("bring the controllers back", () -> controllers.forEach(LocalNode::start));
    controllers.forEach(LocalNode::awaitReady);
    Episode.recover(run);
    List.of(writes, reads).forEach(load::cancel);

    RecentOperations all = RecentOperations.since(run.recorder(), startNanos);
    run.expect(
        "all controllers killed in a move, " + when + ": no read or write fails",
        !finished.get() && all.failures() == 0,
        all.failures() + " of " + all.operations().size() + " failed");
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
