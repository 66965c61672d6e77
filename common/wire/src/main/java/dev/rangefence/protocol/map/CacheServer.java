package dev.rangefence.protocol.map;

import dev.rangefence.core.Address;

/**
 * A cache server under one lease. A server that restarts, or loses its lease, comes back with the
 * same name and a higher id.
 */
public record CacheServer(long id, String name, Address address) {
  /** The id that stands for no server. */
  public static final long NOBODY = 0;
}
