package dev.rangefence.raft.jraft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.CallFailure;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Loops;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.NettyServer;
import dev.rangefence.raft.jraft.RaftMessage.Declined;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LanesTest {
  private static final int LANE = 3;
  private static final Identity NODE = new Identity("test", "node", Role.STORAGE);

  private final Loops loops = new Loops("lanes", 1);
  private final Wires wires =
      new Wires(new NettyNetwork(NODE, Security.none()), (_, _) -> false, _ -> Duration.ZERO);
  private final Caller<RaftMessage> caller = Lanes.caller(LANE, wires, loops.next());
  private NettyServer peer;

  @BeforeEach
  void listen() throws IOException {
    peer = NettyServer.bind(Address.loopback(0), NODE, new Affiliation(), Security.none(), loops);
    serve(RaftMessage.PROTOCOL);
  }

  @AfterEach
  void close() {
    peer.close();
    loops.close();
  }

  @Test
  void aClustersFirstGroupsEachHaveALaneToThemselves() {
    assertThat(
            IntStream.rangeClosed(1, JRaftConsensus.LANES).map(id -> Lanes.numberOf("group-" + id)))
        .doesNotHaveDuplicates();
  }

  @Test
  void aPeerOfTheFormerReleaseIsReachedAtTheFirstCallAndByItsLaneOnceUpgraded() {
    wires.peerVersion = ClusterVersion.V0_4;
    assertThat(wayOfACall()).isEqualTo("raft");

    wires.peerVersion = ClusterVersion.CURRENT;
    serve(Lanes.protocol(LANE));
    caller.disconnect(peer.address());
    assertThat(wayOfACall()).isEqualTo("raft-lane-3");
  }

  @Test
  void aPeerThatWasOnlyStartingIsNotTakenForTheFormerRelease() {
    assertThatThrownBy(this::wayOfACall).matches(failure -> !CallFailure.mayHaveArrived(failure));

    serve(Lanes.protocol(LANE));
    assertThat(wayOfACall()).isEqualTo("raft-lane-3");
  }

  private void serve(Protocol<RaftMessage> protocol) {
    peer.answer(protocol, loops.next(), (_, _) -> completedFuture(new Declined(protocol.name())));
  }

  private String wayOfACall() {
    return ((Declined) caller.call(peer.address(), new Declined(""), TestGroup.PATIENCE).join())
        .reason();
  }
}
