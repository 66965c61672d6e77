package dev.rangefence.core.link;

import java.util.Set;

/**
 * The other end of a link. Under TLS the role and the rights are proven; without it, which is only
 * allowed on loopback, a peer is what it says it is and has every right.
 */
public record Peer(String cluster, String name, Role role, Set<Right> rights) {
  /** A peer with every right. */
  public static Peer trusted(String cluster, String name, Role role) {
    return new Peer(cluster, name, role, Set.of(Right.values()));
  }

  public boolean may(Right right) {
    return rights.contains(right);
  }
}
