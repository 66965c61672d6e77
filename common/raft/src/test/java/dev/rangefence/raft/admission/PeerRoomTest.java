package dev.rangefence.raft.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader says that the disks are full only once it knows that a majority lacks room. */
class PeerRoomTest {
  private static final List<String> VOTERS = List.of("node-0", "node-1", "node-2");

  private final HandPlayedGroup group = new HandPlayedGroup(1);

  @BeforeEach
  void found() {
    group.found(3);
  }

  private PeerRoom heard() {
    return PeerRoom.of("node-0", VOTERS, group.node(0).gossip);
  }

  @Test
  void peersThatHaveAnsweredWithRoomSuffice() {
    assertThat(heard()).isEqualTo(new PeerRoom(3, 2, 0, 0));
    assertThat(heard().suffices()).isTrue();
  }

  @Test
  void aPeerWhoseAnswerIsMissingMayHaveRoom() {
    group.node(0).gossip.forget("node-2");

    assertThat(heard().suffices()).isFalse();
    assertThat(heard().maySuffice()).isTrue();
  }

  @Test
  void aPeerThatStaysSilentHasNone() {
    group.node(2).reachable = false;
    group.world.runFor(Duration.ofSeconds(1));
    assertThat(heard().maySuffice()).isTrue();

    group.world.runFor(Duration.ofSeconds(2));
    assertThat(heard().maySuffice()).isFalse();
  }

  @Test
  void oneFullPeerRefusesNothingWhileTheOtherIsUnheard() {
    assertThat(new PeerRoom(3, 0, 1, 1).maySufficeWithSelf()).isTrue();
    assertThat(new PeerRoom(3, 0, 1, 0).maySufficeWithSelf()).isFalse();
  }
}
