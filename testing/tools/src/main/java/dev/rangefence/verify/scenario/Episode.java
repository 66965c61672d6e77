package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.faults.Rule;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A fault and its repair. */
@FunctionalInterface
public interface Episode {
  /** Causes the fault, runs {@code meanwhile}, and repairs it. */
  void play(Run run, Runnable meanwhile);

  static Episode of(NodeFault fault, Function<Run, LocalNode> victim) {
    return (run, meanwhile) -> {
      LocalNode node = victim.apply(run);
      fault.strike(run, node);
      meanwhile.run();
      fault.repair(run, node);
    };
  }

  static Episode onLinks(Function<Run, List<Rule>> choose) {
    return (run, meanwhile) -> {
      List<Rule> rules = choose.apply(run);
      String text = rules.stream().map(Rule::toString).collect(Collectors.joining(", "));
      run.fault(text, () -> rules.forEach(run.faults()::add));
      meanwhile.run();
      run.step("heal", () -> rules.forEach(run.faults()::lift));
    };
  }

  /** Kills all of the nodes at once, and starts them again at once. */
  static Episode blackout(Function<Run, List<LocalNode>> victims) {
    return (run, meanwhile) -> {
      List<LocalNode> nodes = victims.apply(run);
      run.fault("kill " + nodes, () -> nodes.parallelStream().forEach(LocalNode::kill));
      meanwhile.run();
      run.step("start them", () -> nodes.forEach(LocalNode::start));
      nodes.forEach(LocalNode::awaitReady);
    };
  }

  /**
   * Waits until the cluster can take another fault, so that no two cost a group its majority and
   * each outage is timed from its own cause.
   */
  static void recover(Run run) {
    for (LocalNode node : run.cluster().nodes()) {
      if (!node.isRunning()) {
        throw new ClusterException(node + " has stopped by itself; see its log");
      }
      node.awaitReady();
    }
    run.await("storage is whole again", () -> ClusterQueries.storageIsWhole(run));
    run.await("the controllers have a leader", () -> run.admin().status().join().ranges() > 0);
    run.load().awaitRecovery();
  }
}
