package dev.rangefence.verify.scenario.operators;

import static dev.rangefence.core.link.Role.CACHE;
import static dev.rangefence.core.link.Role.CONTROLLER;

import dev.rangefence.cluster.Waiting;
import dev.rangefence.verify.scenario.Episode;
import dev.rangefence.verify.scenario.OwnDatabase;
import dev.rangefence.verify.scenario.Run;
import dev.rangefence.verify.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** What operators do to PostgreSQL: a fail-over that loses nothing, and two mistakes that would. */
public final class Failover implements Scenario {
  private static final String STANDBY = "standby";
  private static final String SYNCHRONOUS = "synchronous_standby_names='*'";
  private static final Duration MOMENT = Duration.ofSeconds(2);

  @Override
  public String name() {
    return "failover";
  }

  @Override
  public boolean hasOwnDatabase() {
    return true;
  }

  @Override
  public void play(Run run) {
    OwnDatabase database = run.database();
    try (Grants grants = new Grants(run)) {
      run.episode("synchronous standby", () -> failOverPastUnreplicatedCommits(run, grants));
      run.episode("restored", () -> useAnOlderCopy(run, grants, "backup", database::start));
      run.episode(
          "lagging standby", () -> useAnOlderCopy(run, grants, "lagging", database::promote));
    }
  }

  /**
   * Commits wait for a standby that is down. A restart of the primary shows them to readers all the
   * same, and the fail-over then takes them back. So no read may have returned one.
   */
  private static void failOverPastUnreplicatedCommits(Run run, Grants grants) {
    OwnDatabase database = run.database();
    run.fault(
        "restart PostgreSQL with a synchronous standby",
        () -> {
          database.crashPrimary();
          database.copy(OwnDatabase.FIRST, STANDBY);
          database.start(OwnDatabase.FIRST, SYNCHRONOUS);
          database.startStandby(STANDBY);
        });
    grants.rewrite();
    Episode.recover(run);

    run.fault("kill the standby", database::crashStandby);
    Waiting.sleep(MOMENT);
    run.fault(
        "restart the primary",
        () -> {
          database.crashPrimary();
          database.start(OwnDatabase.FIRST, SYNCHRONOUS);
        });
    Waiting.sleep(Steps.ELECTION);
    run.fault("kill the primary", database::crashPrimary);
    run.repair("promote the standby", () -> database.promote(STANDBY));
    grants.rewrite();
    Episode.recover(run);
  }

  /** The cluster must refuse the copy, and carry on once the right database is back. */
  private static void useAnOlderCopy(Run run, Grants grants, String copy, Consumer<String> start) {
    OwnDatabase database = run.database();
    run.fault(
        "stop PostgreSQL, copy it, and start it",
        () -> {
          database.crashPrimary();
          database.copy(STANDBY, copy);
          database.start(STANDBY);
        });
    grants.rewrite();
    run.fault(
        "put the older copy in its place",
        () -> {
          database.crashPrimary();
          start.accept(copy);
        });
    Steps.giveTimeToErr(run);
    List<String> problems =
        run.cluster().nodes(CONTROLLER, CACHE).stream()
            .flatMap(node -> node.causes().stream())
            .toList();
    run.expect(
        "a node says why the database is refused",
        !problems.isEmpty(),
        problems.isEmpty() ? "all are up" : problems.getFirst());

    run.repair(
        "bring the right database back",
        () -> {
          database.crashPrimary();
          database.start(STANDBY);
        });
    Episode.recover(run);
  }
}
