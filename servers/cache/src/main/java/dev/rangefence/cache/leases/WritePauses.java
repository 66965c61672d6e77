package dev.rangefence.cache.leases;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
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
 * <p>A pause holds only the writes of keys that its user may read. Its positions cannot show that,
 * since a tag can put a key with any prefix at any position. So each list of prefixes has gates of
 * its own, and a write waits at all that cover it, side by side.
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
    private final Predicate<Key> keys;
    private long number;

    /** A position may be named twice, and is then paused twice. */
    public Pause(long[] positions, int wantedMillis, Predicate<Key> keys) {
      this.keys = keys;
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

  private final Map<Place, Map<Predicate<Key>, Gate>> gates = new HashMap<>();
  private volatile boolean any;
  private long lastNumber;
  private long waits;

  /**
   * Says whether a write must wait for the writers' turn. If so, {@code goOn} is then run on {@code
   * loop}.
   */
  public boolean holds(Transaction write, Stage stage, Loop loop, Runnable goOn) {
    return any && hold(write, stage, loop, goOn);
  }

  private synchronized boolean hold(Transaction write, Stage stage, Loop loop, Runnable goOn) {
    int[] closedGates = {0};
    Runnable pass =
        () -> {
          if (--closedGates[0] == 0) {
            loop.execute(goOn);
          }
        };
    gates
        .getOrDefault(new Place(write.anyKey().position(), stage), Map.of())
        .forEach((keys, gate) -> {
          if (!gate.isWritersTurn(loop.clock().nanos())
              && write.changes().stream().map(Change::key).anyMatch(keys)) {
            closedGates[0]++;
            waitAt(gate, stage, loop, pass);
          }
        });
    waits += closedGates[0] > 0 ? 1 : 0;
    return closedGates[0] > 0;
  }

  /** How often a write has waited. */
  public synchronized long waits() {
    return waits;
  }

  private void waitAt(Gate gate, Stage stage, Loop loop, Runnable pass) {
    long sinceNanos = loop.clock().nanos();
    if (gate.held.isEmpty()) {
      gate.awaited = gate.pauses;
      gate.lastAwaited = lastNumber;
    }
    if (gate.held.isEmpty() && stage == Stage.READY_FOR_STORAGE) {
      gate.held.add(() -> {
        long nowNanos = loop.clock().nanos();
        gate.writersTurn = new Turn(nowNanos, Math.min(nowNanos - sinceNanos, TERM.toNanos()));
      });
    }
    gate.held.add(pass);
  }

  /** The caller must {@link #end} it, once, within its term. */
  public synchronized void begin(Pause pause) {
    pause.number = ++lastNumber;
    for (long position : pause.positions) {
      gates
          .computeIfAbsent(new Place(position, pause.stage), _ -> new LinkedHashMap<>())
          .computeIfAbsent(pause.keys, _ -> new Gate())
          .pauses++;
    }
    any = !gates.isEmpty();
  }

  public synchronized void end(Pause pause) {
    for (long position : pause.positions) {
      Place place = new Place(position, pause.stage);
      Map<Predicate<Key>, Gate> here = Objects.requireNonNull(gates.get(place));
      Gate gate = Objects.requireNonNull(here.get(pause.keys));
      if (pause.number <= gate.lastAwaited && --gate.awaited == 0) {
        gate.held.forEach(Runnable::run);
        gate.held.clear();
      }
      if (--gate.pauses == 0) {
        here.remove(pause.keys);
      }
      if (here.isEmpty()) {
        gates.remove(place);
      }
    }
    any = !gates.isEmpty();
  }
}
