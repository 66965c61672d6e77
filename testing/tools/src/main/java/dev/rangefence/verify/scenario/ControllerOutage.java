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
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * All controllers are killed, later paused, and in the full form killed in the middle of a move.
 * Owners go on under storage's word (L10). On PostgreSQL they serve nothing meanwhile (H7, H8).
 */
final class ControllerOutage implements Scenario {
  /** By now every term that the controllers granted is over. */
  static final Duration TERMS_OVER = Duration.ofSeconds(3);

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

  /**
   * The range must fall back to its old owner (M6), under the guard of the target (M7). On
   * PostgreSQL it waits for the controllers.
   */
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
    OutageOnDatabase onDatabase = run.hasStorageNodes() ? null : new OutageOnDatabase(run, keys);
    Timer writes = onDatabase == null ? load.stream(20, keys, load::put) : Timer.NONE;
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
    if (onDatabase != null) {
      onDatabase.onStruck();
    }
    // Longer than a write's timeout, so that none can simply outwait the outage.
    Waiting.sleep(Duration.ofSeconds(15));
    bringBack(run, onDatabase, LocalNode::start);
    List.of(writes, reads).forEach(load::cancel);

    String what = "all controllers killed in a move, " + when + ": ";
    run.expect(what + "it is unfinished", !finished.get(), "finished: " + finished.get());
    if (onDatabase == null) {
      expectNoFailure(run, what + "no read or write fails", since(run, startNanos));
    } else {
      onDatabase.expect(what);
    }
  }

  private static void endure(Run run, NodeFault fault, Duration outage) {
    OutageOnDatabase onDatabase =
        run.hasStorageNodes() ? null : new OutageOnDatabase(run, List.of());
    double before = ClusterQueries.hitShare(run, () -> Waiting.sleep(Duration.ofSeconds(2)));
    long startNanos = run.recorder().nanos();
    run.cluster().nodes(Role.CONTROLLER).forEach(node -> fault.strike(run, node));
    if (onDatabase != null) {
      onDatabase.onStruck();
    }
    Waiting.sleep(TERMS_OVER);
    long grants = ClusterQueries.total(run, Count.LEASES_GRANTED);
    double hits = ClusterQueries.hitShare(run, () -> Waiting.sleep(outage.minus(TERMS_OVER)));
    grants = ClusterQueries.total(run, Count.LEASES_GRANTED) - grants;
    bringBack(run, onDatabase, fault == NodeFault.KILL ? LocalNode::start : LocalNode::resume);

    String what = "all controllers " + (fault == NodeFault.KILL ? "killed: " : "paused: ");
    if (onDatabase != null) {
      onDatabase.expect(what);
      return;
    }
    expectNoFailure(run, what + "no read or write fails", since(run, startNanos));
    run.expect(
        what + "hits and read leases go on",
        hits >= 0.9 * before && grants > 0,
        "%.0f%% hits, against %.0f%% before; %d leases"
            .formatted(100 * hits, 100 * before, grants));
  }

  private static void bringBack(
      Run run, @Nullable OutageOnDatabase onDatabase, Consumer<LocalNode> how) {
    List<LocalNode> controllers = run.cluster().nodes(Role.CONTROLLER);
    String text = "bring the controllers back";
    if (onDatabase == null) {
      run.step(text, () -> controllers.forEach(how));
    } else {
      onDatabase.repair(text, () -> controllers.forEach(how));
    }
    controllers.forEach(LocalNode::awaitReady);
    Episode.recover(run);
  }

  private static RecentOperations since(Run run, long startNanos) {
    return RecentOperations.since(run.recorder(), startNanos);
  }

  private static void expectNoFailure(Run run, String claim, RecentOperations all) {
    run.expect(
        claim, all.failures() == 0, all.failures() + " of " + all.operations().size() + " failed");
  }
}
