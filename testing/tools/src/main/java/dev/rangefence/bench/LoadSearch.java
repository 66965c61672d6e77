package dev.rangefence.bench;

import dev.rangefence.bench.load.Measurement;
import dev.rangefence.bench.load.Step;
import dev.rangefence.bench.load.Step.Mode;
import java.io.IOException;
import java.time.Duration;

/**
 * Finds the highest load that a system sustains. A flood shows roughly how much it can answer;
 * short open-loop trials then step up or down from there; and the result must hold for the whole
 * duration, or the load is lowered again.
 */
final class LoadSearch {
  /** Runs one step on the system. */
  interface Bench {
    Measurement run(Step step) throws IOException;
  }

  static final String WARM_UP = "warm-up";

  private static final double FIRST_RATE = 100_000;
  private static final double LOWEST_RATE = 1;
  private static final double STEP = 1.06;
  private static final int MAX_TRIALS = 10;
  private static final int MAX_ATTEMPTS = 4;

  private final Bench bench;
  private final double seconds;
  private final double trialSeconds;

  LoadSearch(Bench bench, Duration duration) {
    this.bench = bench;
    seconds = duration.toMillis() / 1000.0;
    trialSeconds = Math.clamp(seconds / 10, Math.min(seconds, 2), 4);
  }

  /** Floods the system for this long, which also compiles its code and fills its caches. */
  double warmUp(Duration time) throws IOException {
    double capacity = FIRST_RATE;
    double floodSeconds = Math.min(trialSeconds, 2);
    for (double left = time.toMillis() / 1000.0; left > -floodSeconds; left -= floodSeconds) {
      // Not boundless, since traffic with a fixed rate, such as a hot key's, would be crowded out.
      Measurement flood = bench.run(new Step(WARM_UP, Mode.FLOOD, 3 * capacity, floodSeconds));
      capacity = Math.max(LOWEST_RATE, flood.answeredPerSecond());
    }
    return capacity;
  }

  /** The last attempt runs to its end whatever happens, so the result may not be sustained. */
  Measurement highestSustained(double capacity) throws IOException {
    double rate = bestTrial(capacity / STEP);
    for (int attempt = 1; ; attempt++) {
      Mode mode = attempt < MAX_ATTEMPTS ? Mode.TRIAL : Mode.FULL;
      Measurement result = bench.run(new Step("highest load", mode, rate, seconds));
      if (result.sustained() || mode == Mode.FULL) {
        return result;
      }
      rate /= Math.pow(STEP, attempt);
    }
  }

  /** Takes ever longer strides until one load holds and another fails, then halves the gap. */
  double bestTrial(double firstRate) throws IOException {
    double held = 0;
    double failed = Double.POSITIVE_INFINITY;
    double rate = firstRate;
    for (int trial = 1; trial <= MAX_TRIALS && failed / held > STEP + 0.001; trial++) {
      if (bench.run(new Step("trial", Mode.TRIAL, rate, trialSeconds)).sustained()) {
        held = rate;
      } else {
        failed = rate;
      }
      double stride = Math.pow(STEP, trial);
      rate =
          held == 0
              ? Math.max(LOWEST_RATE, failed / stride)
              : Math.min(held * stride, Math.sqrt(held * failed));
    }
    return held > 0 ? held : rate;
  }

  /** Adds a point to the plot of latency against load. */
  void sample(double rate) throws IOException {
    bench.run(new Step("lighter load", Mode.TRIAL, rate, trialSeconds));
  }
}
