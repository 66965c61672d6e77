package dev.rangefence.linked;

import java.util.List;

/**
 * How the server in this process is doing. Reads and writes work in every state, since the process
 * is also a client.
 *
 * @param problems what a cache server's {@code /health} would list. Not each is a reason to be
 *     {@link State#UNHEALTHY}.
 */
public record Health(State state, List<String> problems) {
  /** Where the server is in its life. */
  public enum State {
    /** It has yet to get a lease, or to be admitted to its database. */
    STARTING,
    UP,
    /** It was up, and has lost its lease or its database. */
    UNHEALTHY,
    /** It is handing its ranges to its peers, or has done so. */
    DRAINING,
    STOPPED
  }
}
