package dev.rangefence.store;

/**
 * A page, with a stamp for the keys that it leaves out. Two equal ones, if the stamp is known,
 * prove that the page's entries did not change in between. Whether more follow them may have.
 *
 * @param absences as for an absent key whose tombstone is the highest at the page's position
 */
public record StampedPage(KeyPage page, Stamp absences) {
  /** A position with more tombstones than this gets {@link Stamp#UNKNOWN_ABSENCE}. */
  public static final int MAX_TOMBSTONES = 16_384;
}
