package dev.rangefence.controller;

import static dev.rangefence.controller.Story.seconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.control.admin.ClusterStatus.State;
import dev.rangefence.control.admin.RangeInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server that is behind loses ranges, but not its lease (L14). */
class PaceTest {
  private static final int SHARE = 100;
  private static final long POSITION = Story.POSITION;
  private static final Duration LATE = Duration.ofMillis(200);

  private ControlPlane cluster;
  private Owner slow;
  private Owner other;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new ControlPlane(1, folder, ControllerSettings.defaults().withRanges(5 * SHARE), 5);
    slow = cluster.ownerAt(POSITION);
    other = cluster.otherThan(slow);
  }

  private int ranges() {
    return cluster.statusOf(slow).ranges();
  }

  /** It is behind whenever it has more than so many ranges. Returns for how many seconds it was. */
  private int carryAtMost(int capacity, int forSeconds) {
    int late = 0;
    for (int second = 0; second < forSeconds; second++) {
      slow.lag = ranges() > capacity ? LATE : Duration.ZERO;
      late += slow.lag.isZero() ? 0 : 1;
      cluster.runFor(seconds(1));
    }
    return late;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itSoonLosesRangesWithOrWithoutTheSharder(boolean sharder) {
    cluster.await(cluster.admin.setSharder(sharder));

    carryAtMost(30, 7);

    assertThat(ranges()).isBetween(10, 30);
    assertThat(other.events).contains("writable").doesNotContain("prefetch from " + slow.name());
    assertThat(cluster.status().expiredLeases()).isZero();
    long elsewhere = ControlPlane.WATCHED.stream().filter(other::serves).findAny().orElseThrow();
    assertThatThrownBy(() -> cluster.await(cluster.admin.move(elsewhere, slow.name())))
        .hasMessageContaining("has lately been behind");
  }

  @Test
  void itEarnsThemBackInSmallSteps() {
    carryAtMost(30, 10);
    slow.lag = Duration.ZERO;

    for (int second = 0, before = ranges(); second < 90; second++) {
      cluster.runFor(seconds(1));
      assertThat(ranges()).isBetween(before, before * 5 / 4);
      before = ranges();
    }

    assertThat(ranges()).isGreaterThanOrEqualTo(SHARE * 4 / 5);
    assertThat(cluster.statusOf(slow).state()).isEqualTo(State.UP);
  }

  @Test
  void oneThatStaysSlowIsSeldomGivenTooMuchAndThenOnlyALittle() {
    carryAtMost(30, 10);
    int late = 0;

    for (int second = 0; second < 600; second++) {
      late += carryAtMost(30, 1);
      assertThat(ranges()).isBetween(20, 36);
    }

    assertThat(late).isBetween(1, 30);
  }

  @Test
  void aNewLeaderDoesNotGiveItItsShareAtOnce() {
    carryAtMost(30, 10);
    cluster.crashController(cluster.leader());

    for (int second = 0; second < 60; second++) {
      carryAtMost(30, 1);
      assertThat(ranges()).isLessThanOrEqualTo(36);
    }
  }

  @Test
  void drainedServersDoNotShieldIt() {
    cluster.owners.entrySet().stream()
        .filter(each -> !each.getValue().equals(slow))
        .limit(2)
        .forEach(each -> cluster.admin.drain(each.getKey()));
    cluster.runFor(seconds(10));
    int before = ranges();

    carryAtMost(0, 10);

    assertThat(ranges()).isLessThan(before / 2);
  }

  @Test
  void oneStallMovesNothing() {
    slow.lag = LATE;
    cluster.runFor(seconds(1.8));
    slow.lag = Duration.ZERO;
    cluster.runFor(seconds(10));

    assertThat(cluster.status().moves()).isZero();
  }

  @Test
  void oneThatIsALittleLateGetsAFewSecondsToCatchUp() {
    slow.lag = Duration.ofMillis(60);
    cluster.runFor(seconds(5.5));
    assertThat(ranges()).isEqualTo(SHARE);

    cluster.runFor(seconds(4.5));

    assertThat(ranges()).isEqualTo(SHARE / 2);
  }

  @Test
  void nothingMovesWhileMostServersAreNearlyAsLate() {
    cluster.owners.values().forEach(owner -> owner.lag = LATE.dividedBy(3));
    other.lag = Duration.ZERO;
    slow.lag = LATE;

    cluster.runFor(seconds(30));

    assertThat(cluster.status().moves()).isZero();
  }

  @Test
  void aKeyThatWouldSwampAnyServerStaysWhereItIs() {
    slow.lag = LATE;
    for (int tick = 0; tick < 120; tick++) {
      slow.agent.recordLoad(POSITION, 1000);
      cluster.runFor(seconds(0.1));
    }

    assertThat(ranges()).isLessThan(SHARE / 2);
    assertThat(cluster.ownerAt(POSITION)).isEqualTo(slow);
  }

  @Test
  @ExpectedToFail(
      value = "a range's load counts operations, and not bytes",
      withExceptions = AssertionError.class)
  void aKeyThatSwampsAnyServerWithFewOperationsCostsOnlyOneServerItsRanges() {
    for (int second = 0; second < 40; second++) {
      Owner owner = cluster.ownerAt(POSITION);
      cluster.owners.values().forEach(each -> each.lag = each.equals(owner) ? LATE : Duration.ZERO);
      cluster.runFor(seconds(1));
    }

    assertThat(cluster.owners.values())
        .filteredOn(each -> cluster.statusOf(each).ranges() < SHARE * 3 / 4)
        .hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void aServerThatIsSlowToReleaseKeepsItsLease() {
    cluster.owners.values().forEach(owner -> owner.lag = LATE);
    slow.recallsEnd = new CompletableFuture<>();
    CompletableFuture<RangeInfo> move = cluster.admin.move(POSITION, other.name());
    cluster.runFor(seconds(15));

    slow.recallsEnd.complete(null);

    assertThat(cluster.await(move).owner()).isEqualTo(other.name());
    assertThat(cluster.status().expiredLeases()).isZero();
    assertThat(List.of(slow, other)).allMatch(owner -> owner.agent.lease().isValid());
  }

  @Test
  void aRangeThatIsNeverReleasedIsBackWithinThirtySeconds() {
    slow.lag = LATE;
    slow.finishesRecalls = false;
    cluster.admin.move(POSITION, other.name());

    cluster.runUntil(() -> other.writes(POSITION), seconds(25));
  }
}
