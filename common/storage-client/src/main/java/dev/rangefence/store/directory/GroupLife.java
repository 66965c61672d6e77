package dev.rangefence.store.directory;

/** The life of a group, which only ever moves down this list. */
public enum GroupLife {
  /** It has not been given its first tablets, or been told that it gets none. */
  FORMING,
  ACTIVE,
  /** It has no tablets, and will never take one. */
  RETIRED
}
