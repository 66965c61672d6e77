package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.controller.witness.StorageNodeSurvey;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Role;
import dev.rangefence.store.directory.NodeReport;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.StorageCounters;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When empty controllers create a cluster (I2). */
class FoundingTest {
  @Test
  @ExpectedToFail("with every node that has data down, emptied controllers and spares look new")
  void emptiedControllersAndSparesCreateNoClusterUnasked() {
    SimWorld world = new SimWorld(1);
    StorageNodeSurvey survey =
        new StorageNodeSurvey(
            new Affiliation(), world.process("controller-1", Role.CONTROLLER).clock(), 3);
    for (String spare : List.of("storage-4", "storage-5", "storage-6")) {
      NodeReport empty =
          new NodeReport(
              spare, SimWorld.addressOf(spare), "", false, List.of(), StorageCounters.ZERO);
      survey.admits(
          Peer.trusted("simulated", spare, Role.STORAGE), new PlacementMessage.Report(empty));
    }
    world.runFor(Duration.ofSeconds(1));

    assertThat(survey.survey(null)).isCompletedExceptionally();
  }
}
