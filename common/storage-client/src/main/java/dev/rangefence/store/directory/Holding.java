package dev.rangefence.store.directory;

/**
 * One group's copy of a tablet, as a recovery needs to know it (G15).
 *
 * @param arrival the generation at which the tablet came to this group, or 0 if that was not kept
 */
public record Holding(TabletRoute route, TabletPhase phase, long arrival) {
  /**
   * Whether this copy comes later in the tablet's history. A group that went back raises its old
   * copy's generation by itself, when it aborts a move or splits it, but never its arrival.
   */
  public boolean isNewerThan(Holding other) {
    boolean arrivalsTell = arrival > 0 && other.arrival > 0 && arrival != other.arrival;
    if (!arrivalsTell && route.generation() != other.route.generation()) {
      return route.generation() > other.route.generation();
    }
    return arrival != other.arrival ? arrival > other.arrival : route.group() > other.route.group();
  }
}
