package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.owner.Lease;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves that the controllers leave unfinished (M6, M7). */
class FallbackTest extends Story {
  @ParameterizedTest
  @ValueSource(
      classes = {
        LeaseMessage.Release.class,
        LeaseMessage.Released.class,
        LeaseMessage.FenceEarly.class,
        LeaseMessage.FencedEarly.class
      })
  void theOldOwnerTakesWritesAgainWhicheverMessageWasTheLast(Class<?> lost) {
    Version before = a.agent.nextVersion(a.agent.tenureAt(POSITION), POSITION);
    moveUntil(lost);
    killControllers();

    cluster.runFor(seconds(4));
    Tenure tenure = a.agent.tenureAt(POSITION);
    cluster.runFor(seconds(60));

    Version version = a.agent.nextVersion(tenure, POSITION);
    assertThat(version).isGreaterThan(before);
    assertThat(version.token()).isEqualTo(cluster.storage.guard(POSITION));
    assertThat(ControlPlane.WATCHED).allMatch(cluster::takesWrites);

    cluster.world.wires().heal();
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::startController);
    cluster.runFor(seconds(5));
    cluster.settle(seconds(1));
    assertThat(tenure.isUnbroken(POSITION)).isFalse();
    assertThat(cluster.storage.guard(POSITION)).isGreaterThan(version.token());
  }

  @Test
  void aTargetThatFencesASecondRangeEarlyStillGivesTheFirstBack() {
    long other =
        Interval.ALL.divide(64).stream()
            .map(Interval::middle)
            .filter(c::serves)
            .findFirst()
            .orElseThrow();
    var wires = cluster.world.wires();
    wires.holdAt("*", "*", LeaseMessage.FencedEarly.class::isInstance);
    cluster.admin.move(POSITION, b.name());
    cluster.runFor(seconds(0.03));
    cluster.admin.move(other, b.name());
    cluster.runFor(seconds(0.02));
    wires.hold("controller-*", b.name());
    cluster.runFor(seconds(0.15));
    wires.releaseTraps();
    cluster.runFor(seconds(0.02));
    wires.hold(b.name(), "controller-*");
    wires.release("controller-*", b.name());
    cluster.runFor(seconds(0.05));

    List.copyOf(cluster.controllers.keySet()).forEach(cluster::crashController);
    cluster.runFor(seconds(4));

    assertThat(cluster.takesWrites(POSITION)).isTrue();
    assertThat(cluster.takesWrites(other)).isTrue();
  }

  /** The fresh token that A gets for its fenced write is the one that B has installed. */
  @Test
  void anOwnerWhoseFreshTokenIsTheLentOneFallsBackUnderIt() {
    Token before = cluster.storage.guard(POSITION);
    moveUntil(LeaseMessage.Release.class);
    a.agent.guardRefused(POSITION, before);
    cluster.runFor(seconds(0.05));
    cluster.world.wires().hold(a.name(), "controller-*");
    cluster.world.wires().releaseTraps();
    cluster.runFor(seconds(0.05));
    killControllers();

    cluster.runUntil(() -> a.writes(POSITION), seconds(4));
  }

  /** A drain's moves overlap, so most of them commit their grants before their fences. */
  @ParameterizedTest
  @ValueSource(classes = {LeaseMessage.Released.class, LeaseMessage.Installed.class})
  void everyRangeOfAnInterruptedDrainTakesWritesAgain(Class<?> last) {
    List<Long> positions = Interval.ALL.divide(64).stream().map(Interval::middle).toList();
    cluster.world.wires().onNext(last::isInstance, this::killControllers);
    cluster.admin.drain(a.name());
    cluster.runFor(seconds(1));
    assertThat(positions)
        .filteredOn(position -> !cluster.takesWrites(position))
        .hasSizeGreaterThan(1);

    cluster.runFor(seconds(2));

    assertThat(positions).allMatch(cluster::takesWrites);
  }

  @Test
  void aLateReleaseIsFollowedByTheGrace() {
    cluster.world.wires().holdAt(a.name(), "*", LeaseMessage.Released.class::isInstance);
    cluster.world.wires().hold("controller-*", b.name());
    cluster.world.wires().hold(b.name(), "controller-*");
    cluster.admin.drain(a.name());
    cluster.runUntil(() -> !a.serves(POSITION), seconds(3));
    cluster.world.wires().hold("controller-*", a.name());
    cluster.runUntil(() -> a.writes(POSITION), seconds(4));

    cluster.world.wires().releaseTraps();

    cluster.runUntil(() -> !a.serves(POSITION) && takenOver(), seconds(10));
  }

  @Test
  void aFallbackEndsBeforeTheControllersRenewTheLease() {
    moveUntil(LeaseMessage.Released.class);
    cluster.world.wires().hold("cache-*", "controller-*");
    cluster.runUntil(() -> a.writes(POSITION), seconds(4));
    Tenure fallback = a.agent.tenureAt(POSITION);
    Lease ofAPausedReader = a.agent.lease();

    cluster.world.wires().heal();
    long onStoragesWord = LeaseMessage.FENCE_GRACE.toNanos();
    cluster.runUntil(() -> a.agent.lease().nanosLeft() > onStoragesWord, seconds(5));

    assertThat(fallback.isUnbroken(POSITION)).isFalse();
    assertThat(List.of(fallback.lease(), ofAPausedReader)).noneMatch(Lease::isValid);
  }

  @Test
  void aGuardIsUsedAgainOnlyOnceNoWriteUnderItIsOut() {
    Token token = cluster.storage.guard(POSITION);
    a.writesSettle = new CompletableFuture<>();
    moveUntil(LeaseMessage.FenceEarly.class);

    killControllers();
    cluster.runFor(seconds(10));
    assertThat(cluster.ownerAt(POSITION)).isNull();
    assertThat(a.agent.mayServeAgain(POSITION)).isTrue();

    a.writesSettle.complete(null);
    cluster.runUntil(() -> a.writes(POSITION), seconds(0.5));
    assertThat(cluster.storage.guard(POSITION)).isEqualTo(token);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTargetThatNeverHeardOfTheCommitLearnsOfItFromTheOldOwner(boolean grantedFirst) {
    var wires = cluster.world.wires();
    if (grantedFirst) {
      wires.holdAt("*", "*", LeaseMessage.FencedEarly.class::isInstance);
    }
    wires.holdAt(
        "*",
        b.name(),
        message ->
            message instanceof LeaseMessage.Assigned assigned
                && assigned.grants().getFirst().fenced());
    cluster.admin.move(POSITION, b.name());
    cluster.runFor(seconds(0.15));
    wires.release(b.name(), "controller-*");
    cluster.runUntil(() -> b.agent.self().equals(a.agent.map().ownerAt(POSITION)), seconds(2));
    killControllers();
    assertThat(cluster.ownerAt(POSITION)).isNull();

    cluster.runUntil(() -> b.writes(POSITION), seconds(4));
    assertThat(b.agent.map().ownerAt(POSITION)).isEqualTo(b.agent.self());
    cluster.runFor(seconds(60));
    assertThat(ControlPlane.WATCHED).allMatch(cluster::takesWrites);

    wires.heal();
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::startController);
    cluster.runFor(seconds(5));
    cluster.settle(seconds(1));
  }

  @Test
  void aTargetThatNeverHeardFromStorageStillGivesTheRangeBack() {
    cluster.world.wires().holdAt(a.name(), "*", LeaseMessage.Released.class::isInstance);
    cluster.wires.get(b.name()).cut = true;
    Token before = cluster.storage.guard(POSITION);
    cluster.admin.move(POSITION, b.name());
    cluster.runFor(seconds(0.05));
    killControllers();

    cluster.runFor(seconds(4));

    assertThat(a.writes(POSITION)).isTrue();
    assertThat(cluster.storage.guard(POSITION)).isGreaterThan(before);
  }

  private void moveUntil(Class<?> lost) {
    cluster.world.wires().holdAt("*", "*", lost::isInstance);
    cluster.admin.move(POSITION, b.name());
    cluster.runFor(seconds(0.05));
  }

  private void killControllers() {
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::crashController);
  }
}
