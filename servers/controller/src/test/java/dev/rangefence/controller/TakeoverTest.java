package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.protocol.map.RangeMap;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * With the usual term: what storage's word keeps going (L10), and when the leader hurries (L11).
 */
class TakeoverTest extends Story {
  private static final Duration QUICKLY = seconds(2.8);

  @Test
  void aCrashedOwnerIsReplacedQuickly() {
    a.process.crash();
    cluster.runUntil(this::takenOver, QUICKLY);
  }

  /** 260 ms are the margin for drifting clocks. The owner's renewals meet ten phases of a tick. */
  @Test
  void aTakeoverFollowsTheEndOfTheLeaseAtOnceAndWaitsForNoTick(@TempDir Path disk) {
    for (int phase = 0; phase < 10; phase++) {
      cluster = new ControlPlane(1, disk.resolve("" + phase), settings().withSharder(false), 3);
      Owner owner = cluster.ownerAt(POSITION);
      owner.process.pause();
      cluster.runFor(Duration.ofMillis(200 + 5 * phase));
      owner.process.resume();
      cluster.runFor(seconds(2));

      owner.process.crash();
      Duration limit = Duration.ofMillis(280).plusNanos(owner.agent.lease().nanosLeft());

      cluster.runUntil(() -> cluster.takesWrites(POSITION), limit);
    }
  }

  @Test
  void aCrashedOwnerIsReplacedQuicklyThoughOtherServersHaveJustBeenLate() {
    List.of(b, c).forEach(owner -> owner.process.pause());
    cluster.runFor(seconds(4));
    List.of(b, c).forEach(owner -> owner.process.resume());
    cluster.runFor(seconds(2));

    a.process.crash();
    cluster.runUntil(this::takenOver, QUICKLY);
  }

  @Test
  void aCrashedOwnerIsReplacedWithinThreeSecondsIfMessagesTakeUpTo100Ms(@TempDir Path disk) {
    assertWritesResumeWithinThreeSeconds(Duration.ofMillis(100), disk);
  }

  /** Each message takes up to 200 ms, as among cold processes that wait for a core. */
  @Test
  @ExpectedToFail(
      value = "the term and the grace leave 0.4 s for all the messages of a takeover",
      withExceptions = AssertionError.class)
  void aCrashedOwnerIsReplacedWithinThreeSecondsThoughMessagesAreSlow(@TempDir Path disk) {
    assertWritesResumeWithinThreeSeconds(Duration.ofMillis(200), disk);
  }

  private void assertWritesResumeWithinThreeSeconds(Duration longestDelay, Path disk) {
    for (int run = 0; run < 50; run++) {
      cluster =
          new ControlPlane(1 + run / 10, disk.resolve("" + run), settings().withSharder(false), 3);
      cluster.world.wires().delay("*", "*", longestDelay);
      cluster.runFor(seconds(2 + run % 10 / 20.0));
      assertThat(ControlPlane.WATCHED).allMatch(cluster::takesWrites);

      cluster.ownerAt(POSITION).process.crash();
      cluster.runFor(seconds(3));

      assertThat(cluster.takesWrites(POSITION)).as("it takes writes again").isTrue();
    }
  }

  @Test
  void mostOfADeadOwnersRangesGoToTheirDeputies() {
    RangeMap before = b.agent.map();
    List<Long> firsts =
        cluster.await(cluster.admin.ranges()).stream()
            .filter(range -> a.name().equals(range.owner()))
            .map(range -> range.interval().first())
            .toList();
    a.process.crash();
    cluster.runFor(QUICKLY);

    assertThat(firsts)
        .filteredOn(first -> before.deputyAt(first).equals(b.agent.map().ownerAt(first)))
        .filteredOn(first -> before.deputyAt(first).equals(cluster.ownerAt(first).agent.self()))
        .hasSizeGreaterThan(firsts.size() * 8 / 10);
  }

  @Test
  void noSurvivorGetsMoreThanItsShareOfADeadOwnersRanges(@TempDir Path disk) {
    cluster = new ControlPlane(1, disk, settings().withRanges(72).withSharder(false), 9);
    cluster.owners.values().stream().limit(3).forEach(owner -> owner.process.crash());
    cluster.runFor(seconds(10));

    assertThat(cluster.status().servers()).hasSize(6).allMatch(server -> server.ranges() == 12);
  }

  @Test
  void aPausedOwnerIsReplacedQuicklyIfAllElseIsCalm() {
    a.process.pause();
    cluster.runUntil(this::takenOver, QUICKLY);
  }

  @Test
  void anOwnerThatReachesOnlyStorageServesUntilItIsFencedAndNoLonger() {
    a.process.clock().drift(-0.05);
    cluster.controllers.values().forEach(controller -> controller.clock().drift(0.05));
    cluster.world.wires().hold(a.name(), "controller-*");
    cluster.world.wires().hold("controller-*", a.name());
    List.of(b, c).forEach(other -> cluster.wires.get(other.name()).cut = true);
    cluster.controllers.keySet().forEach(name -> cluster.wires.get(name).cut = true);

    cluster.runFor(seconds(5));
    assertThat(cluster.status().expiredLeases()).isEqualTo(1);
    assertThat(a.writes(POSITION)).isTrue();

    cluster.wires.values().forEach(wire -> wire.cut = false);
    cluster.runUntil(this::takenOver, seconds(2));
    assertThat(a.serves(POSITION)).isFalse();
  }

  @Test
  void withoutControllersEveryOwnerGoesOnReadingAndWriting() {
    Tenure tenure = a.agent.tenureAt(POSITION);
    List<String> names = List.copyOf(cluster.controllers.keySet());
    names.forEach(cluster::crashController);
    cluster.runFor(seconds(60));
    assertThat(ControlPlane.WATCHED).allMatch(cluster::takesWrites);

    names.forEach(cluster::startController);
    cluster.runFor(seconds(10));
    assertThat(a.agent.tenureAt(POSITION)).isSameAs(tenure);
    assertThat(List.of(a, b, c)).flatExtracting(owner -> owner.events).isEmpty();
  }

  @Test
  void withoutControllersQuickStorageIsAskedTwiceForEachGrace() {
    List.copyOf(cluster.controllers.keySet()).forEach(cluster::crashController);
    cluster.runFor(seconds(5));
    Wire wire = cluster.wires.get(a.name());
    int before = wire.guardQuestions;

    cluster.runFor(seconds(6));

    // The audit of guards adds up to one a second.
    assertThat(wire.guardQuestions - before).isBetween(19, 27);
    assertThat(a.events).isEmpty();
  }

  @Test
  void serversThatAreLateTogetherKeepTheirLeases() {
    List.of(a, b).forEach(owner -> owner.process.pause());
    cluster.runFor(seconds(5));
    List.of(a, b).forEach(owner -> owner.process.resume());
    cluster.runFor(seconds(2));

    assertThat(cluster.status().expiredLeases()).isZero();
  }

  @Test
  void onAMachineThatPausesOneServerAfterAnotherOnlyTheFirstIsReplaced() {
    for (Owner owner : List.of(a, b, c, a, b, c)) {
      owner.process.pause();
      cluster.runFor(seconds(4));
      owner.process.resume();
      cluster.runFor(seconds(1));
    }

    assertThat(cluster.status().expiredLeases()).isEqualTo(1);
  }

  @Test
  void aLeaderThatWasPausedItselfIsPatientButNotForEver() {
    cluster.controllers.values().forEach(controller -> controller.pause());
    cluster.runFor(seconds(0.8));
    cluster.controllers.values().forEach(controller -> controller.resume());
    cluster.runFor(seconds(1));
    a.process.pause();

    cluster.runFor(seconds(5));
    assertThat(cluster.status().expiredLeases()).isZero();
    cluster.runUntil(this::takenOver, seconds(1.8));
  }

  @Test
  void aServerThatIsSlowToFindANewLeaderKeepsItsLeaseAndServesMeanwhile() {
    cluster.world.wires().hold(a.name(), "controller-*");
    cluster.crashController(cluster.leader());
    cluster.runFor(seconds(5));
    cluster.world.wires().heal();
    cluster.runFor(seconds(5));

    assertThat(cluster.status().expiredLeases()).isZero();
    assertThat(a.events).isEmpty();
  }

  @Test
  void aLeaderThatAloneIsCutOffFromStorageGivesWay() {
    String cutOff = cluster.leader();
    cluster.wires.get(cutOff).cut = true;

    cluster.runFor(seconds(12));

    assertThat(cluster.leader()).isNotEqualTo(cutOff);
    assertThat(cluster.status().expiredLeases()).isZero();
  }

  @Test
  void aLeaderStaysWhileStorageAnswersNobody() {
    String leader = cluster.leader();
    cluster.wires.values().forEach(wire -> wire.cut = true);

    for (int second = 0; second < 60; second++) {
      cluster.runFor(seconds(1));
      assertThat(cluster.leader()).isEqualTo(leader);
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.25, 0.38})
  void controllersThatPromiseNoTermDoNotDisturbStoragesRenewals(double roundTrip) {
    cluster.wires.get(a.name()).latencies.put(0, seconds(roundTrip));
    cutControllersFromStorage();
    cluster.runFor(seconds(12));
    a.events.clear();

    for (int i = 0; i < 500; i++) {
      cluster.runFor(seconds(0.01));
      assertThat(a.serves(POSITION)).as("hits after %d ms", 10 * i).isTrue();
    }
    assertThat(a.events).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "with no controller, saturated storage renews no lease, and so gets every read",
      withExceptions = AssertionError.class)
  void hitsGoOnWithNoControllerWhileStorageTakesMostOfASecond() {
    cluster.wires.values().forEach(wire -> wire.latencies.put(0, seconds(0.7)));
    killControllers();

    cluster.runFor(seconds(10));

    assertThat(a.serves(POSITION)).isTrue();
  }
}
