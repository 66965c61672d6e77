package dev.rangefence.verify.scenario.operators;

import static dev.rangefence.core.link.Role.STORAGE;

import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Rule;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.verify.scenario.Episode;
import dev.rangefence.verify.scenario.Run;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** What the episodes have in common. */
final class Steps {
  /** Long enough for nodes that wrongly trust each other to elect a leader and commit. */
  static final Duration ELECTION = Duration.ofSeconds(5);

  /** Longer than any lease, so that nodes which only wait for a timer are found out too. */
  private static final Duration ALL_TIMERS = Duration.ofSeconds(15);

  private static final Duration STARTING = Duration.ofSeconds(30);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  private Steps() {}

  /** Gives the nodes that are up the time to serve, in a state in which they must not. */
  static void giveTimeToErr(Run run) {
    Waiting.sleep(run.settings().isShort() ? ELECTION : ALL_TIMERS);
  }

  /** The nodes of a role, in an order that the seed decides. */
  static List<LocalNode> shuffled(Run run, Role role) {
    List<LocalNode> nodes = new ArrayList<>(run.cluster().nodes(role));
    Collections.shuffle(nodes, run.random());
    return nodes;
  }

  static List<LocalNode> concat(List<LocalNode> some, LocalNode... more) {
    return Stream.concat(some.stream(), Stream.of(more)).toList();
  }

  static void kill(Run run, List<LocalNode> nodes) {
    run.fault("kill " + nodes, () -> nodes.parallelStream().forEach(LocalNode::kill));
  }

  /** Starts nodes, and waits until each answers, ready or not. */
  static void start(Run run, List<LocalNode> nodes) {
    run.step("start " + nodes, () -> nodes.forEach(LocalNode::start));
    nodes.forEach(node -> node.awaitAnswer(STARTING));
  }

  /** Starts the nodes without which nothing could be served. */
  static void bringBack(Run run, List<LocalNode> nodes) {
    run.repair("bring back " + nodes, () -> nodes.forEach(LocalNode::start));
  }

  /** Runs {@code meanwhile} with no bytes passing between two parties. */
  static void whileCut(Run run, String one, String other, Runnable meanwhile) {
    Rule cut = Rule.cut(one, other);
    Episode.onLinks(_ -> List.of(cut, cut.reversed())).play(run, meanwhile);
  }

  /** Requires that a node which cannot safely serve is not ready, and that it gives a reason. */
  static void expectExplains(Run run, LocalNode node, String situation) {
    boolean waits = Waiting.until(ELECTION, () -> !node.causes().isEmpty());
    List<String> reasons = new ArrayList<>();
    boolean explains = waits && Waiting.until(ALL_TIMERS, () -> reasons.addAll(reasonsOf(node)));
    run.expect(
        node + ", " + situation + ", says why it waits",
        explains,
        explains ? reasons.getFirst() : "it is " + node.state().label() + ": " + node.causes());
  }

  /** Leaves out what every node says for a moment, which tells an operator nothing. */
  private static List<String> reasonsOf(LocalNode node) {
    return node.causes().stream()
        .filter(problem -> !problem.endsWith(": starting") && !problem.endsWith(": catching up"))
        .toList();
  }

  /** Whether this very controller answers as one that has just confirmed that it leads. */
  static CompletableFuture<Boolean> leads(Caller<AdminMessage> caller, LocalNode controller) {
    return askStatus(caller, controller).handle((reply, _) -> reply instanceof AdminMessage.Status);
  }

  /** Asks one controller, past the proxy, and follows no hint to another. */
  static CompletableFuture<AdminMessage> askStatus(
      Caller<AdminMessage> caller, LocalNode controller) {
    return caller.call(controller.listenAddress(), new AdminMessage.GetStatus(), PROBE_TIMEOUT);
  }

  static Caller<AdminMessage> callerThrough(ClusterAccess access) {
    return new Caller<>(access.network(), AdminMessage.PROTOCOL, access.loop());
  }

  /** Waits as a careful operator would before the next step, for more than the node's own word. */
  static void awaitWholeWith(Run run, LocalNode node) {
    if (node.role() == STORAGE) {
      run.await(
          "storage is whole with " + node,
          () -> {
            StorageOverview overview = run.storage().overview().join();
            return overview.groups().stream().allMatch(StorageOverview.Group::whole)
                && overview.nodes().stream()
                    .anyMatch(each -> each.address().equals(node.address()));
          });
    }
    node.awaitReady();
  }

  /** Makes a controller that has been started a voter. */
  static void admit(Run run, LocalNode controller) {
    run.step(
        "add " + controller + " to the voters",
        () ->
            run.await(
                controller + " is added",
                () -> run.admin().addController(controller.address()).thenApply(_ -> true).join()));
    controller.awaitReady();
  }
}
