package dev.rangefence.net.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.CallFailure;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The handshake's check of cluster ids, on real sockets. */
class ClusterIdTest {
  private static final ClusterId OURS = new ClusterId(1, 1);
  private static final ClusterId THEIRS = new ClusterId(2, 2);

  @AutoClose private final Echoes echoes = new Echoes();
  private final NettyNetwork network = new NettyNetwork(Echoes.CLIENT, Security.none());
  private final Caller<Echoes.Echo> caller =
      new Caller<>(network, Echoes.ECHO, echoes.loops.next());

  @Test
  void aProcessStaysWithTheFirstClusterThatItMeets() {
    Echoes.ping(caller, start(member(OURS))).join();

    assertThatThrownBy(Echoes.ping(caller, start(member(THEIRS)))::join)
        .hasMessageContaining("another cluster of the same name");
    assertThatThrownBy(Echoes.ping(caller, start(new Affiliation()))::join)
        .hasMessageContaining("does not belong to a cluster yet");
    assertThat(network.affiliation().id()).isEqualTo(OURS);
  }

  @Test
  void aProcessThatMustNotGuessTalksToNoMember() {
    network.affiliation().stopAdopting();

    assertThatThrownBy(Echoes.ping(caller, start(member(OURS)))::join)
        .hasMessageContaining("not yet clear which cluster");
    assertThat(network.affiliation().id()).isNull();
  }

  @Test
  void aLinkThatOpenedWithNoIdCarriesNothingOnceItsServerHasJoinedAnotherCluster() {
    Affiliation server = new Affiliation();
    Address address = start(server);
    Echoes.ping(caller, address).join();

    network.affiliation().join(OURS);
    server.join(THEIRS);

    assertThatThrownBy(Echoes.ping(caller, address)::join).hasCauseInstanceOf(CallFailure.class);
    assertThat(network.affiliation().join(THEIRS)).isFalse();
  }

  @Test
  void withoutTlsTheRoleThatAServerClaimsMustFit() {
    Address gateway =
        echoes.start(new Identity("alpha", "gateway-1", Role.GATEWAY), Security.none());

    assertThatThrownBy(Echoes.ping(caller, gateway)::join).hasMessageContaining("does not serve");
  }

  private Address start(Affiliation affiliation) {
    return echoes.start(Echoes.NODE, affiliation, Security.none());
  }

  private static Affiliation member(ClusterId id) {
    Affiliation affiliation = new Affiliation();
    affiliation.join(id);
    return affiliation;
  }
}
