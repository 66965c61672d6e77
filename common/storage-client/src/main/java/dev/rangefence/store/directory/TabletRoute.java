package dev.rangefence.store.directory;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;

/**
 * Which group had a tablet at one generation. A position's generation rises with every split and
 * every step of a move, so of two routes for it the one with the higher generation is the newer.
 */
public record TabletRoute(Interval bounds, long generation, int group) {
  /** Above any token, and above the generations that any tablet reaches by splits and moves. */
  private static final long LEAP = 1L << 44;

  /** The route in {@code heir} of a lost tablet. It outdates all that the lost group did (G15). */
  public TabletRoute foundedAnew(int heir) {
    return new TabletRoute(bounds, (generation / LEAP + 1) * LEAP, heir);
  }

  /** Whether it was founded anew, and does not serve yet. */
  public boolean awaitsRestore() {
    return generation > 0 && generation % LEAP == 0;
  }

  /** The route under which one restore fills it. A later restore outdates an earlier one. */
  public TabletRoute filledUnder(Token token) {
    return new TabletRoute(bounds, generation + token.value(), group);
  }
}
