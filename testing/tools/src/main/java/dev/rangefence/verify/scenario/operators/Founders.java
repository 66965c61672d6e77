package dev.rangefence.verify.scenario.operators;

import static dev.rangefence.core.link.Role.CACHE;
import static dev.rangefence.core.link.Role.CONTROLLER;
import static dev.rangefence.core.link.Role.STORAGE;

import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.DiskImage;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.NodeState;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.core.link.Caller;
import dev.rangefence.faults.Rule;
import dev.rangefence.net.Security;
import dev.rangefence.verify.scenario.ClusterQueries;
import dev.rangefence.verify.scenario.Episode;
import dev.rangefence.verify.scenario.Run;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A group that one node founded grows to three. The founder then returns without what it has learnt
 * since, and cannot reach the others. All that it knows says that it is a majority by itself.
 */
final class Founders {
  private static final Duration CUT_OFF = Duration.ofSeconds(8);

  private Founders() {}

  static void controllerReturns(Run run, Runnable meanwhile) {
    LocalNode founder = run.cluster().nodes(CONTROLLER).getFirst();
    try (DiskImage alone = OldDisks.image(run, founder)) {
      for (int i = 0; i < 2; i++) {
        run.step("start another controller", () -> run.cluster().add(CONTROLLER));
        Steps.admit(run, run.cluster().nodes(CONTROLLER).getLast());
      }
      Episode.recover(run);
      run.fault("wipe " + founder, founder::wipe);
      returnWithFirstSettings(run, founder, meanwhile);
      OldDisks.putBack(run, alone, founder, true);
      returnWithFirstSettings(run, founder, meanwhile);
    }
  }

  /** A cache server restarts with its first settings too, and so looks to the founder alone. */
  private static void returnWithFirstSettings(Run run, LocalNode founder, Runnable meanwhile) {
    Map<String, String> firstSettings = Map.of("controllers", founder.address().toString());
    LocalNode cache = run.anyOf(run.cluster().nodes(CACHE));
    try (Grants grants = new Grants(run)) {
      Steps.whileCut(
          run,
          founder.name(),
          CONTROLLER.label(),
          () -> {
            Steps.kill(run, List.of(cache));
            run.step(
                "start " + founder + " and " + cache + " with their first settings",
                () -> List.of(founder, cache).forEach(node -> node.startWith(firstSettings)));
            meanwhile.run();
            Waiting.sleep(CUT_OFF);
          });
      grants.rewrite();
      Steps.giveTimeToErr(run);
      if (!hasRejoined(run, founder) || cache.state() != NodeState.UP) {
        run.fault(
            "wipe " + founder + " and kill " + cache,
            () -> List.of(founder, cache).forEach(LocalNode::wipe));
        Steps.start(run, List.of(founder, cache));
      }
      Episode.recover(run);
    }
  }

  /** If it has not, it must say why. */
  private static boolean hasRejoined(Run run, LocalNode founder) {
    if (founder.state() != NodeState.UP) {
      Steps.expectExplains(run, founder, "which has forgotten its peers");
      return false;
    }
    List<LocalNode> leaders = new ArrayList<>();
    for (LocalNode controller : run.cluster().nodes(CONTROLLER)) {
      // A connection of its own, since the founder may have started another cluster.
      try (var access = new ClusterAccess(List.of(controller.listenAddress()), Security.none());
          Caller<AdminMessage> caller = Steps.callerThrough(access)) {
        if (Steps.leads(caller, controller).join()) {
          leaders.add(controller);
        }
      }
    }
    run.expect(
        "a founder that is ready does not lead beside its group",
        leaders.size() <= 1,
        "leading: " + leaders);
    return leaders.size() <= 1;
  }

  static void storageReturns(Run run, Runnable meanwhile) {
    LocalNode founder = run.cluster().nodes(STORAGE).getFirst();
    try (DiskImage alone = OldDisks.image(run, founder)) {
      run.step(
          "add two storage nodes", () -> Stream.of(STORAGE, STORAGE).forEach(run.cluster()::add));
      run.await(
          "storage has three copies and has settled",
          () -> {
            var overview = run.storage().overview().join();
            return overview.settled()
                && overview.groups().size() == 3
                && overview.groups().stream().allMatch(group -> group.members().size() == 3);
          });
      Episode.recover(run);
      returnCutOff(run, founder, () -> OldDisks.putBack(run, alone, founder, true), meanwhile);
      returnCutOff(run, founder, () -> run.fault("wipe " + founder, founder::wipe), meanwhile);
    }
  }

  /** One cache server is on the founder's side of the cut, and looks for a leader there. */
  private static void returnCutOff(
      Run run, LocalNode founder, Runnable forget, Runnable meanwhile) {
    LocalNode cache = ClusterQueries.largestOwner(run);
    List<Rule> cuts =
        run.cluster().nodes(STORAGE).stream()
            .filter(node -> !node.equals(founder))
            .flatMap(
                node -> Stream.of(founder, cache).map(side -> Rule.cut(side.name(), node.name())))
            .flatMap(cut -> Stream.of(cut, cut.reversed()))
            .toList();
    try (Grants grants = new Grants(run)) {
      forget.run();
      grants.rewrite();
      Episode.onLinks(_ -> cuts)
          .play(
              run,
              () -> {
                Steps.start(run, List.of(founder));
                meanwhile.run();
                Steps.giveTimeToErr(run);
                Steps.expectExplains(run, founder, "which has forgotten its peers");
              });
      Episode.recover(run);
    }
  }
}
