package dev.rangefence.verify.scenario;

import dev.rangefence.client.Condition;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Rule;
import dev.rangefence.verify.load.RecordedClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Failures that have bitten similar systems, one after another. Two more are in every load: reads
 * of several keys that race with writes, and cancelled reads whose replies are still on their way.
 */
final class Traps implements Scenario {
  /**
   * Ways in which an owner lives on and yet must be replaced. The first two leave it believing in a
   * lease, if L2 or L3 is broken; in the others it renews but does not work (L8).
   */
  static final List<BiFunction<Run, String, List<Rule>>> AGAINST_AN_OWNER =
      List.of(
          Traps::deposedLeaderKeepsOneServer,
          (_, owner) -> List.of(Rule.hold("controller", owner)),
          (_, owner) -> List.of(Rule.cut(owner, "storage")),
          (_, owner) -> List.of(Rule.cut(owner, "client")));

  private static final Duration MOMENT = Duration.ofSeconds(2);

  @Override
  public String name() {
    return "traps";
  }

  @Override
  public void play(Run run) throws IOException {
    for (var trap : AGAINST_AN_OWNER) {
      LocalNode owner = ClusterQueries.largestOwner(run);
      Episode.onLinks(_ -> trap.apply(run, owner.name()))
          .play(
              run,
              () -> {
                // The fault stays until the cluster has got round it, so promise 4 has to hold
                // unaided.
                Waiting.sleep(MOMENT);
                run.await(
                    owner + " is replaced",
                    () ->
                        ClusterQueries.rangesOf(
                                owner, run.admin().withTimeout(MOMENT).status().join())
                            == 0);
                run.load().awaitRecovery();
                Waiting.sleep(MOMENT);
              });
      Episode.recover(run);
    }
    try (LeasingClient holder = new LeasingClient(run)) {
      for (int i = 0; i < 3; i++) {
        Waiting.sleep(MOMENT);
        pausedLeaseHolder(holder).play(run, () -> Waiting.sleep(MOMENT));
      }
      Waiting.sleep(MOMENT);
    }
    loseTheReplyOfACompareAndSet(run, owner -> Rule.cut("storage", owner));
    loseTheReplyOfACompareAndSet(run, owner -> Rule.cut(owner, "client"));
    if (run.hasStorageNodes()) {
      leadAfterCatchingUp(run);
      // Empty caches ask storage for everything while it is still recovering: no false not-found.
      Episode.blackout(_ -> run.cluster().nodes(Role.STORAGE, Role.CACHE)).play(run, () -> {});
      Episode.recover(run);
    }
  }

  /** The old leader and the owner are left with each other, and with all the clients. */
  private static List<Rule> deposedLeaderKeepsOneServer(Run run, String owner) {
    LocalNode leader = ClusterQueries.controllerLeader(run);
    List<Rule> rules =
        new ArrayList<>(
            List.of(Rule.cut(leader.name(), "controller"), Rule.cut("controller", leader.name())));
    for (LocalNode other : run.cluster().nodes(Role.CONTROLLER)) {
      if (!other.equals(leader)) {
        rules.add(Rule.cut(owner, other.name()));
      }
    }
    return rules;
  }

  static Episode pausedLeaseHolder(LeasingClient holder) {
    return (run, meanwhile) -> {
      run.fault("pause a client that holds read leases", holder.process()::pause);
      meanwhile.run();
      run.step("resume the client", holder.process()::resume);
    };
  }

  /** Whoever resends the write meets its own result, and must not call that a conflict. */
  private static void loseTheReplyOfACompareAndSet(Run run, Function<String, Rule> loss) {
    String owner = ClusterQueries.largestOwner(run).name();
    Key key =
        run.newKeys("compare-and-set")
            .filter(ClusterQueries.ownedBy(run, owner))
            .findFirst()
            .orElseThrow();
    Version before = QuietKeys.write(run, key);
    RecordedClient sender = run.load().clients().getFirst();
    Rule cut = loss.apply(owner);

    run.fault(cut + ", losing the reply to a compare-and-set", () -> run.faults().add(cut));
    CompletableFuture<WriteOutcome> write = sender.put(key, 100, Condition.ifVersion(before));
    Waiting.sleep(Duration.ofMillis(500));
    run.step("heal", () -> run.faults().lift(cut));
    WriteOutcome outcome = write.join();
    Episode.recover(run);

    boolean applied = !sender.read(List.of(key)).join().getFirst().version().equals(before);
    run.expect(
        cut + ": a committed compare-and-set is not reported as failed",
        applied
            && (outcome instanceof WriteOutcome.Committed
                || outcome instanceof WriteOutcome.Unknown),
        (applied ? "applied, " : "not applied, ") + outcome.getClass().getSimpleName());
  }

  /** The guards that a replica got with a snapshot must fence as well as those from the log. */
  private static void leadAfterCatchingUp(Run run) {
    try (FormerOwner former = new FormerOwner(run)) {
      List<LocalNode> nodes = run.cluster().nodes(Role.STORAGE);
      // In the end every replica, and so every leader, is one that has caught up from nothing.
      for (LocalNode node : nodes) {
        Episode.of(NodeFault.WIPE, _ -> node).play(run, () -> {});
        Episode.recover(run);
      }
      Waiting.sleep(MOMENT);
      former.expectRefused();
    }
  }
}
