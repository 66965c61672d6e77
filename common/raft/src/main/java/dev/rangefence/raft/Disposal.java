package dev.rangefence.raft;

/**
 * What may become of a replica's files, going by what is known of their acknowledged entries (G17).
 */
public enum Disposal {
  /** They are proven to live on elsewhere. */
  DELETE,
  /** The group goes on without this replica, but the files no longer say what was acknowledged. */
  SET_ASIDE,
  /** Nothing is proven, so they may be the last copy. */
  KEEP
}
