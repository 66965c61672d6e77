package dev.rangefence.bench;

import dev.rangefence.bench.deploy.Deployment;
import dev.rangefence.bench.deploy.Generators;
import dev.rangefence.bench.load.Measurement;
import dev.rangefence.bench.load.Step;
import dev.rangefence.bench.load.Step.Mode;
import dev.rangefence.bench.report.RunResult;
import dev.rangefence.bench.report.RunResult.Phase;
import java.io.IOException;
import java.time.Duration;

/**
 * One system's part in {@link AppServerCommand}. Beside the process that is timed, another plays
 * the rest of the fleet. That one runs on the cores of storage, and its CPU time is not counted.
 */
final class AppServerRun {
  private static final double BURST_FACTOR = 3;
  private static final double BURST_SECONDS = 1;
  private static final double SPELL_SECONDS = 1.5;

  /** Writes in flight. The usual few for each client would take a lone one minutes to load. */
  private static final int LOADING_DEPTH = 256;

  /** The warm-up has these parts. Each holds every kind of traffic, since a first surge is slow. */
  private static final int WARM_UP_PARTS = 3;

  /** Starts a process that plays the application. */
  interface Starter {
    Generators start() throws IOException;
  }

  final Run run;
  private final Deployment system;
  private final Generators fleet;
  private final Starter starter;
  private final double rate;

  AppServerRun(Run run, Deployment system, Generators fleet, Starter starter, double rate) {
    this.run = run;
    this.system = system;
    this.fleet = fleet;
    this.starter = starter;
    this.rate = rate;
  }

  void load() throws IOException {
    run.loadData(step -> fleet.run(step.withFloodDepth(LOADING_DEPTH)));
    run.perform(fleet::run, new Step(LoadSearch.WARM_UP, Mode.SWEEP, 0, Run.LOAD_LIMIT_SECONDS));
  }

  void warmUp(Duration time) throws IOException {
    double seconds = time.toMillis() / 1000.0 / WARM_UP_PARTS;
    system.startMoves();
    for (int part = 1; part <= WARM_UP_PARTS && seconds > 0; part++) {
      double share = (double) part / WARM_UP_PARTS;
      run.step(new Step(LoadSearch.WARM_UP, Mode.FLOOD, BURST_FACTOR * rate, 0.5 * seconds));
      run.step(new Step(LoadSearch.WARM_UP, Mode.SPELL, share * rate, 0.2 * seconds));
      run.step(new Step(LoadSearch.WARM_UP, Mode.FULL, share * rate, 0.3 * seconds));
    }
    system.stopMoves();
  }

  /** Returns its steady step. The spell comes last, so that the next turn does not feel it. */
  Measurement takeTurn(double steadySeconds) throws IOException {
    system.startMoves();
    run.leadIn(rate);
    Measurement steady = run.timed(new Step("steady", Mode.FULL, rate, steadySeconds), false);
    run.addSteady(steady);
    run.add(
        Phase.BURST, run.step(new Step("burst", Mode.FULL, BURST_FACTOR * rate, BURST_SECONDS)));
    if (System.getenv("SPELL") != null) run.add(Phase.SPELL, run.step(new Step("spell", Mode.SPELL, rate, SPELL_SECONDS)));
    system.stopMoves();
    return steady;
  }

  /** A new process gets the full load as soon as its client says that it is ready. */
  void startCold() throws IOException {
    system.startMoves();
    try (Generators application = starter.start()) {
      Step step = new Step("cold start", Mode.FULL, rate, RunResult.COLD_START_SECONDS);
      run.add(Phase.COLD_START, run.perform(cold -> application.runBeside(fleet, cold), step));
    }
    system.stopMoves();
  }
}
