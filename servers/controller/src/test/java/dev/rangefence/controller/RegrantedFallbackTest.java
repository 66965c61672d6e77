package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.core.Token;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ranges whose moves were cut short, and whose next grants are not recorded either (M7). */
class RegrantedFallbackTest extends Story {
  @ParameterizedTest
  @ValueSource(strings = {"back", "onward", "back back", "back onward"})
  void aReleasedRangeFallsBackAfterEachLeaderThatGrantsItAndDies(String grants) {
    cluster.world.wires().holdAt("*", "*", LeaseMessage.Released.class::isInstance);
    cluster.admin.move(POSITION, b.name());
    cluster.runUntil(() -> !a.serves(POSITION), seconds(1));
    killControllers();
    cluster.runFor(seconds(1));

    for (String grant : grants.split(" ", -1)) {
      letALeaderGrantItAndDie("back".equals(grant));
      cluster.runFor(seconds(4));

      assertThat(a.writes(POSITION)).as("the range takes writes").isTrue();
      assertThat(a.agent.nextVersion(a.agent.tenureAt(POSITION), POSITION).token())
          .isEqualTo(cluster.storage.guard(POSITION));
    }

    List.copyOf(cluster.controllers.keySet()).forEach(cluster::startController);
    cluster.runFor(seconds(5));
    cluster.settle(seconds(1));
  }

  /** A leader gives the range to its backup if it hears that, and otherwise to whom it hears. */
  private void letALeaderGrantItAndDie(boolean back) {
    var wires = cluster.world.wires();
    Token before = cluster.storage.guard(POSITION);
    (back ? List.of(b, c) : List.of(a)).forEach(owner -> wires.hold(owner.name(), "controller-*"));
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::startController);
    if (!back) {
      cluster.runUntil(() -> isJustRenewed(b) && isJustRenewed(c), seconds(5));
      cluster.runFor(seconds(0.6));
      wires.release(a.name(), "controller-*");
    }
    cluster.runUntil(() -> cluster.storage.guard(POSITION).isAbove(before), seconds(5));
    killControllers();
    assertThat(a.agent.tenureAt(POSITION) != null).as("it is granted back").isEqualTo(back);
    wires.heal();
  }

  private static boolean isJustRenewed(Owner owner) {
    return owner.agent.lease().nanosLeft() > seconds(1.4).toNanos();
  }

  @Test
  void aTargetWhoseTokenTheOldOwnerServesUnderDoesNotFallBackUnderItsNextGrant() {
    letAServeUnderTheTokenOfARecordedMove();
    cluster.world.wires().releaseTraps();

    grantItAndDieBeforeTheInstall(b);

    assertThat(cluster.ownerAt(POSITION)).isEqualTo(a);
  }

  @Test
  void aTargetWhoseTokenTheOldOwnerServesUnderDoesNotFallBackUnderAThirdServersOffer() {
    letAServeUnderTheTokenOfARecordedMove();
    cluster.world.wires().release("controller-*", c.name());
    cluster.runFor(seconds(1.5));
    cluster.admin.drain(b.name());
    cluster.runFor(seconds(0.05));
    cluster
        .world
        .wires()
        .holdAt(
            "*",
            b.name(),
            message ->
                message instanceof LeaseMessage.Assigned assigned
                    && assigned.revoked().stream().anyMatch(range -> range.contains(POSITION)));

    grantItAndDieBeforeTheInstall(c);

    assertThat(cluster.ownerAt(POSITION)).isEqualTo(a);
  }

  /** The map then names B, but only a fence and its grace would end A's tenure in time. */
  private void letAServeUnderTheTokenOfARecordedMove() {
    var wires = cluster.world.wires();
    wires.holdAt(b.name(), "*", LeaseMessage.Released.class::isInstance);
    wires.onNext(
        LeaseMessage.Installed.class::isInstance, () -> wires.hold("controller-*", "cache-*"));
    cluster.admin.move(POSITION, b.name());
    cluster.runUntil(() -> !a.serves(POSITION), seconds(1));
    cluster.runUntil(() -> a.writes(POSITION), seconds(4));
    assertThat(shownOwner()).isEqualTo(b.name());
    List.of(a, b, c).forEach(owner -> wires.hold("controller-*", owner.name()));
    wires.release("controller-*", "cache-*");
  }

  private void grantItAndDieBeforeTheInstall(Owner heir) {
    cluster.wires.get(heir.name()).cut = true;
    cluster.wires.get(cluster.leader()).cut = true;
    cluster.world.wires().release("controller-*", b.name());
    cluster.runUntil(() -> heir.agent.tenureAt(POSITION) != null, seconds(3));
    killControllers();
    cluster.runFor(seconds(2.2));
    cluster.wires.get(heir.name()).cut = false;
    cluster.runFor(seconds(6));
  }
}
