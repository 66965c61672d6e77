package dev.rangefence.client.copies;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Touch;
import dev.rangefence.protocol.map.RangeMap;
import java.util.List;

/**
 * Finds the leased copies of a query's keys, for one thread at a time. It can be used again, and
 * then allocates nothing.
 *
 * <p>Nearly all of a lookup's time is spent waiting for memory, so it is staged: see {@link Touch}.
 * The processor waits side by side only for loads that are a few hundred instructions apart. That
 * is why addresses are worked out in one loop, and loaded in another that does nothing else.
 */
public final class Lookups {
  private static final int[] EMPTY = {};
  private static final Lookups[] NO_OTHERS = {};

  private final CopyTable table;
  private final boolean onLoop;
  private final Copy copy;

  /**
   * In the tables of the clients that were built with this one. A key that one of them holds is no
   * miss for the others, so they do not copy it too.
   */
  private final Lookups[] others;

  private int[] hashes = EMPTY;

  /** For each key, the slot that is likely to be its own. */
  private int[] guesses = EMPTY;

  /** The cache lines of those slots' cells. */
  private int[] lines = EMPTY;

  /** Takes the tables whose leased copies may be used as well, which may include {@code table}. */
  public Lookups(CopyTable table, List<CopyTable> sharing, boolean onLoop) {
    this(table, sharing, onLoop, new Copy());
  }

  private Lookups(CopyTable table, List<CopyTable> sharing, boolean onLoop, Copy copy) {
    this.table = table;
    this.onLoop = onLoop;
    this.copy = copy;
    this.others =
        sharing.isEmpty()
            ? NO_OTHERS
            : sharing.stream()
                .filter(other -> !other.equals(table))
                .map(other -> new Lookups(other, List.of(), false, copy))
                .toArray(Lookups[]::new);
  }

  public boolean onLoop() {
    return onLoop;
  }

  /** Loads what these keys will need, whether they have copies or must be asked for. */
  public void prepare(Key[] keys, RangeMap map) {
    int count = keys.length;
    if (guesses.length < count) {
      guesses = new int[Math.max(count, guesses.length * 3 / 2)];
      hashes = new int[guesses.length];
      lines = new int[guesses.length * CopyCells.MAX_LINES];
    }
    long touched = 0;
    for (int i = 0; i < count; i++) {
      hashes[i] = keys[i].hashCode();
      touched += map.touch(keys[i].position());
    }
    Touch.keep(touched + table.guess(hashes, count, guesses, lines));
    for (Lookups other : others) {
      other.prepare(keys, map);
    }
  }

  /** As {@link CopyTable#findLeased}, for the key of this number. A hit is in {@link #copy}. */
  public boolean find(int number, Key key, long nowNanos, long nowMillis) {
    if (table.findLeased(key, guesses[number], nowNanos, nowMillis, onLoop, copy)) {
      return true;
    }
    for (Lookups other : others) {
      if (other.find(number, key, nowNanos, nowMillis)) {
        return true;
      }
    }
    return false;
  }

  public Copy copy() {
    return copy;
  }
}
