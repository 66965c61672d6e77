package dev.rangefence.verify.scenario.operators;

import static dev.rangefence.core.link.Role.CACHE;

import dev.rangefence.cluster.DiskImage;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.NodeState;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.Role;
import dev.rangefence.verify.scenario.Episode;
import dev.rangefence.verify.scenario.Run;
import java.util.List;

/** Two processes under one name. */
final class Twins {
  private Twins() {}

  /**
   * A node stalls and is replaced. Its successor and a second node acknowledge writes and die. The
   * stalled process wakes, and finds the third, which has missed those writes too.
   *
   * @param onACopy whether the successor starts on a copy of the folder, or on an empty one
   */
  static Episode predecessorWakes(Role role, boolean onACopy) {
    return (run, meanwhile) -> {
      List<LocalNode> nodes = Steps.shuffled(run, role);
      LocalNode stalled = nodes.get(0);
      LocalNode informed = nodes.get(1);
      LocalNode uninformed = nodes.get(2);
      List<LocalNode> caches = run.cluster().nodes(CACHE);
      try (Grants grants = new Grants(run)) {
        LocalNode successor = run.cluster().addTwinOf(stalled);
        if (onACopy) {
          copy(run, stalled, successor);
        }
        run.fault("pause " + stalled, stalled::pause);
        run.restart(successor);
        Steps.awaitWholeWith(run, successor);

        Steps.kill(run, List.of(uninformed));
        grants.moveAndRewrite();
        Steps.kill(run, Steps.concat(caches, informed, successor));
        run.fault("resume " + stalled, stalled::resume);
        Steps.start(run, Steps.concat(caches, uninformed));
        meanwhile.run();
        Steps.giveTimeToErr(run);
        Steps.expectExplains(run, uninformed, "whose only peer was replaced");

        Steps.bringBack(run, List.of(informed, successor));
        List.of(informed, uninformed, successor).forEach(LocalNode::awaitReady);
        run.load().awaitRecovery();
        Steps.expectExplains(run, stalled, "which was replaced");
        run.step("remove " + stalled, () -> run.cluster().remove(stalled));
      }
    };
  }

  /** A node and its copy both run, and each can make a majority with one of the other two. */
  static Episode bothRun(Role role) {
    return (run, meanwhile) -> {
      List<LocalNode> nodes = Steps.shuffled(run, role);
      LocalNode original = nodes.get(0);
      try (Grants grants = new Grants(run)) {
        LocalNode twin = run.cluster().addTwinOf(original);
        copy(run, original, twin);
        Steps.whileCut(
            run,
            nodes.get(1).name(),
            nodes.get(2).name(),
            () -> {
              Steps.start(run, List.of(twin));
              Waiting.sleep(Steps.ELECTION);
              grants.tryToRewrite();
              meanwhile.run();
            });
        Waiting.sleep(Steps.ELECTION);
        grants.moveAndRewrite();

        LocalNode surplus = original.state() == NodeState.UP ? twin : original;
        Steps.expectExplains(run, surplus, "whose twin runs too");
        run.step("remove " + surplus, () -> run.cluster().remove(surplus));
      }
    };
  }

  private static void copy(Run run, LocalNode from, LocalNode to) {
    run.fault(
        "copy the folder of " + from + " to " + to,
        () -> {
          try (DiskImage image = DiskImage.of(from)) {
            image.copyTo(to);
          }
        });
  }
}
