package dev.rangefence.controller;

import static dev.rangefence.core.link.ClusterVersion.CURRENT;
import static dev.rangefence.core.link.ClusterVersion.V0_3;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.About;
import dev.rangefence.raft.Member;
import dev.rangefence.store.directory.StorageCounters;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.directory.StorageOverview.Node;
import dev.rangefence.store.directory.StorageOverview.NodeState;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Which controllers and storage nodes keep an upgrade from being finished (I10). */
class ReleaseCheckTest {
  private final SimWorld world = new SimWorld(1);
  private final SimProcess leader = start("controller-1", Role.CONTROLLER, CURRENT);

  @ParameterizedTest
  @EnumSource
  void theLastStorageNodeOfAnOlderReleaseIsNamed(NodeState state) {
    start("storage-1", Role.STORAGE, CURRENT);
    start("storage-2", Role.STORAGE, V0_3);

    assertThat(objections(leader, listed("storage-1", state), listed("storage-2", state)))
        .containsExactly("storage-2 runs an older release");
  }

  @Test
  void aControllerOfAnOlderReleaseIsNamedAndSoIsASilentOne() {
    SimProcess old = start("controller-2", Role.CONTROLLER, V0_3);
    String name = "the controller at " + old.address();
    assertThat(objections(old)).containsExactly(name + " runs an older release");

    old.pause();

    assertThat(objections(old)).containsExactly(name + " does not answer");
  }

  @Test
  void aStorageNodeThatIsDownIsNamedUnlessItHoldsNothing() {
    assertThat(
            objections(
                leader,
                listed("up", NodeState.UP),
                listed("silent", NodeState.SILENT),
                listed("draining", NodeState.DRAINING),
                listed("drained", NodeState.DRAINED),
                listed("gone", NodeState.GONE)))
        .containsExactly(
            "up does not answer", "silent does not answer", "draining does not answer");
  }

  @Test
  void aFounderWhoseLinksAreRefusedAsTooOldIsNamedButOneThatHasNotStartedIsNot() {
    start("old", Role.STORAGE, V0_3);
    List<Member> founders =
        Stream.of("old", "absent").map(name -> new Member(name, SimWorld.addressOf(name))).toList();

    assertThat(objectionsTo(ReleaseCheck.foundersOf(List.of(), founders)))
        .containsExactly("old runs an older release");
  }

  private SimProcess start(String name, Role role, ClusterVersion release) {
    SimProcess node = world.process(name, role).runRelease(release);
    node.answer(About.PROTOCOL, node.loop(), (_, _) -> new CompletableFuture<>());
    return node;
  }

  private static Node listed(String name, NodeState state) {
    return new Node(name, SimWorld.addressOf(name), "", state, 0, 0, 0, StorageCounters.ZERO);
  }

  private List<String> objections(SimProcess voter, Node... storage) {
    List<Address> voters = List.of(voter.address());
    StorageOverview overview = new StorageOverview(List.of(storage), List.of(), List.of(), true, 0);
    return objectionsTo(ReleaseCheck.nodesOf(voters, overview));
  }

  private List<String> objectionsTo(List<ReleaseCheck.Node> nodes) {
    return world.await(leader.call(() -> ReleaseCheck.outdated(leader, leader.loop(), nodes)));
  }
}
