package dev.rangefence.verify.scenario;

import static java.util.Objects.requireNonNull;

import dev.rangefence.cluster.Churner;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Rule;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.directory.StorageOverview.NodeState;
import dev.rangefence.store.directory.TabletInfo;
import dev.rangefence.store.directory.TabletPhase;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Storage grows, moves tablets, drains a node and loses one for good, while ranges move above it. A
 * node fails during each of these, and during each step of a tablet's move (G7).
 */
final class Rebalance implements Scenario {
  private static final Duration GONE_AFTER = Duration.ofSeconds(15);
  private static final Duration FAULT_LENGTH = Duration.ofSeconds(3);

  /** Stretches each step of a move from milliseconds to long enough to be seen and struck. */
  private static final Duration SLOW_LINK = Duration.ofMillis(150);

  private static final List<TabletPhase> STEPS =
      List.of(TabletPhase.COPYING, TabletPhase.FROZEN, TabletPhase.HANDED_OVER);
  private static final List<NodeFault> FAULTS =
      List.of(NodeFault.KILL, NodeFault.PAUSE, NodeFault.ISOLATE);
  private static final int MAX_TRIES = 10;

  @Override
  public String name() {
    return "rebalance";
  }

  @Override
  public ClusterSpec cluster(ClusterSpec usual, Settings settings) {
    return usual.withSetting(Role.CONTROLLER, "gone-after", GONE_AFTER.toSeconds() + "s");
  }

  @Override
  public void play(Run run) {
    if (!run.hasStorageNodes()) {
      throw new ClusterException("rebalance needs storage nodes, not PostgreSQL");
    }
    try (Churner _ = run.churn(Churn.MOVES_PER_MINUTE)) {
      grow(run, Episode.blackout(r -> r.cluster().nodes(Role.CONTROLLER)));
      for (TabletPhase step : STEPS) {
        if (run.settings().isShort()) {
          strikeDuring(run, step, run.anyOf(FAULTS), true);
        } else {
          FAULTS.forEach(fault ->
              List.of(true, false).forEach(sender -> strikeDuring(run, step, fault, sender)));
        }
      }
      grow(run, Episode.of(NodeFault.KILL, r -> r.cluster().nodes(Role.STORAGE).getLast()));
      drain(run);
      loseForGood(run);
    }
  }

  private static void grow(Run run, Episode fault) {
    int groups = overview(run).groups().size();
    run.step("add a storage node", () -> run.cluster().add(Role.STORAGE));
    run.await("a new group forms", () -> overview(run).groups().size() > groups);
    fault.play(run, () -> Waiting.sleep(FAULT_LENGTH));
    expectEven(run, "a new node gets its share");
  }

  private static void strikeDuring(Run run, TabletPhase step, NodeFault fault, boolean sender) {
    for (int tries = 0; tries < MAX_TRIES; tries++) {
      StorageOverview before = settle(run);
      TabletInfo tablet = run.anyOf(before.tablets());
      long position = tablet.route().bounds().first();
      StorageOverview.Group target =
          run.anyOf(
              before.groups().stream().filter(g -> g.id() != tablet.route().group()).toList());
      LocalNode victim =
          run.cluster()
              .node(
                  sender ? before.leaderOf(tablet).orElseThrow() : requireNonNull(target.leader()));
      Rule slow = Rule.delay("storage", "storage", SLOW_LINK);
      run.step(
          "slow storage's links, and move tablet " + tablet.name(), () -> run.faults().add(slow));
      CompletableFuture<Void> move = run.storage().move(position, target.id());
      boolean[] seen = {false};
      run.await(
          "the move is " + step + " or over",
          () -> {
            seen[0] = overview(run).locate(position).orElseThrow().phase() == step;
            return seen[0] || move.isDone();
          });
      if (seen[0]) {
        fault.strike(run, victim);
      }
      run.faults().lift(slow);
      if (seen[0]) {
        Waiting.sleep(FAULT_LENGTH);
        fault.repair(run, victim);
        StorageOverview after = settle(run);
        run.expect(
            "a move that is "
                + step
                + " outlives its "
                + (sender ? "sender" : "receiver")
                + "'s leader",
            after.tablets().stream().allMatch(each -> each.phase() == TabletPhase.SERVING),
            fault.on(victim)
                + "; the tablet is now in group "
                + after.locate(position).orElseThrow().route().group());
        return;
      }
    }
    run.expect("a move is struck while " + step, false, "never seen in " + MAX_TRIES + " moves");
  }

  private static void drain(Run run) {
    List<LocalNode> nodes = run.cluster().nodes(Role.STORAGE);
    LocalNode node = nodes.getFirst();
    run.step("drain " + node, () -> run.storage().drain(node.name()).join());
    Episode.of(NodeFault.PAUSE, _ -> nodes.get(1)).play(run, () -> Waiting.sleep(FAULT_LENGTH));
    run.await(
        node + " is drained",
        () ->
            overview(run).nodes().stream()
                .anyMatch(n -> n.name().equals(node.name()) && n.state() == NodeState.DRAINED));
    run.step("remove " + node, () -> run.cluster().remove(node));
    expectEven(run, "a drained node leaves nothing behind");
  }

  private static void loseForGood(Run run) {
    LocalNode node = run.anyOf(run.cluster().nodes(Role.STORAGE));
    long lostNanos = run.fault("destroy " + node + " for good", () -> run.cluster().remove(node));
    run.await(
        "its replicas are being replaced",
        () ->
            overview(run).groups().stream().anyMatch(group -> group.members().size() > 3)
                || overview(run).groups().stream()
                    .noneMatch(group -> group.members().contains(node.name())));
    Episode.blackout(r -> r.cluster().nodes(Role.CONTROLLER)).play(run, () -> {});
    expectEven(run, "a node that is gone is replaced unaided");
    run.figure("re_replication_ms", (run.recorder().nanos() - lostNanos) / 1_000_000);
  }

  private static void expectEven(Run run, String claim) {
    List<String> names = run.cluster().nodes(Role.STORAGE).stream().map(LocalNode::name).toList();
    run.await(
        "there is a group for each node", () -> overview(run).groups().size() == names.size());
    StorageOverview settled = settle(run);
    Map<Integer, Double> shares = new TreeMap<>();
    settled
        .tablets()
        .forEach(t -> shares.merge(t.route().group(), t.route().bounds().share(), Double::sum));
    double heaviest = Collections.max(shares.values()) * names.size();
    List<StorageOverview.Node> nodes =
        settled.nodes().stream().filter(node -> names.contains(node.name())).toList();
    run.expect(
        claim,
        nodes.size() == names.size()
            && heaviest < 1.25
            && nodes.stream().allMatch(n -> n.replicas() == 3 && n.leads() == 1),
        "replicas %s, leaders %s, the largest group at %.2f of the mean"
            .formatted(
                nodes.stream().map(StorageOverview.Node::replicas).toList(),
                nodes.stream().map(StorageOverview.Node::leads).toList(),
                heaviest));
  }

  private static StorageOverview settle(Run run) {
    run.load().awaitRecovery();
    StorageOverview[] last = new StorageOverview[1];
    run.await(
        "storage has settled",
        () -> {
          last[0] = overview(run);
          return last[0].settled() && last[0].ready();
        });
    return last[0];
  }

  private static StorageOverview overview(Run run) {
    return run.storage().overview().join();
  }
}
