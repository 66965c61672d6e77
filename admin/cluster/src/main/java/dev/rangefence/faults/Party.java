package dev.rangefence.faults;

import dev.rangefence.core.link.Role;

/** One end of a relayed connection. */
public record Party(String name, Role role) {
  /** The selector that stands for every party. */
  public static final String ALL = "all";

  /** Whether {@code selector} is this party's name, its role's label, or {@link #ALL}. */
  boolean is(String selector) {
    return selector.equals(name) || selector.equals(role.label()) || selector.equals(ALL);
  }
}
