package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.control.lease.LeaseMessage;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server's first moments in a cluster. */
class WelcomeTest extends Story {
  @Test
  @ExpectedToFail("a welcome names no peer from which a map could come")
  void aServerGetsAMapThoughTheControllersDieRightAfterItsWelcome() {
    cluster
        .world
        .wires()
        .holdAt(
            "*",
            "late",
            message ->
                message instanceof LeaseMessage.MapChanged
                    || message instanceof LeaseMessage.MapAt);
    Owner late = cluster.startOwner("late");
    cluster.runUntil(() -> late.agent.lease().nanosLeft() > 0, seconds(5));

    killControllers();
    cluster.runFor(seconds(30));

    assertThat(late.agent.map().servers()).isNotEmpty();
  }
}
