package dev.rangefence.store.directory;

import dev.rangefence.core.Interval;

/**
 * Which group had a tablet at one generation. A position's generation rises with every split and
 * every step of a move, so of two routes for it the one with the higher generation is the newer.
 */
public record TabletRoute(Interval bounds, long generation, int group) {
  /** Puts a tablet that starts afresh above every copy on disks that have not been heard (G15). */
  public static final long GENERATION_LEAP = 1L << 32;

  /** Whether a recovery may have started it empty, or the tablet that it was split from. */
  public boolean mayBeAdopted() {
    return generation >= GENERATION_LEAP;
  }

  /** The route once a move that began at this one has succeeded: it takes two generations. */
  public TabletRoute movedTo(int receiver) {
    return new TabletRoute(bounds, generation + 2, receiver);
  }
}
