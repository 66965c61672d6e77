package dev.rangefence.verify.scenario;

import static dev.rangefence.verify.scenario.NodeFault.DAMAGE;
import static dev.rangefence.verify.scenario.NodeFault.ERASE_GUARDS;
import static dev.rangefence.verify.scenario.NodeFault.ISOLATE;
import static dev.rangefence.verify.scenario.NodeFault.KILL;
import static dev.rangefence.verify.scenario.NodeFault.PAUSE;
import static dev.rangefence.verify.scenario.NodeFault.ROLL_BACK;
import static dev.rangefence.verify.scenario.NodeFault.WIPE;

import dev.rangefence.cluster.Churner;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Party;
import dev.rangefence.faults.Rule;
import dev.rangefence.verify.scenario.operators.Operators;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;

/**
 * Faults of every kind in a seeded order, while ranges move. They are dealt like cards, so that a
 * long run has them all; a second, lighter fault strikes in the middle of each. In the full form,
 * every third is an episode of {@link Operators}.
 */
final class Chaos implements Scenario {
  private static final List<String> ROLES = List.of("client", "cache", "storage", "controller");

  @Override
  public String name() {
    return "chaos";
  }

  @Override
  public void play(Run run) throws IOException {
    Duration duration = run.settings().duration(Duration.ofMinutes(10), Duration.ofSeconds(100));
    Deque<Episode> deck = new ArrayDeque<>();
    Deque<Episode> operations = new ArrayDeque<>();
    int played = 0;
    try (LeasingClient holder = new LeasingClient(run);
        Churner churner = run.churn(Churn.MOVES_PER_MINUTE)) {
      for (long startNanos = run.recorder().nanos();
          run.recorder().nanos() - startNanos < duration.toNanos();
          played++) {
        if (deck.isEmpty()) {
          deck.addAll(shuffled(run, always(run)));
          deck.addAll(shuffled(run, others(run)));
        }
        boolean byAnOperator = !run.settings().isShort() && played % 3 == 2;
        if (byAnOperator && operations.isEmpty()) {
          operations.addAll(shuffled(run, new ArrayList<>(Operators.repeatable(run.settings()))));
        }
        // Some faults end within a lease's term, and some outlast it.
        Duration third = Duration.ofMillis(run.random().nextInt(100, 3000));
        Episode aside = run.anyOf(asides(run, holder));
        (byAnOperator ? operations : deck)
            .remove()
            .play(
                run,
                () -> {
                  Waiting.sleep(third);
                  aside.play(run, () -> Waiting.sleep(third));
                  Waiting.sleep(third);
                });
        Episode.recover(run);
      }
      run.expect("ranges move throughout", churner.completed() > 0, churner.completed() + " moves");
    }
    run.figure("episodes", played);
  }

  /** What even the short form has. */
  private static List<Episode> always(Run run) {
    List<Episode> episodes = new ArrayList<>();
    episodes.add(Episode.of(KILL, ClusterQueries::controllerLeader));
    episodes.add(Episode.of(ROLL_BACK, any(Role.CONTROLLER)));
    episodes.add(Episode.of(PAUSE, any(Role.CACHE)));
    if (run.hasStorageNodes()) {
      episodes.add(Episode.of(WIPE, ClusterQueries::storageLeader));
      episodes.add(Episode.of(ROLL_BACK, any(Role.STORAGE)));
    }
    return episodes;
  }

  private static List<Episode> others(Run run) {
    List<Episode> episodes = new ArrayList<>();
    for (var trap : Traps.AGAINST_AN_OWNER) {
      episodes.add(Episode.onLinks(_ -> trap.apply(run, ClusterQueries.largestOwner(run).name())));
    }
    List.of(KILL, ISOLATE).forEach(fault -> episodes.add(Episode.of(fault, any(Role.CACHE))));
    List.of(PAUSE, ISOLATE, WIPE, DAMAGE)
        .forEach(fault -> episodes.add(Episode.of(fault, ClusterQueries::controllerLeader)));
    if (run.hasStorageNodes()) {
      List.of(KILL, PAUSE, ISOLATE, DAMAGE, ERASE_GUARDS)
          .forEach(fault -> episodes.add(Episode.of(fault, ClusterQueries::storageLeader)));
    }
    episodes.add((_, meanwhile) -> {
      boolean floorToo = run.random().nextBoolean();
      run.fault(
          "drop the guards" + (floorToo ? " and floors" : ""),
          () -> run.backing().dropGuards(floorToo));
      meanwhile.run();
    });
    episodes.add(
        Episode.onLinks(_ -> List.of(Rule.hold(any(Role.CACHE).apply(run).name(), "storage"))));
    episodes.add(
        Episode.onLinks(_ -> List.of(Rule.hold("client", any(Role.CACHE).apply(run).name()))));
    for (int i = 0; i < 3; i++) {
      episodes.add(Episode.onLinks(Chaos::oneWayCut));
    }
    episodes.add((_, _) -> Episode.blackout(_ -> run.cluster().nodes()).play(run, () -> {}));
    return episodes;
  }

  /** Faults that cost no group a member, and so may come on top of any other. */
  private static List<Episode> asides(Run run, LeasingClient holder) {
    Duration delay = Duration.ofMillis(run.random().nextInt(1, 60));
    return List.of(
        Traps.pausedLeaseHolder(holder),
        Episode.onLinks(_ -> List.of(Rule.delay(run.anyOf(ROLES), Party.ALL, delay))),
        Episode.onLinks(
            _ -> List.of(Rule.hold(run.anyOf(List.of("controller", "storage")), "cache"))),
        Episode.onLinks(_ -> List.of(Rule.hold("cache", "client-1"))),
        (_, meanwhile) -> {
          long position = run.random().nextLong();
          if (run.hasStorageNodes()) {
            // The main fault may well make it fail.
            run.step("split a tablet", () -> run.storage().split(position));
          }
          meanwhile.run();
        });
  }

  private static List<Rule> oneWayCut(Run run) {
    Rule cut = Rule.cut(run.anyOf(run.cluster().nodes()).name(), run.anyOf(ROLES));
    return List.of(run.random().nextBoolean() ? cut : cut.reversed());
  }

  private static Function<Run, LocalNode> any(Role role) {
    return run -> run.anyOf(run.cluster().nodes(role));
  }

  private static List<Episode> shuffled(Run run, List<Episode> episodes) {
    Collections.shuffle(episodes, run.random());
    return episodes;
  }
}
