package dev.rangefence.store.directory;

/**
 * One group's copy of a tablet, as a recovery needs to know it (G15).
 *
 * @param arrival the generation at which the tablet came to this group, or 0 if that was not kept
 */
public record Holding(TabletRoute route, TabletPhase phase, long arrival) {
  /**
   * A group that went back raises its old copy's generation by itself, when it aborts a move or
   * splits it, but never its arrival.
   */
  public boolean arrivedAfter(Holding other) {
    return other.arrival > 0 && arrival > other.arrival;
  }
}
