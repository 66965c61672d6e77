package dev.rangefence.verify.scenario.operators;

import static dev.rangefence.core.link.Role.CACHE;
import static dev.rangefence.core.link.Role.CONTROLLER;
import static dev.rangefence.core.link.Role.STORAGE;

import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.verify.scenario.ClusterQueries;
import dev.rangefence.verify.scenario.Run;
import java.time.Duration;
import java.util.List;

/** Mishaps after which the cluster must serve again unaided, within promise 4's limit. */
final class Outages {
  private static final Duration LIMIT = Duration.ofSeconds(30);

  private Outages() {}

  /** Its peers and the controllers still hear it, so they see no reason to replace it. */
  static void leaderCutFromCacheServers(Run run, Runnable meanwhile) {
    try (Grants grants = new Grants(run)) {
      long cutNanos = run.recorder().nanos();
      Steps.whileCut(
          run,
          ClusterQueries.storageLeader(run).name(),
          CACHE.label(),
          () -> {
            expectWrites(run, grants, "with the leader still cut off", cutNanos);
            meanwhile.run();
            // It must not get its leaderships back while the cut lasts.
            Waiting.sleep(Steps.ELECTION);
            run.load().awaitRecovery();
          });
    }
  }

  /** No storage node is where its peers remember it. */
  static void newAddresses(Run run, Runnable meanwhile) {
    try (Grants grants = new Grants(run)) {
      long killedNanos = run.recorder().nanos();
      List<LocalNode> nodes = run.cluster().nodes(STORAGE);
      Steps.kill(run, nodes);
      List<LocalNode> moved = nodes.stream().map(run.cluster()::readdress).toList();
      run.step(
          "start them at " + moved.stream().map(LocalNode::address).toList(),
          () -> moved.forEach(LocalNode::start));
      meanwhile.run();
      expectWrites(run, grants, "at the new addresses", killedNanos);
    }
  }

  /**
   * The price of catching old disks must not be that a restart needs every peer. The second time,
   * the controllers are in the same plight, so that neither can wait for the other to be whole.
   */
  static void oneDeadAndAnotherRestarts(Run run, Runnable meanwhile) {
    List<LocalNode> storage = Steps.shuffled(run, STORAGE);
    List<LocalNode> controllers = Steps.shuffled(run, CONTROLLER);
    LocalNode cache = run.anyOf(run.cluster().nodes(CACHE));
    try (Grants grants = new Grants(run)) {
      Steps.kill(run, List.of(storage.get(0)));
      grants.rewrite();
      restart(run, grants, List.of(storage.get(1)));
      meanwhile.run();

      Steps.kill(run, List.of(controllers.get(0)));
      grants.moveAndRewrite();
      restart(run, grants, List.of(storage.get(2), controllers.get(1), cache));
      Steps.start(run, List.of(storage.get(0), controllers.get(0)));
    }
  }

  private static void restart(Run run, Grants grants, List<LocalNode> nodes) {
    long killedNanos = run.recorder().nanos();
    Steps.kill(run, nodes);
    Steps.start(run, nodes);
    expectWrites(run, grants, "after a restart of " + nodes, killedNanos);
    run.load().awaitRecovery();
  }

  private static void expectWrites(Run run, Grants grants, String when, long faultNanos) {
    boolean served = Waiting.until(LIMIT, grants::tryToRewrite);
    run.expectWithin(
        "writes work within 30 s " + when,
        LIMIT,
        served ? run.recorder().nanos() - faultNanos : Long.MAX_VALUE);
  }
}
