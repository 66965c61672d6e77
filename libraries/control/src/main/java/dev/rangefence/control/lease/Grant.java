package dev.rangefence.control.lease;

/**
 * One range, as its owner is told of it.
 *
 * @param firstEpoch the first map that can name this owner because of this grant (C8)
 * @param shownOwner the lease that the map names there, or nobody if that lease has ended (M7)
 * @param fenced whether the controller already knows that the former owner is fenced
 */
public record Grant(Deed deed, long firstEpoch, long shownOwner, boolean fenced) {}
