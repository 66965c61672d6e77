package dev.rangefence.protocol.map;

import dev.rangefence.core.Address;

/**
 * A cache server under one lease. A server that restarts, or loses its lease, comes back with the
 * same name and a higher id.
 *
 * @param zone the machines that may fail together with this one; empty if nobody has said
 */
public record CacheServer(long id, String name, Address address, String zone) {
  /** The id that stands for no server. */
  public static final long NOBODY = 0;

  public CacheServer(long id, String name, Address address) {
    this(id, name, address, "");
  }

  /** The same server under another lease. */
  public CacheServer under(long lease) {
    return new CacheServer(lease, name, address, zone);
  }
}
