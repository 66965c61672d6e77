package dev.rangefence.cache.leases;

import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds writes back for readers whose snapshots they keep spoiling (S5). Any thread.
 *
 * <p>Readers and writers take turns. The first write to find a position paused waits for the pauses
 * that are there at that moment, and later writes wait with it. A pause that begins meanwhile does
 * not hold those writes, but holds all that come after they have gone. So a write waits at a gate
 * for one term at most, and a reader sees one burst of writes at most before the position is still.
 * No reader waits for a write that is held here, so there is no deadlock.
 *
 * <p>Most pauses hold writes as they arrive, which costs each write one wait. But a burst of
 * conditional writes to one key commits one by one, and on a starved machine that outlasts any
 * term. So the pauses of slow readers hold each write just before it goes to storage. There the
 * writers' turn lasts as long as they have waited, up to {@link #TERM}, or they would get only one
 * commit for each pause.
 *
 * <p>No answer's truth depends on this: a held write is like one that is slow in the network.
 */
public final class WritePauses {
  /** A pause ends by itself after this. It allows for a few round trips between continents. */
  public static final Duration TERM = Duration.ofMillis(400);

  /** For a reader whose rounds are slow. No shorter pause would ever see it through. */
  public static final Duration LONGEST_TERM = Duration.ofMillis(1600);

  private static final Duration SLOW_READERS_TERM = Duration.ofSeconds(1);

  /** Where a write is on its way when it meets a gate. */
  public enum Stage {
    ARRIVED,
    READY_FOR_STORAGE
  }

  private record Turn(long fromNanos, long lengthNanos) {}

  private record Place(long position, Stage stage) {}

  /** One request for a pause. */
  public static final class Pause {
    private final long[] positions;
    private final Duration term;
    private final Stage stage;
    private long number;

    /** A position may be named twice, and is then paused twice. */
    public Pause(long[] positions, int wantedMillis) {
      this.positions = positions;
      term = Duration.ofMillis(Math.clamp(wantedMillis, TERM.toMillis(), LONGEST_TERM.toMillis()));
      stage = term.compareTo(SLOW_READERS_TERM) < 0 ? Stage.ARRIVED : Stage.READY_FOR_STORAGE;
    }

    public int size() {
      return positions.length;
    }

    public Duration term() {
      return term;
    }
  }

  /** A position with at least one pause. */
  private static final class Gate {
    int pauses;

    /** How many of them the held writes wait for: those numbered up to {@link #lastAwaited}. */
    int awaited;

    long lastAwaited;

    /** Null until a write has been held before storage. Writes then pass for a while. */
    @Nullable Turn writersTurn;

    /** Bounded by the server's limit on waiting writes. */
    final List<Runnable> held = new ArrayList<>();

    boolean isWritersTurn(long nowNanos) {
      return writersTurn != null && nowNanos - writersTurn.fromNanos < writersTurn.lengthNanos;
    }
  }

  private final Map<Place, Gate> gates = new HashMap<>();
  private volatile boolean any;
  private long lastNumber;

  /**
   * Says whether a write must wait for the writers' turn. If so, {@code goOn} is then run on {@code
   * loop}.
   */
  public boolean holds(long position, Stage stage, Loop loop, Runnable goOn) {
    return any && hold(new Place(position, stage), loop, goOn);
  }

  private synchronized boolean hold(Place place, Loop loop, Runnable goOn) {
    Gate gate = gates.get(place);
    long sinceNanos = loop.clock().nanos();
    if (gate == null || gate.isWritersTurn(sinceNanos)) {
      return false;
    }
    if (gate.held.isEmpty()) {
      gate.awaited = gate.pauses;
      gate.lastAwaited = lastNumber;
    }
    if (gate.held.isEmpty() && place.stage == Stage.READY_FOR_STORAGE) {
      gate.held.add(() -> {
        long nowNanos = loop.clock().nanos();
        gate.writersTurn = new Turn(nowNanos, Math.min(nowNanos - sinceNanos, TERM.toNanos()));
      });
    }
    gate.held.add(() -> loop.execute(goOn));
    return true;
  }

  /** The caller must {@link #end} it, once, within its term. */
  public synchronized void begin(Pause pause) {
    pause.number = ++lastNumber;
    for (long position : pause.positions) {
      gates.computeIfAbsent(new Place(position, pause.stage), _ -> new Gate()).pauses++;
    }
    any = !gates.isEmpty();
  }

  public synchronized void end(Pause pause) {
    for (long position : pause.positions) {
      Place place = new Place(position, pause.stage);
      Gate gate = Objects.requireNonNull(gates.get(place));
      if (pause.number <= gate.lastAwaited && --gate.awaited == 0) {
        gate.held.forEach(Runnable::run);
        gate.held.clear();
      }
      if (--gate.pauses == 0) {
        gates.remove(place);
      }
    }
    any = !gates.isEmpty();
  }
}
