package dev.rangefence.controller.state;

import dev.rangefence.protocol.map.CacheServer;
import java.time.Duration;

/**
 * A lease and its server.
 *
 * @param term fixed when the lease begins, so that a later leader with other settings waits long
 *     enough
 * @param ended the lease is over, and is remembered only while the map still names it
 * @param changes how many changes of assignment the server has had (L5)
 */
public record LeaseHolder(
    CacheServer server, long nonce, Duration term, boolean drained, boolean ended, long changes) {

  public long id() {
    return server.id();
  }

  LeaseHolder withDrained(boolean value) {
    return new LeaseHolder(server, nonce, term, value, ended, changes);
  }

  LeaseHolder end() {
    return new LeaseHolder(server, nonce, term, drained, true, changes);
  }

  LeaseHolder changed() {
    return new LeaseHolder(server, nonce, term, drained, ended, changes + 1);
  }
}
