package dev.rangefence.net.internal;

import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Role;
import org.jspecify.annotations.Nullable;

/** One link's part in the {@link UsersFence}. Only a link between two certified nodes has one. */
final class UsersGossip {
  private final UsersFence fence;
  private final Peer peer;
  private final boolean peerListens;
  private final boolean believesFloor;
  private Control.@Nullable Users told;

  /** A gateway of release 0.5 names none, and so counts as older than every floor. */
  private volatile long peerSerial;

  UsersGossip(UsersFence fence, Peer peer, @Nullable ClusterId cluster, ClusterVersion version) {
    this.fence = fence;
    this.peerListens = version.isAtLeast(ClusterVersion.V0_6);
    // A drill's cluster may share the keyring, and a gateway may not shut out others' users.
    this.believesFloor =
        cluster != null && cluster.equals(peer.clusterId()) && peer.role() != Role.GATEWAY;
    this.peer =
        peer.role() == Role.GATEWAY
            ? peer.with(new UsersFence.Guarded(peer.rights(), () -> peerSerial >= fence.floor()))
            : peer;
  }

  static @Nullable UsersGossip of(
      Tls security, Role own, Peer peer, @Nullable ClusterId cluster, ClusterVersion version) {
    return security.enabled() && own != Role.CLIENT && peer.role() != Role.CLIENT
        ? new UsersGossip(security.fence(), peer, cluster, version)
        : null;
  }

  /** A gateway has its rights only while the list that it last named is not outdated. */
  Peer peer() {
    return peer;
  }

  /** What must go ahead of the link's next message, if anything. */
  Control.@Nullable Users news() {
    Control.Users now = fence.numbers();
    if (!peerListens || now.equals(told)) {
      return null;
    }
    told = now;
    return now;
  }

  void onNews(Control.Users news) {
    peerSerial = news.serial();
    if (peer.role() != Role.GATEWAY) { // Controllers that are to found a cluster have no id yet.
      fence.onWithdrawalHeard(news.withdrawnAt());
    }
    if (believesFloor && news.floor() > fence.floor()) {
      fence.raiseFloor(news.floor());
    }
  }

  void onMessage() {
    if (peer.role() == Role.CONTROLLER && believesFloor && !fence.hasHeardController()) {
      fence.onControllerHeard();
    }
  }
}
