package dev.rangefence.bench.load;

import dev.rangefence.bench.workload.Bursts;
import dev.rangefence.core.Interval;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An order to the generator: offer this load for this long.
 *
 * @param floodDepth how many operations a flood keeps open in each client, or 0 for two batches
 * @param fromSecond where it begins on the clock that surges and bursts keep to
 * @param victim the positions of a server that is about to be killed, if any
 * @param crashesLinked whether the generator must stop that server itself, since it runs there
 */
public record Step(
    String label,
    Mode mode,
    double queriesPerSecond,
    double seconds,
    int floodDepth,
    int fromSecond,
    @Nullable Bursts bursts,
    List<Interval> victim,
    boolean crashesLinked) {

  /** How far into its step a fault strikes. */
  public static final Duration FAULT_DELAY = Duration.ofSeconds(1);

  public enum Mode {
    /** Writes every key once, as fast as the system takes them. */
    LOAD,
    /** Reads every key that is never written once, so that the servers know that it is absent. */
    SWEEP,
    /** Offers more than the system can take, to see how much it does. Latencies mean nothing. */
    FLOOD,
    /** A flood, near the end of which the clients' lasting objects are made old. */
    WARM_UP,
    /** Open loop, given up as soon as it can no longer count as sustained. */
    TRIAL,
    /** Open loop, to the end. */
    FULL,
    /** The same in a spell of writes to the most read keys. */
    SPELL
  }

  public Step(String label, Mode mode, double queriesPerSecond, double seconds) {
    this(label, mode, queriesPerSecond, seconds, 0, 0, null, List.of(), false);
  }

  public Step withFloodDepth(int depth) {
    return new Step(
        label, mode, queriesPerSecond, seconds, depth, fromSecond, bursts, victim, crashesLinked);
  }

  public Step from(int second, @Nullable Bursts with) {
    return new Step(
        label, mode, queriesPerSecond, seconds, floodDepth, second, with, victim, crashesLinked);
  }

  public Step withVictim(List<Interval> positions) {
    return new Step(
        label,
        mode,
        queriesPerSecond,
        seconds,
        floodDepth,
        fromSecond,
        bursts,
        positions,
        crashesLinked);
  }

  public Step crashingLinked() {
    return new Step(
        label, mode, queriesPerSecond, seconds, floodDepth, fromSecond, bursts, victim, true);
  }

  public boolean floods() {
    return mode == Mode.FLOOD || mode == Mode.WARM_UP;
  }

  boolean openLoop() {
    return mode == Mode.TRIAL || mode == Mode.FULL || mode == Mode.SPELL;
  }
}
