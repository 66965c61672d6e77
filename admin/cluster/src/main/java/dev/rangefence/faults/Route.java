package dev.rangefence.faults;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import org.jspecify.annotations.Nullable;

/**
 * Relays a loopback {@code address}, which others know {@code node} by, to where it really listens.
 *
 * @param sender who connects here, for a protocol such as PostgreSQL's that has no preamble to say
 *     so; null for Rangefence's own transport
 */
public record Route(Party node, Address address, Address target, @Nullable Party sender) {
  public static Route to(String name, Role role, Address address, Address target) {
    return new Route(new Party(name, role), address, target, null);
  }

  /** The same route for connections that have no preamble and all come from one sender. */
  public Route onlyFrom(String name, Role role) {
    return new Route(node, address, target, new Party(name, role));
  }
}
