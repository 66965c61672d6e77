package dev.rangefence.core.link;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The other end of a link. Under TLS the role and the rights are proven; without it, which is only
 * allowed on loopback, a peer is what it says it is and has every right.
 *
 * @param clusterId null if it belonged to no cluster when the link opened
 */
public record Peer(
    String cluster, @Nullable ClusterId clusterId, String name, Role role, Set<Right> rights) {
  public Peer(String cluster, String name, Role role, Set<Right> rights) {
    this(cluster, null, name, role, rights);
  }

  public Peer in(@Nullable ClusterId id) {
    return new Peer(cluster, id, name, role, rights);
  }

  /** A peer with every right. */
  public static Peer trusted(String cluster, String name, Role role) {
    return new Peer(cluster, name, role, Set.of(Right.values()));
  }

  public boolean may(Right right) {
    return rights.contains(right);
  }
}
