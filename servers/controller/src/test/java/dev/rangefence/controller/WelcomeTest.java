package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.control.lease.LeaseMessage.Welcome;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A server's first moments in a cluster. */
class WelcomeTest extends Story {
  @Test
  void aServerGetsAMapThoughTheControllersDieRightAfterItsWelcome() {
    AtomicBoolean welcomed = new AtomicBoolean();
    cluster
        .world
        .wires()
        .holdAt(
            "controller-*",
            "late",
            message -> welcomed.getAndSet(welcomed.get() || message instanceof Welcome));
    Owner late = cluster.startOwner("late");
    cluster.runUntil(() -> late.agent.lease().nanosLeft() > 0, seconds(5));

    killControllers();
    cluster.runFor(seconds(30));

    assertThat(late.agent.map().servers()).isNotEmpty();
  }
}
