package dev.rangefence.linked;

import java.util.List;

/**
 * How the server in this process is doing, as a cache server's {@code /health} would say.
 *
 * @param problems why it is not {@link State#UP}, and anything else that an operator should know
 */
public record Health(State state, List<String> problems) {
  /** In every state the process still works as a client of the other servers. */
  public enum State {
    /** It has not yet been ready. */
    STARTING,
    /** It holds a lease and can serve. */
    UP,
    /** It was ready once, and now a check fails. */
    UNHEALTHY,
    /** It is handing its ranges over, or has done so. */
    DRAINING,
    /** It was closed or has failed, and will not start again. */
    STOPPED
  }
}
