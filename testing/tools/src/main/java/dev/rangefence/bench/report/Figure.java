package dev.rangefence.bench.report;

import static dev.rangefence.bench.load.Count.CACHE_CPU_NANOS;
import static dev.rangefence.bench.load.Count.CACHE_HITS;
import static dev.rangefence.bench.load.Count.CACHE_READS;
import static dev.rangefence.bench.load.Count.CLIENT_CPU_NANOS;
import static dev.rangefence.bench.load.Count.CLIENT_QUERIES;
import static dev.rangefence.bench.load.Count.CLIENT_WIRE_BYTES;
import static dev.rangefence.bench.load.Count.CONTROLLER_CPU_NANOS;
import static dev.rangefence.bench.load.Count.READS;
import static dev.rangefence.bench.load.Count.READS_LOCAL;
import static dev.rangefence.bench.load.Count.READS_NOT_FOUND;
import static dev.rangefence.bench.load.Count.READS_REVALIDATED;
import static dev.rangefence.bench.load.Count.READ_BYTES;
import static dev.rangefence.bench.load.Count.SECOND_ROUNDS;
import static dev.rangefence.bench.load.Count.STORAGE_CPU_NANOS;
import static dev.rangefence.bench.load.Count.STORAGE_READS;

import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Measurement;
import dev.rangefence.bench.load.Tally;
import dev.rangefence.bench.report.RunResult.Faulted;
import dev.rangefence.bench.report.RunResult.Phase;
import dev.rangefence.client.Delay;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/**
 * One number that is reported for each system. It is not a number where it does not apply.
 *
 * @param name its field in the JSON
 * @param label its row in the table
 */
record Figure(String name, String label, ToDoubleFunction<RunResult> formula) {
  /** A heading, and the figures under it. */
  record Group(String title, List<Figure> figures) {}

  static final List<Group> GROUPS =
      List.of(
          new Group(
              "Answers",
              List.of(
                  new Figure("stale_reads", "stale reads", RunResult::staleReads),
                  new Figure("torn_queries", "queries not of one instant", RunResult::tornQueries),
                  new Figure("errors", "errors", RunResult::errors),
                  new Figure(
                      "set_up_errors",
                      "of those, in loading and warm-up",
                      RunResult::setUpFailures),
                  new Figure(
                      "loading_write_p99_ms",
                      "write p99 in loading, ms",
                      run -> run.loading().millisAt(99)))),
          new Group(
              "At the highest load",
              List.of(
                  highest("queries_per_core_second", "queries/s per core", Figure::perCore),
                  highest(
                      "queries_per_core_second_in_all",
                      "  with storage and controllers",
                      step -> perCore(step, STORAGE_CPU_NANOS, CONTROLLER_CPU_NANOS)),
                  highest("queries_per_second", "queries/s", Measurement::answeredPerSecond),
                  highest("sustained", "sustained (1 is yes)", step -> step.sustained() ? 1 : 0),
                  highest(
                      "highest_load_query_p99_ms",
                      "query p99, ms",
                      step -> step.tally().queries.millisAt(99)),
                  highest(
                      "reads_per_second",
                      "reads/s",
                      step -> step.tally().get(READS) / step.seconds()),
                  highest(
                      "writes_per_second",
                      "writes/s",
                      step -> step.tally().writes.answered() / step.seconds()),
                  highest(
                      "bytes_per_second",
                      "bytes/s read",
                      step -> step.tally().get(READ_BYTES) / step.seconds()),
                  highest(
                      "client_wire_bytes_per_query",
                      "clients' bytes on the wire a query",
                      step -> perQuery(step, CLIENT_WIRE_BYTES)),
                  highest(
                      "travelling_keys_per_query",
                      "keys that travel a query",
                      step -> perQuery(step, READS) - perQuery(step, READS_LOCAL)),
                  highest(
                      "client_messages_per_query",
                      "clients' messages a query",
                      step -> perQuery(step, Count.CLIENT_PACKETS_SENT)),
                  highest(
                      "client_wake_ups_per_query",
                      "clients' wake-ups a query",
                      step -> perQuery(step, Count.CLIENT_WAKE_UPS)),
                  highest(
                      "client_micros_per_query",
                      "client CPU a query, us",
                      step -> perQuery(step, CLIENT_CPU_NANOS) / 1e3),
                  highest(
                      "server_micros_per_query",
                      "cache or server CPU a query, us",
                      step -> used(step, CACHE_CPU_NANOS) / 1e3 / step.tally().queries.answered()),
                  highest("client_cores", "client cores", step -> cores(step, CLIENT_CPU_NANOS)),
                  highest(
                      "cache_cores", "cache or server cores", step -> cores(step, CACHE_CPU_NANOS)),
                  highest("storage_cores", "storage cores", step -> cores(step, STORAGE_CPU_NANOS)),
                  highest(
                      "controller_cores",
                      "controller cores",
                      step -> cores(step, CONTROLLER_CPU_NANOS)),
                  highest(
                      "storage_cpu_ms_per_write",
                      "storage CPU per write, ms",
                      step ->
                          used(step, STORAGE_CPU_NANOS)
                              / 1e6
                              / some(step.tally().writes.answered())),
                  highest(
                      "local_share", "share of reads: local", step -> perRead(step, READS_LOCAL)),
                  highest(
                      "revalidated_share",
                      "  revalidated",
                      step -> perRead(step, READS_REVALIDATED)),
                  highest(
                      "whole_share",
                      "  sent whole",
                      step -> 1 - perRead(step, READS_LOCAL) - perRead(step, READS_REVALIDATED)),
                  highest(
                      "highest_load_second_round_share",
                      "share of queries with a second round",
                      step -> secondRoundShare(step.tally())),
                  highest(
                      "not_found_share",
                      "share of reads not found",
                      step -> perRead(step, READS_NOT_FOUND)),
                  highest(
                      "storage_reads_per_read",
                      "storage reads per read",
                      step ->
                          used(step, CACHE_READS) > 0
                              ? perRead(step, STORAGE_READS)
                              : used(step, Count.READS_EVICTED) / used(step, Count.READS)),
                  highest(
                      "cache_hit_rate",
                      "cache servers' hit rate",
                      step -> step.tally().get(CACHE_HITS) / used(step, CACHE_READS)),
                  new Figure(
                      "peak_resident_bytes",
                      "largest server's resident bytes",
                      run -> run.peakResidentBytes() > 0 ? run.peakResidentBytes() : Double.NaN))),
          new Group(
              "At the common load",
              List.of(
                  new Figure(
                      "common_load_queries_per_second",
                      "queries/s offered",
                      run -> run.timed().offeredPerSecond()),
                  timed("query_p50_ms", "query p50, ms", tally -> tally.queries.millisAt(50)),
                  timed("query_p99_ms", "query p99, ms", tally -> tally.queries.millisAt(99)),
                  timed("query_p999_ms", "query p99.9, ms", tally -> tally.queries.millisAt(99.9)),
                  timed(
                      "worst_second_query_p99_ms",
                      "worst second's query p99, ms",
                      Tally::worstSecondMillis),
                  timed(
                      "hot_key_read_p99_ms",
                      "hot key's read p99, ms",
                      tally -> tally.watched.millisAt(99)),
                  new Figure(
                      "hot_key_reads_per_second",
                      "hot key's reads/s",
                      run -> some(run.timed().tally().watched.answered()) / run.timed().seconds()),
                  timed(
                      "storage_reads_per_hot_key_read",
                      "all storage reads per hot read",
                      tally ->
                          tally.get(CACHE_READS) > 0
                              ? tally.get(STORAGE_READS) / some(tally.watched.answered())
                              : Double.NaN),
                  timed(
                      "second_round_share",
                      "share of queries with a second round",
                      Figure::secondRoundShare),
                  timed("write_p50_ms", "write p50, ms", tally -> tally.writes.millisAt(50)),
                  timed("write_p99_ms", "write p99, ms", tally -> tally.writes.millisAt(99)),
                  new Figure(
                      "moves_per_minute",
                      "moves completed a minute",
                      run ->
                          60 * some(run.timed().tally().moves.answered()) / run.timed().seconds()),
                  timed("move_p50_ms", "move p50, ms", tally -> tally.moves.millisAt(50)),
                  timed("move_p99_ms", "move p99, ms", tally -> tally.moves.millisAt(99)),
                  new Figure(
                      "common_load_queries_per_core_second",
                      "queries/s per core",
                      run -> perCore(run.timed())),
                  timed(
                      "steal_percent",
                      "time that the host stole, %",
                      tally ->
                          100.0
                              * tally.get(Count.STOLEN_TICKS)
                              / some(tally.get(Count.MACHINE_TICKS))))),
          new Group("In the other phases", phases()),
          new Group("Slow queries at the common load", slowQueries()),
          new Group(
              "Through the fault",
              List.of(
                  faulted(
                      "query_p99_before_fault_ms",
                      "query p99 before, ms",
                      steps -> steps.before().tally().queries.millisAt(99)),
                  faulted(
                      "query_p99_through_fault_ms",
                      "query p99 after, ms",
                      steps -> steps.after().tally().queries.millisAt(99)),
                  faulted(
                      "longest_write_through_fault_ms",
                      "longest write, ms",
                      steps -> steps.after().tally().writes.longestAnsweredMillis()),
                  faulted(
                      "moves_through_fault",
                      "moves",
                      steps -> steps.after().tally().moves.answered()),
                  faulted(
                      "other_ranges_p99_before_kill_ms",
                      "other ranges' p99 before, ms",
                      steps -> steps.before().tally().watched.millisAt(99)),
                  faulted(
                      "other_ranges_p99_after_kill_ms",
                      "other ranges' p99 after, ms",
                      steps -> steps.after().tally().watched.millisAt(99)),
                  faulted(
                      "failed_queries_after_kill",
                      "failed queries",
                      steps -> steps.after().tally().queries.failed()),
                  faulted(
                      "failed_writes_after_kill",
                      "failed writes",
                      steps -> steps.after().tally().writes.failed()))));

  static Figure named(String name) {
    return GROUPS.stream()
        .flatMap(group -> group.figures().stream())
        .filter(figure -> figure.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  double of(RunResult run) {
    return formula.applyAsDouble(run);
  }

  /** This figure in each of the runs that it applies to, lowest first. */
  double[] sorted(List<RunResult> runs) {
    return runs.stream()
        .mapToDouble(formula)
        .filter(value -> !Double.isNaN(value))
        .sorted()
        .toArray();
  }

  static double median(double[] sorted) {
    return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
  }

  private static List<Figure> phases() {
    List<Figure> figures = new ArrayList<>();
    for (Phase phase : Phase.values()) {
      String name = phase.name().toLowerCase(Locale.ROOT);
      String label = name.replace('_', ' ');
      figures.add(
          in(
              phase,
              name + "_query_p99_ms",
              label + ": query p99, ms",
              step -> step.tally().queries.millisAt(99)));
      figures.add(
          in(
              phase,
              name + "_query_p50_ms",
              "  query p50, ms",
              step -> step.tally().queries.millisAt(50)));
      figures.add(
          in(
              phase,
              name + "_write_p99_ms",
              "  write p99, ms",
              step -> step.tally().writes.millisAt(99)));
      figures.add(
          in(
              phase,
              name + "_second_round_share",
              "  share with a second round",
              step -> secondRoundShare(step.tally())));
      figures.add(
          in(phase, name + "_queries_per_core_second", "  queries/s per core", Figure::perCore));
      figures.add(in(phase, name + "_errors", "  errors", step -> step.tally().errors()));
    }
    figures.add(
        new Figure(
            "cpu_times_floor",
            "CPU as a multiple of the floor's",
            run -> in(Phase.FLOOR, "", "", Figure::perCore).of(run) / perCore(run.timed())));
    figures.add(
        in(
            Phase.COLD_START,
            "cold_start_ready_ms",
            "a new client is ready after, ms",
            step ->
                step.tally().get(Count.CONNECT_NANOS)
                    / 1e6
                    / (step.seconds() / RunResult.COLD_START_SECONDS)));
    return figures;
  }

  private static Figure in(
      Phase phase, String name, String label, ToDoubleFunction<Measurement> formula) {
    return new Figure(
        name,
        label,
        run -> {
          Measurement step = run.phases().get(phase);
          return step == null ? Double.NaN : formula.applyAsDouble(step);
        });
  }

  private static double perQuery(Measurement step, Count count) {
    return step.tally().get(count) / some(step.tally().queries.answered());
  }

  private static List<Figure> slowQueries() {
    List<Figure> figures = new ArrayList<>();
    figures.add(
        timed("late_start_percent", "begun late, %", tally -> percent(tally, Count.LATE_STARTS)));
    for (Delay delay : Delay.values()) {
      String name = delay.name().toLowerCase(Locale.ROOT);
      Count queries = Count.slowQueries(delay);
      figures.add(
          timed(
              "slow_" + name + "_percent",
              name.replace('_', ' ') + ", %",
              tally -> percent(tally, queries)));
      figures.add(
          timed(
              "slow_" + name + "_mean_ms",
              "  their mean, ms",
              tally -> tally.get(Count.slowNanos(delay)) / 1e6 / some(tally.get(queries))));
    }
    return figures;
  }

  private static double percent(Tally tally, Count queries) {
    return 100 * some(tally.get(queries)) / some(tally.queries.answered());
  }

  private static Figure highest(String name, String label, ToDoubleFunction<Measurement> formula) {
    return new Figure(name, label, run -> formula.applyAsDouble(run.highest()));
  }

  private static Figure timed(String name, String label, ToDoubleFunction<Tally> formula) {
    return new Figure(name, label, run -> formula.applyAsDouble(run.timed().tally()));
  }

  private static Figure faulted(String name, String label, ToDoubleFunction<Faulted> formula) {
    return new Figure(
        name,
        label,
        run -> run.faulted() == null ? Double.NaN : formula.applyAsDouble(run.faulted()));
  }

  private static double secondRoundShare(Tally tally) {
    return tally.get(SECOND_ROUNDS) / some(tally.get(CLIENT_QUERIES));
  }

  private static double perCore(Measurement step, Count... others) {
    Tally tally = step.tally();
    boolean serversSeen = tally.get(CACHE_CPU_NANOS) + tally.get(CONTROLLER_CPU_NANOS) > 0;
    long otherNanos = Arrays.stream(others).mapToLong(tally::get).sum();
    double cpuSeconds =
        (tally.get(CLIENT_CPU_NANOS) + tally.get(CACHE_CPU_NANOS) + otherNanos) / 1e9;
    return serversSeen ? tally.queries.answered() / cpuSeconds : Double.NaN;
  }

  private static double cores(Measurement step, Count cpuNanos) {
    return used(step, cpuNanos) / 1e9 / step.seconds();
  }

  private static double perRead(Measurement step, Count count) {
    return step.tally().get(count) / used(step, READS);
  }

  private static double used(Measurement step, Count count) {
    return some(step.tally().get(count));
  }

  /** Zero means that the system has no such thing, or that it could not be seen from here. */
  private static double some(long count) {
    return count > 0 ? count : Double.NaN;
  }
}
