package dev.rangefence.bench.load;

/**
 * The result of a step.
 *
 * @param seconds how long the load was offered for
 * @param complete false if the step was given up early
 */
public record Measurement(double offeredPerSecond, double seconds, boolean complete, Tally tally) {
  /** Near saturation queues grow without bound, so the exact limits hardly move the result. */
  static final double QUERY_P99_LIMIT_MILLIS = 100;

  private static final double WRITE_P99_LIMIT_MILLIS = 1000;

  public double answeredPerSecond() {
    return tally.queries.answered() / seconds;
  }

  /** Whether the system kept up: nothing failed, and neither queries nor writes piled up. */
  public boolean sustained() {
    return complete
        && tally.queries.failed() + tally.writes.failed() == 0
        && tally.queries.slowerThan(QUERY_P99_LIMIT_MILLIS) <= tally.queries.answered() / 100
        && tally.writes.slowerThan(WRITE_P99_LIMIT_MILLIS) <= tally.writes.answered() / 100;
  }

  /** This and a later step at the same load, as one. */
  public Measurement then(Measurement later) {
    Measurement both = plus(later);
    return new Measurement(offeredPerSecond, seconds + later.seconds, both.complete, both.tally);
  }

  /** This and another generator's part of the same step, as one. */
  public Measurement plus(Measurement other) {
    var sum = new Tally();
    sum.add(tally);
    sum.add(other.tally);
    return new Measurement(
        offeredPerSecond + other.offeredPerSecond,
        Math.max(seconds, other.seconds),
        complete && other.complete,
        sum);
  }
}
