package dev.rangefence.controller;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.controller.witness.StrandedNodes;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.ClusterQuery;
import dev.rangefence.core.link.ClusterTracker;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A new cluster's controller says so once a disk of the cluster before it turns up. */
class StrandedNodesTest {
  private static final ClusterId OLD = new ClusterId(1, 1);
  private static final ClusterId NEW = new ClusterId(2, 2);

  private final SimWorld world = new SimWorld(1);
  private final SimProcess controller = controller("controller-1", NEW);
  private final StrandedNodes stranded =
      StrandedNodes.watch(controller.affiliation(), controller.clock());

  @Test
  void aNodeOfTheOldClusterIsNamedUntilItStops() {
    world.wires().hold("storage-1", "controller-2");
    ClusterTracker node = start("storage-1", Role.STORAGE, OLD);

    world.runFor(ofSeconds(7));
    for (int i = 0; i < 40; i++) {
      assertThat(stranded.trouble().orElseThrow()).contains("storage-1", OLD.toString(), "absent");
      world.runFor(ofSeconds(1));
    }

    node.close();
    world.runFor(ofSeconds(8));
    assertThat(stranded.trouble()).isEmpty();
  }

  @Test
  void aNodeWhoseClusterWorksAtItsOtherAddressesIsNot() {
    SimProcess theirs = controller("controller-2", OLD);
    theirs
        .loop()
        .every(
            ofSeconds(1),
            () ->
                theirs
                    .affiliation()
                    .note(OLD, new Affiliation.SignOfLife(theirs.clock().wallMillis(), List.of())));
    start("storage-1", Role.STORAGE, OLD);

    assertNoTrouble();
  }

  @Test
  void norIsAMemberOrAProcessWithNoDisk() {
    start("storage-1", Role.STORAGE, NEW);
    start("cache-1", Role.CACHE, OLD);

    assertNoTrouble();
  }

  private void assertNoTrouble() {
    for (int i = 0; i < 30; i++) {
      world.runFor(ofSeconds(1));
      assertThat(stranded.trouble()).isEmpty();
    }
  }

  private SimProcess controller(String name, ClusterId cluster) {
    SimProcess process = world.process(name, Role.CONTROLLER);
    process.affiliation().join(cluster);
    ClusterQuery.serve(process, process.loop(), process.affiliation());
    return process;
  }

  private ClusterTracker start(String name, Role role, ClusterId cluster) {
    SimProcess process = world.process(name, role);
    process.affiliation().keepOn(_ -> {}, cluster);
    List<Address> controllers =
        Stream.of("controller-1", "controller-2").map(SimWorld::addressOf).toList();
    return ClusterTracker.forDisk(process, process.loop(), controllers);
  }
}
