package dev.rangefence.cache.owner;

/**
 * What a server has heard of whether its cluster is open to applications (I9). It only moves
 * forward, so a read or an application's write that may begin may also end.
 */
public enum Openness {
  /** The controllers have yet to welcome this server. */
  UNKNOWN,
  CLOSED,
  OPEN;

  /** Controllers that were put back to an old copy may call an open cluster closed. */
  Openness afterHearing(boolean closed) {
    return closed && this != OPEN ? CLOSED : OPEN;
  }
}
