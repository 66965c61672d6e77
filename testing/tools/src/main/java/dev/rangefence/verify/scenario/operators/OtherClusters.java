package dev.rangefence.verify.scenario.operators;

import static dev.rangefence.core.link.Role.CACHE;
import static dev.rangefence.core.link.Role.CONTROLLER;
import static dev.rangefence.core.link.Role.STORAGE;

import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.NodeState;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Route;
import dev.rangefence.net.Security;
import dev.rangefence.verify.load.Actor;
import dev.rangefence.verify.scenario.Census;
import dev.rangefence.verify.scenario.Episode;
import dev.rangefence.verify.scenario.Run;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Processes meet a cluster that has the name and the addresses of theirs, and is another. */
final class OtherClusters {
  private static final int STRANGE_KEYS = 64;
  private static final Bytes STRANGE_VALUE = Bytes.utf8("the stranger's own");
  private static final Duration MINGLING = Duration.ofSeconds(8);

  private OtherClusters() {}

  /**
   * A machine with a node of each role dies, and its address goes to a machine of another cluster
   * of the same name. That one has values under the busiest keys too.
   */
  static void strangerTakesAnAddress(Run run, Runnable meanwhile) {
    ClusterSpec small =
        ClusterSpec.defaults()
            .withCount(CONTROLLER, 1)
            .withCount(STORAGE, 1)
            .withCount(CACHE, 1)
            .withCount(Role.GATEWAY, 0);
    List<LocalNode> machine =
        Stream.of(CONTROLLER, STORAGE, CACHE)
            .flatMap(role -> Steps.shuffled(run, role).stream().limit(1))
            .toList();
    try (LocalCluster stranger = LocalCluster.temporary(run.cluster().name(), small);
        RangefenceClient client = stranger.newClient();
        Grants grants = new Grants(run)) {
      for (Key key : run.load().keys().subList(0, STRANGE_KEYS)) {
        client.write(key, STRANGE_VALUE, Condition.always()).join();
      }
      var before = client.scan(null).join().items();

      Steps.kill(run, machine);
      run.fault(
          "give their addresses to another cluster",
          () -> machine.forEach(node -> lead(run, node, stranger.nodes(node.role()).getFirst())));
      meanwhile.run();
      Waiting.sleep(MINGLING);
      boolean served = Waiting.until(Duration.ofSeconds(20), grants::tryToRewrite);
      run.expect("writes work beside the stranger", served, served ? "they do" : "they do not");

      var after = client.scan(null).join().items();
      long foreign = after.stream().filter(item -> !before.contains(item)).count();
      run.expect(
          "the stranger's data is untouched",
          before.size() == STRANGE_KEYS && after.equals(before),
          "%d keys before, %d after, %d written".formatted(before.size(), after.size(), foreign));
    } finally {
      machine.forEach(node -> lead(run, node, node));
    }
    Steps.start(run, machine);
  }

  private static void lead(Run run, LocalNode from, LocalNode to) {
    run.faults().route(Route.to(from.name(), from.role(), from.address(), to.listenAddress()));
  }

  /**
   * The cluster is founded anew on empty disks, while one cache server and every client live on
   * with their maps, entries and copies.
   */
  static void recreated(Run run, Runnable meanwhile) {
    LocalNode survivor = Census.largestOwner(run);
    List<LocalNode> rest =
        run.cluster().nodes().stream().filter(node -> !node.equals(survivor)).toList();
    try (Grants grants = new Grants(run)) {
      // The old map is then newer, by its number, than the new cluster's.
      grants.moveAndRewrite();
      run.destroyData(
          "wipe all but " + survivor, () -> rest.parallelStream().forEach(LocalNode::wipe));
      Steps.bringBack(run, rest);
      meanwhile.run();
      rest.forEach(LocalNode::awaitReady);

      // The new cluster's first write must not depend on the clients that knew the old one.
      try (ClusterAccess access = run.cluster().accessWith(Security.none());
          RangefenceClient client = access.clientBuilder().build()) {
        Actor newcomer = new Actor("newcomer", client, run.recorder());
        Key key = run.newKeys("first").findFirst().orElseThrow();
        run.await(
            "the new cluster takes a write",
            () ->
                newcomer.put(key, 0, Condition.always()).join() instanceof WriteOutcome.Committed);
      }
      Waiting.sleep(Steps.TEMPTATION);
      boolean served = Waiting.until(Duration.ofSeconds(20), grants::tryToRewrite);
      run.expect(
          "the old clients can write to the new cluster",
          served,
          served ? "they do" : "they do not");
      if (survivor.state() != NodeState.UP) {
        Steps.expectExplains(run, survivor, "which outlived its cluster");
        Episode.blackout(_ -> List.of(survivor)).play(run, () -> {});
      }
    }
  }
}
