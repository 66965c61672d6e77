package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.ClusterQuery;
import dev.rangefence.testkit.SimWorld;
import org.junit.jupiter.api.Test;

class RemovedControllerTest extends Story {
  private static final String REMOVED = "controller-4";

  @Test
  void itSaysSoThoughItWasDownAtTheTimeUntilItIsAddedAgain() {
    cluster.controllers.values().forEach(it -> ClusterQuery.serve(it, it.loop(), it.affiliation()));
    cluster.startController(REMOVED);
    cluster.await(cluster.admin.addController(SimWorld.addressOf(REMOVED)));
    cluster.crashController(REMOVED);
    cluster.await(cluster.admin.removeController(SimWorld.addressOf(REMOVED)));

    cluster.startController(REMOVED);
    cluster.controllers.get(REMOVED).affiliation().join(a.process.affiliation().id()); // Its label.
    cluster.runFor(seconds(5));
    assertThat(cluster.running.get(REMOVED).trouble()).get().asString().contains("was removed");

    cluster.await(cluster.admin.addController(SimWorld.addressOf(REMOVED)));
    cluster.runFor(seconds(5));
    assertThat(cluster.running.get(REMOVED).trouble()).isEmpty();
  }
}
