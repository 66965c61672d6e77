package dev.rangefence.verify.scenario.operators;

import static dev.rangefence.core.link.Role.CONTROLLER;

import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Caller;
import dev.rangefence.faults.Rule;
import dev.rangefence.verify.scenario.ClusterQueries;
import dev.rangefence.verify.scenario.Run;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The leading controller removes itself from two voters, as when a lone one is replaced. It is cut
 * off once the change has reached its successor, but before it has heard so. The successor is then
 * a majority by itself, and the old leader must confirm no lease any more (L2).
 */
final class SelfRemoval {
  /** Keeps the successor's answers in flight for long enough to cut in between. */
  private static final Duration SLOW_ANSWERS = Duration.ofMillis(400);

  private static final Duration REMOVING = Duration.ofSeconds(10);
  private static final Duration BETWEEN_PROBES = Duration.ofMillis(10);

  private SelfRemoval() {}

  static void play(Run run, Runnable meanwhile) {
    LocalNode first = ClusterQueries.controllerLeader(run);
    LocalNode spare = otherThan(run, first, first);
    remove(run, spare);
    LocalNode leader = ClusterQueries.controllerLeader(run);
    LocalNode successor = otherThan(run, leader, spare);

    try (Grants grants = new Grants(run)) {
      Rule slow = Rule.delay(successor.name(), leader.name(), SLOW_ANSWERS);
      run.fault(slow + ", and remove " + leader, () -> run.faults().add(slow));
      run.admin().withTimeout(REMOVING).removeController(leader.address());
      awaitLeaving(run, leader);
      // A change takes two entries. By then the first is acknowledged, and the second is not.
      Waiting.sleep(SLOW_ANSWERS.multipliedBy(5).dividedBy(4));
      Steps.whileCut(
          run, leader.name(), successor.name(), () -> expectNoLateLead(run, leader, successor));
      run.faults().lift(slow);
      meanwhile.run();
      remove(run, leader);
      grants.moveAndRewrite();
    }
    for (LocalNode removed : List.of(spare, leader)) {
      Steps.start(run, List.of(removed));
      Steps.admit(run, removed);
    }
  }

  private static LocalNode otherThan(Run run, LocalNode one, LocalNode another) {
    List<LocalNode> rest = Steps.shuffled(run, CONTROLLER);
    rest.removeAll(List.of(one, another));
    return rest.getFirst();
  }

  private static void remove(Run run, LocalNode controller) {
    run.fault(
        "remove " + controller + " from the voters, and wipe it",
        () -> {
          run.await(
              controller + " is removed",
              () -> run.admin().removeController(controller.address()).thenApply(_ -> true).join());
          controller.wipe();
        });
  }

  /** Asks without waiting for answers, so that the moment is not missed. */
  private static void awaitLeaving(Run run, LocalNode leader) {
    AtomicBoolean left = new AtomicBoolean();
    try (Caller<AdminMessage> caller = Steps.callerThrough(run.cluster().access())) {
      for (long probes = REMOVING.dividedBy(BETWEEN_PROBES); probes > 0 && !left.get(); probes--) {
        Steps.askStatus(caller, leader)
            .thenAccept(reply -> {
              List<Address> voters =
                  switch (reply) {
                    case AdminMessage.Status(ClusterStatus status) -> status.controllers();
                    case AdminMessage.NotLeader(_, List<Address> controllers) -> controllers;
                    default -> List.of(leader.address());
                  };
              left.compareAndSet(false, !voters.contains(leader.address()));
            });
        Waiting.sleep(BETWEEN_PROBES);
      }
    }
  }

  private static void expectNoLateLead(Run run, LocalNode leader, LocalNode successor) {
    List<CompletableFuture<Boolean>> ofSuccessor = new ArrayList<>();
    List<CompletableFuture<Boolean>> late = new ArrayList<>();
    try (Caller<AdminMessage> caller = Steps.callerThrough(run.cluster().access())) {
      for (long left = Steps.ELECTION.dividedBy(BETWEEN_PROBES); left > 0; left--) {
        if (ofSuccessor.stream().anyMatch(probe -> probe.getNow(false))) {
          late.add(Steps.leads(caller, leader));
        } else {
          ofSuccessor.add(Steps.leads(caller, successor));
        }
        Waiting.sleep(BETWEEN_PROBES);
      }
      long confirmed = late.stream().filter(CompletableFuture::join).count();
      run.expect(
          "a removed leader confirms nothing once its successor leads",
          confirmed == 0,
          late.isEmpty()
              ? "the successor waited for it"
              : confirmed + " of " + late.size() + " requests");
    }
  }
}
