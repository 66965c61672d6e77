package dev.rangefence.bench;

import static dev.rangefence.bench.load.Step.FAULT_DELAY;
import static dev.rangefence.bench.report.TextReport.number;

import dev.rangefence.bench.deploy.Contender;
import dev.rangefence.bench.deploy.Deployment;
import dev.rangefence.bench.deploy.Fault;
import dev.rangefence.bench.deploy.OwnCluster;
import dev.rangefence.bench.deploy.Usage;
import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Latencies;
import dev.rangefence.bench.load.Measurement;
import dev.rangefence.bench.load.Step;
import dev.rangefence.bench.load.Step.Mode;
import dev.rangefence.bench.load.Tally;
import dev.rangefence.bench.report.RunResult;
import dev.rangefence.bench.report.RunResult.Faulted;
import dev.rangefence.bench.report.RunResult.Phase;
import dev.rangefence.bench.workload.Bursts;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.core.Interval;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One run of one system: load the data, warm up, find the highest load, time the common one. */
final class Run {
  private static final int LOAD_PASSES = 5;
  static final double LOAD_LIMIT_SECONDS = TimeUnit.DAYS.toSeconds(1);
  private static final double[] LIGHTER_LOADS = {0.2, 0.45};

  private static final double SECONDS_BEFORE_FAULT = 12;

  /** Of what the first system sustains. */
  static final double COMMON_SHARE = 0.7;

  /** After a rest, copies are out of date and leases have ended. */
  private static final double LEAD_IN_SECONDS = 0.4;

  /** Timed steps keep a clock of their own, so that all systems meet the same surges in them. */
  private static final int FIRST_TIMED_SECOND = 250;

  private final Contender contender;
  private final Deployment system;
  private final LoadSearch.Bench generator;
  private final RunOptions options;
  private final PrintWriter progress;
  private final double seconds;
  private final List<Measurement> curve = new ArrayList<>();
  private final Map<Phase, Measurement> phases = new EnumMap<>(Phase.class);
  private final Tally allSteps = new Tally();
  private final Latencies loading = new Latencies();
  private final Bursts bursts;
  private long setUpFailures;
  private int untimedSecond;
  private int timedSecond = FIRST_TIMED_SECOND;

  Run(
      Contender contender,
      Deployment system,
      LoadSearch.Bench generator,
      RunOptions options,
      long seed,
      PrintWriter progress) {
    this.contender = contender;
    this.system = system;
    this.generator = generator;
    this.options = options;
    this.progress = progress;
    bursts = new Bursts(seed);
    seconds = options.duration.toMillis() / 1000.0;
  }

  /** A later pass writes only what the ones before it could not. */
  void loadData() throws IOException {
    loadData(generator);
  }

  void loadData(LoadSearch.Bench loader) throws IOException {
    for (int pass = 0; pass < LOAD_PASSES; pass++) {
      Measurement load = loader.run(new Step("loading", Mode.LOAD, 0, LOAD_LIMIT_SECONDS));
      Latencies writes = load.tally().writes;
      progress.printf("    loaded %,d keys in %.0f s%n", writes.answered(), load.seconds());
      loading.add(writes);
      setUpFailures += writes.failed();
      if (writes.failed() == 0) {
        return;
      }
    }
    throw new ClusterException("the data could not be loaded: writes keep failing");
  }

  /**
   * @param commonLoad gives the common load, from the highest that this system sustained
   */
  RunResult measure(DoubleUnaryOperator commonLoad) throws IOException {
    system.startMoves();
    if (options.rate != null) {
      return measureAt(options.rate);
    }
    var search = new LoadSearch(this::plottedStep, options.duration);
    Measurement highest = search.highestSustained(search.warmUp(options.warmUp));
    for (double share : LIGHTER_LOADS) {
      search.sample(share * highest.offeredPerSecond());
    }
    double rate = commonLoad.applyAsDouble(highest.offeredPerSecond());
    Measurement common = timed(new Step("common load", Mode.FULL, rate, seconds), options.burst);
    curve.add(common);
    return result(highest, common, rate);
  }

  private RunResult measureAt(double rate) throws IOException {
    warmUp(rate);
    Step step = new Step("measuring", options.flood ? Mode.FLOOD : Mode.FULL, rate, seconds);
    return result(timed(step, options.burst), null, rate);
  }

  private void warmUp(double rate) throws IOException {
    // A generator takes its first order only once it has connected, which can take many seconds.
    generator.run(new Step("connecting", Mode.FULL, rate, 0));
    step(
        new Step(LoadSearch.WARM_UP, Mode.WARM_UP, rate, options.warmUpLeft().toMillis() / 1000.0));
  }

  /** Makes ready for {@link #inTurns}. */
  void warmUpAndRest(double rate) throws IOException {
    system.startMoves();
    warmUp(rate);
    system.stopMoves();
  }

  /** Times systems that are all up and warm, one after another and again, while the others rest. */
  static List<RunResult> inTurns(List<Run> runs, double rate, int turns, boolean withBursts)
      throws IOException {
    for (int turn = 0; turn < turns; turn++) {
      for (Run run : runs) {
        run.takeTurn(rate, turns, withBursts);
      }
    }
    List<RunResult> results = new ArrayList<>();
    for (Run run : runs) {
      results.add(run.sumOfTurns());
    }
    return results;
  }

  private void takeTurn(double rate, int turns, boolean withBursts) throws IOException {
    system.startMoves();
    leadIn(rate);
    addSteady(timed(new Step("turn", Mode.FULL, rate, seconds / turns), withBursts));
    system.stopMoves();
  }

  void leadIn(double rate) throws IOException {
    step(new Step(LoadSearch.WARM_UP, Mode.FLOOD, rate, LEAD_IN_SECONDS));
  }

  /**
   * A further load, on a system that is warm. It counts only its own wrong answers and failures.
   */
  RunResult measureFurther(double rate) throws IOException {
    Measurement step = timed(new Step("measuring", Mode.FULL, rate, seconds), options.burst);
    Tally tally = step.tally();
    return new RunResult(
        contender,
        step,
        null,
        List.of(),
        tally.get(Count.STALE_READS),
        tally.get(Count.WRONG_READS),
        tally.get(Count.TORN_QUERIES),
        0,
        new Latencies(),
        system.peakResidentBytes(),
        null,
        Map.of());
  }

  /** Adds a turn of the load that the usual figures are of. */
  void addSteady(Measurement turn) {
    curve.add(turn);
  }

  void add(Phase phase, Measurement turn) {
    phases.merge(phase, turn, Measurement::then);
  }

  /** Of the turns that were added. */
  RunResult sumOfTurns() throws IOException {
    Measurement steady = curve.stream().reduce(Measurement::then).orElseThrow();
    return result(steady, null, steady.offeredPerSecond());
  }

  private RunResult result(Measurement highest, @Nullable Measurement common, double rate)
      throws IOException {
    long residentBytes = system.peakResidentBytes();
    Faulted faulted =
        options.fault != null && system instanceof OwnCluster own
            ? faulted(own, options.fault, rate)
            : null;
    return new RunResult(
        contender,
        highest,
        common,
        curve,
        allSteps.get(Count.STALE_READS),
        allSteps.get(Count.WRONG_READS),
        allSteps.get(Count.TORN_QUERIES),
        setUpFailures,
        loading,
        residentBytes,
        faulted,
        phases);
  }

  private Faulted faulted(OwnCluster cluster, Fault fault, double rate) throws IOException {
    List<Interval> victim = fault.hasVictim() ? cluster.chooseVictim() : List.of();
    Measurement before =
        step(new Step("before " + fault, Mode.FULL, rate, SECONDS_BEFORE_FAULT).withVictim(victim));
    Step during =
        new Step("through " + fault, Mode.FULL, rate, fault.step.toSeconds()).withVictim(victim);
    if (cluster.isLinked()) {
      return new Faulted(before, step(during.crashingLinked()));
    }
    CompletableFuture<Void> struck =
        CompletableFuture.runAsync(
            () -> cluster.strike(fault, fault.step.minus(FAULT_DELAY)),
            CompletableFuture.delayedExecutor(FAULT_DELAY.toMillis(), TimeUnit.MILLISECONDS));
    Measurement through = step(during);
    struck.join();
    cluster.repair(fault);
    return new Faulted(before, through);
  }

  private Measurement plottedStep(Step step) throws IOException {
    Measurement result = step(step);
    if (step.mode() != Mode.FLOOD) {
      curve.add(result);
    }
    return result;
  }

  Measurement timed(Step step, boolean withBursts) throws IOException {
    int from = timedSecond;
    timedSecond += (int) Math.ceil(step.seconds());
    return perform(generator, step.from(from, withBursts ? bursts : null));
  }

  Measurement step(Step step) throws IOException {
    int from = untimedSecond;
    untimedSecond += (int) Math.ceil(step.seconds());
    return perform(generator, step.from(from, null));
  }

  private Map<Count, Long> totals() {
    Map<Count, Long> totals = new HashMap<>(system.totals());
    totals.putAll(Usage.machineTicks());
    return totals;
  }

  Measurement perform(LoadSearch.Bench clients, Step step) throws IOException {
    Map<Count, Long> before = totals();
    system.takeMoves(new Latencies());
    Measurement result =
        clients.run(step.floodDepth() > 0 ? step : step.withFloodDepth(options.floodDepth));
    Tally tally = result.tally();
    system.takeMoves(tally.moves);
    tally.addRise(before, totals());
    allSteps.add(tally);
    if (step.label().equals(LoadSearch.WARM_UP)) {
      setUpFailures += tally.errors() - tally.get(Count.WRONG_READS);
    }
    progress.printf(
        "    %s, %s: %s; %d stale, %d errors; cores: %.2f client, %.2f server%n",
        contender,
        step.label(),
        step.floods() || step.mode() == Mode.SWEEP
            ? number(result.answeredPerSecond()) + " queries/s answered"
            : "%s queries/s %s, p99 %s ms"
                .formatted(
                    number(step.queriesPerSecond()),
                    result.sustained() ? "sustained" : "not sustained",
                    number(tally.queries.millisAt(99)) + " p50 " + number(tally.queries.millisAt(50))),
        tally.get(Count.STALE_READS),
        tally.errors(),
        tally.get(Count.CLIENT_CPU_NANOS) / 1e9 / result.seconds(),
        tally.get(Count.CACHE_CPU_NANOS) / 1e9 / result.seconds());
    return result;
  }
}
