package dev.rangefence.bench.load;

import dev.rangefence.core.Interval;
import java.time.Duration;
import java.util.List;

/**
 * An order to the generator: offer this load for this long.
 *
 * @param floodDepth how many operations a flood keeps open in each client, or 0 for two batches
 * @param victim the positions of a server that is about to be killed, if any
 * @param crashesLinked whether the generator must stop that server itself, since it runs there
 */
public record Step(
    String label,
    Mode mode,
    double queriesPerSecond,
    double seconds,
    int floodDepth,
    List<Interval> victim,
    boolean crashesLinked) {

  /** How far into its step a fault strikes. */
  public static final Duration FAULT_DELAY = Duration.ofSeconds(1);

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
    this(label, mode, queriesPerSecond, seconds, 0, List.of(), false);
  }

  public Step withFloodDepth(int depth) {
    return new Step(label, mode, queriesPerSecond, seconds, depth, victim, crashesLinked);
  }

  public Step withVictim(List<Interval> positions) {
    return new Step(label, mode, queriesPerSecond, seconds, floodDepth, positions, crashesLinked);
  }

  public Step crashingLinked() {
    return new Step(label, mode, queriesPerSecond, seconds, floodDepth, victim, true);
  }

  boolean openLoop() {
    return mode == Mode.TRIAL || mode == Mode.FULL;
  }
}
