package dev.rangefence.core.link;

/** What a client's credentials allow. Nodes have every right, and are told apart by role. */
public enum Right {
  READ,
  WRITE,
  ADMIN,
  /** Metrics and status, which name no key. */
  MONITOR
}
