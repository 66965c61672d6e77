package dev.rangefence.net.internal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Role;
import org.junit.jupiter.api.Test;

class UsersGossipTest {
  private static final ClusterId OURS = ClusterId.parse("000001a300641ded-9c2f360cb76c0510");
  private static final ClusterId DRILL = ClusterId.parse("000001a300641dee-9c2f360cb76c0511");

  private final UsersFence fence = new UsersFence();

  private UsersGossip with(Role role, ClusterId own, ClusterId theirs) {
    Peer peer = Peer.trusted("main", "peer", role).in(theirs);
    return new UsersGossip(fence, peer, own, ClusterVersion.CURRENT);
  }

  @Test
  void aLeaderWithAnOldListRecoversUnderItsVotersLatestWithdrawal() {
    fence.onList(1, 0);
    with(Role.CONTROLLER, null, null).onNews(new Control.Users(7, 5, 0));
    with(Role.GATEWAY, null, null).onNews(new Control.Users(9, 9, 0));
    assertThat(fence.floor()).isZero();

    fence.requireLatestWithdrawal();

    assertThat(fence.floor()).isEqualTo(5);
    assertThat(fence.problem()).isPresent();
  }

  @Test
  void neitherAGatewayNorAnotherClusterRaisesTheFloor() {
    with(Role.GATEWAY, OURS, OURS).onNews(new Control.Users(9, 9, 9));
    with(Role.CONTROLLER, OURS, DRILL).onNews(new Control.Users(8, 8, 8));
    with(Role.STORAGE, OURS, OURS).onNews(new Control.Users(7, 7, 7));

    assertThat(fence.floor()).isEqualTo(7);
  }
}
