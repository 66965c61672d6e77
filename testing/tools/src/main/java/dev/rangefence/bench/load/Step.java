package dev.rangefence.bench.load;

import dev.rangefence.core.Interval;
import java.util.List;

/**
 * An order to the generator: offer this load for this long.
 *
 * @param floodDepth how many operations a flood keeps open in each client, or 0 for two batches
 * @param victim the positions of a server that is about to be killed, if any
 */
public record Step(
    String label,
    Mode mode,
    double queriesPerSecond,
    double seconds,
    int floodDepth,
    List<Interval> victim) {

  public enum Mode {
    /** Writes every key once, as fast as the system takes them. */
    LOAD,
    /** Offers more than the system can take, to see how much it does. Latencies mean nothing. */
    FLOOD,
    /** Open loop, given up as soon as it can no longer count as sustained. */
    TRIAL,
    /** Open loop, to the end. */
    FULL
  }

  public Step(String label, Mode mode, double queriesPerSecond, double seconds) {
    this(label, mode, queriesPerSecond, seconds, 0, List.of());
  }

  public Step withFloodDepth(int depth) {
    return new Step(label, mode, queriesPerSecond, seconds, depth, victim);
  }

  public Step withVictim(List<Interval> positions) {
    return new Step(label, mode, queriesPerSecond, seconds, floodDepth, positions);
  }

  boolean openLoop() {
    return mode == Mode.TRIAL || mode == Mode.FULL;
  }
}
