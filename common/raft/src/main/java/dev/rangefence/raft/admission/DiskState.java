package dev.rangefence.raft.admission;

/** What is known of a replica's disk. */
public enum DiskState {
  /** It has never been a full member. */
  NEW,
  /** It has been one. It may have been rolled back since, but nothing shows that. */
  INTACT,
  /** It has lost data, or another disk has been used under its name. */
  BEHIND,
  /**
   * It is intact, but was last a full member at another address, so it may be a copy whose original
   * still runs. Only reports say this, and it is never stored.
   */
  MOVED
}
