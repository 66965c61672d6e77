package dev.rangefence.bench.report;

import dev.rangefence.bench.deploy.Contender;
import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Measurement;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of one system.
 *
 * @param highest the step at the highest sustained load, or at the one load that was asked for
 * @param common the step at the load common to all systems; null if only one load was asked for
 * @param curve the open-loop steps after the warm-up
 * @param staleReads over all steps, as are {@code wrongReads}: no load excuses either
 * @param setUpFailures operations that failed during loading and warm-up
 */
public record RunResult(
    Contender contender,
    Measurement highest,
    @Nullable Measurement common,
    List<Measurement> curve,
    long staleReads,
    long wrongReads,
    long setUpFailures,
    long peakResidentBytes,
    @Nullable Faulted faulted) {

  /** Two steps at one load, with a fault that strikes early in the second. */
  public record Faulted(Measurement before, Measurement after) {}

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
        + Stream.concat(Stream.of(highest), Stream.ofNullable(common))
            .mapToLong(step -> step.tally().errors() - step.tally().get(Count.WRONG_READS))
            .sum();
  }

  /** This and another generator's part of the same run at one load, as one. */
  public RunResult plus(RunResult other) {
    return new RunResult(
        contender,
        highest.plus(other.highest),
        null,
        List.of(),
        staleReads + other.staleReads,
        wrongReads + other.wrongReads,
        setUpFailures + other.setUpFailures,
        Math.max(peakResidentBytes, other.peakResidentBytes),
        null);
  }
}
