package dev.rangefence.core.link;

import java.util.Locale;

/** What a process is. Gateways, applications and operators' tools are all clients to a server. */
public enum Role {
  CLIENT,
  GATEWAY,
  CACHE,
  STORAGE,
  CONTROLLER;

  /** The name that users see, such as {@code cache}. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
