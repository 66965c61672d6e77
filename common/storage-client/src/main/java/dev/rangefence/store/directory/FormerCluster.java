package dev.rangefence.store.directory;

import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;

/**
 * A storage node with data tells the cluster that has taken its controllers' addresses that it is
 * there (G18). The link's handshake names the node's own cluster.
 */
public sealed interface FormerCluster {
  Protocol<FormerCluster> PROTOCOL =
      Protocol.of("former-cluster", 1, FormerCluster.class, Role.STORAGE)
          .servedBy(Role.CONTROLLER)
          .openTo(Protocol.Audience.ANYONE)
          .withMaxFrameBytes(16 << 10);

  @Tag(0)
  record StillHere() implements FormerCluster {}

  /** Follows {@link StillHere}, unless the node remembers its cluster at other addresses only. */
  @Tag(2)
  record LivedHere() implements FormerCluster {}

  @Tag(1)
  record Heard() implements FormerCluster {}
}
