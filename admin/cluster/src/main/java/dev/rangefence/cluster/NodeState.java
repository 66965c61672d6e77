package dev.rangefence.cluster;

import java.util.Locale;

/** How a node looks from outside. The first four are what a running node says of itself. */
public enum NodeState {
  STARTING,
  UP,
  UNHEALTHY,
  DRAINING,
  PAUSED,
  /** It may be running, but it does not answer. */
  UNREACHABLE,
  DOWN;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
