package dev.rangefence.store.directory;

/** Where a group's copy of a tablet stands in a move (G7). */
public enum TabletPhase {
  SERVING,
  /** Serving, while its records are copied to another group. */
  COPYING,
  /** Answering reads only, while the records that changed meanwhile are copied. */
  FROZEN,
  /** Given away for good, and kept only until the other group has taken it over. */
  HANDED_OVER,
  /** Being filled by another group. */
  INCOMING;

  /** Whether the group that reports this phase is the one that has the tablet. */
  public boolean isOwned() {
    return this != HANDED_OVER && this != INCOMING;
  }
}
