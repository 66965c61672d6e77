package dev.rangefence.store.directory;

/**
 * One group's copy of a tablet, as a recovery needs to know it (G15).
 *
 * @param arrival the generation at which the tablet came to this group, or 0 if that was not kept.
 *     Only controllers of release 0.4.1 look at it.
 */
public record Holding(TabletRoute route, TabletPhase phase, long arrival) {}
