package dev.rangefence.bench.report;

import dev.rangefence.bench.deploy.Contender;
import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Latencies;
import dev.rangefence.bench.load.Measurement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of one system.
 *
 * @param highest the step at the highest sustained load, or at the one load that was asked for
 * @param common the step at the load common to all systems; null if only one load was asked for
 * @param curve the open-loop steps after the warm-up
 * @param staleReads over all steps, as are the next two: no load excuses any
 * @param setUpFailures operations that failed during loading and warm-up
 * @param loading the writes that loaded the data
 */
public record RunResult(
    Contender contender,
    Measurement highest,
    @Nullable Measurement common,
    List<Measurement> curve,
    long staleReads,
    long wrongReads,
    long tornQueries,
    long setUpFailures,
    Latencies loading,
    long peakResidentBytes,
    @Nullable Faulted faulted,
    Map<Phase, Measurement> phases) {
  /** How long each new process is timed. */
  public static final int COLD_START_SECONDS = 2;

  /** What is timed beside the steady load of one busy client. */
  public enum Phase {
    SPELL,
    BURST,
    /** A new process's first seconds. Its failures are not among the run's errors. */
    COLD_START,
    /** The bare program that sends the same messages. */
    FLOOR
  }

  /** Two steps at one load, with a fault that strikes early in the second. */
  public record Faulted(Measurement before, Measurement after) {}

  /** Whether this is Rangefence, and it gave a stale, wrong or torn answer. */
  public boolean breaksPromises() {
    return contender == Contender.RANGEFENCE && staleReads + wrongReads + tornQueries > 0;
  }

  /** The step that latencies are quoted from. */
  Measurement timed() {
    return common == null ? highest : common;
  }

  /**
   * Wrong answers at any time, and failures anywhere but in the search, which overloads on purpose.
   */
  long errors() {
    return wrongReads
        + setUpFailures
        + Stream.of(highest, common, phases.get(Phase.SPELL), phases.get(Phase.BURST))
            .filter(Objects::nonNull)
            .mapToLong(step -> step.tally().errors() - step.tally().get(Count.WRONG_READS))
            .sum();
  }

  /** This and another generator's part of the same run at one load, as one. */
  public RunResult plus(RunResult other) {
    Latencies bothLoading = new Latencies();
    bothLoading.add(loading);
    bothLoading.add(other.loading);
    return new RunResult(
        contender,
        highest.plus(other.highest),
        null,
        List.of(),
        staleReads + other.staleReads,
        wrongReads + other.wrongReads,
        tornQueries + other.tornQueries,
        setUpFailures + other.setUpFailures,
        bothLoading,
        Math.max(peakResidentBytes, other.peakResidentBytes),
        null,
        Map.of());
  }
}
