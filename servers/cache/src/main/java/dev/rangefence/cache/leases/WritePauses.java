package dev.rangefence.cache.leases;

import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Holds writes back for readers whose snapshots they keep spoiling (S5). Any thread.
 *
 * <p>Readers and writers take turns. The first write to find a position paused waits for the pauses
 * that are there at that moment, and later writes wait with it. A pause that begins meanwhile does
 * not hold those writes, but holds all that come after they have gone. So a write waits here for one
 * term at most, and a reader sees one commit of each key at most before the position is still. No
 * reader waits for a write that is held here, so there is no deadlock.
 *
 * <p>A write comes here just before it goes to storage. Held as they arrived, the writes of a hot key
 * would pass together and then commit one by one, for longer than any pause.
 *
 * <p>No answer's truth depends on this: a held write is like one that is slow in the network.
 */
public final class WritePauses {
  /** A pause ends by itself after this. It allows for a few round trips between continents. */
  public static final Duration TERM = Duration.ofMillis(400);

  /** For a reader whose rounds are slow. No shorter pause would ever see it through. */
  public static final Duration LONGEST_TERM = Duration.ofMillis(1600);

  /** One request for a pause. */
  public static final class Pause {
    private final long[] positions;
    private long number;

    /** A position may be named twice, and is then paused twice. */
    public Pause(long[] positions) {
      this.positions = positions;
    }

    public int size() {
      return positions.length;
    }
  }

  /** A position with at least one pause. */
  private static final class Gate {
    int pauses;

    /** How many of them the held writes wait for: those numbered up to {@link #lastAwaited}. */
    int awaited;

    long lastAwaited;

    /** Bounded by the server's limit on waiting writes. */
    final List<Runnable> held = new ArrayList<>();
  }

  private final Map<Long, Gate> gates = new HashMap<>();
  private volatile boolean any;
  private long lastNumber;

  public static Duration termFor(int wantedMillis) {
    return Duration.ofMillis(Math.clamp(wantedMillis, TERM.toMillis(), LONGEST_TERM.toMillis()));
  }

  /**
   * Call it on {@code loop}. Runs {@code send} there once it is the writers' turn at {@code
   * position}, which is nearly always inside this call.
   */
  public void pass(long position, Loop loop, Runnable send) {
    if (!any || !hold(position, () -> loop.execute(send))) {
      send.run();
    }
  }

  private synchronized boolean hold(long position, Runnable release) {
    Gate gate = gates.get(position);
    if (gate == null) {
      return false;
    }
    if (gate.held.isEmpty()) {
      gate.awaited = gate.pauses;
      gate.lastAwaited = lastNumber;
    }
    gate.held.add(release);
    return true;
  }

  /** The caller must {@link #end} it, once, within its term. */
  public synchronized void begin(Pause pause) {
    pause.number = ++lastNumber;
    for (long position : pause.positions) {
      gates.computeIfAbsent(position, _ -> new Gate()).pauses++;
    }
    any = !gates.isEmpty();
  }

  public synchronized void end(Pause pause) {
    for (long position : pause.positions) {
      Gate gate = Objects.requireNonNull(gates.get(position));
      if (pause.number <= gate.lastAwaited && --gate.awaited == 0) {
        gate.held.forEach(Runnable::run);
        gate.held.clear();
      }
      if (--gate.pauses == 0) {
        gates.remove(position);
      }
    }
    any = !gates.isEmpty();
  }
}
