package dev.rangefence.controller;

import static dev.rangefence.controller.Story.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.control.admin.ClusterStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that come back one after another get their shares, and no more (L13). */
class RestartTest {
  private static final int SERVERS = 6;
  private static final int SHARE = 40;

  private ControlPlane cluster;
  private List<String> names;
  private int most;

  /** The controllers run with the default of one initial server. */
  @BeforeEach
  void start(@TempDir Path folder) {
    cluster =
        new ControlPlane(1, folder, ControllerSettings.defaults().withRanges(SERVERS * SHARE), 1);
    for (int i = 2; i <= SERVERS; i++) {
      cluster.startOwner("cache-" + i);
    }
    cluster.runFor(seconds(10));
    names = List.copyOf(cluster.owners.keySet());
  }

  private void watch(double forSeconds) {
    for (int tick = 0; tick < 10 * forSeconds; tick++) {
      cluster.runFor(seconds(0.1));
      for (ClusterStatus.Server server : cluster.status().servers()) {
        most = Math.max(most, server.ranges());
      }
    }
  }

  private void kill(List<String> victims) {
    victims.forEach(name -> cluster.owners.get(name).process.crash());
  }

  private void bringBack(List<String> servers, double gapSeconds) {
    for (String name : servers) {
      cluster.startOwner(name);
      watch(gapSeconds);
    }
  }

  private void restartControllers() {
    List<String> controllers = List.copyOf(cluster.controllers.keySet());
    controllers.forEach(cluster::crashController);
    controllers.forEach(cluster::startController);
  }

  private void assertNoneHadTooMuch() {
    watch(6);
    assertThat(cluster.status().unsettledRanges()).isZero();
    assertThat(most).isBetween(SHARE, SHARE * 3 / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void someOrAllAreKilled(int count) {
    kill(names.subList(0, count));
    watch(4);
    bringBack(names.subList(0, count), 1.5);

    assertNoneHadTooMuch();
  }

  @Test
  void allComeBackAfterAnHourUnderNewNames() {
    kill(names);
    cluster.runFor(seconds(3600));
    bringBack(names.stream().map(name -> "new-" + name).toList(), 1.5);

    assertNoneHadTooMuch();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theControllersRestartToo(boolean gracefully) {
    if (gracefully) {
      names.stream()
          .map(name -> cluster.owners.get(name).agent.leave())
          .toList()
          .forEach(cluster::await);
    }
    kill(names);
    restartControllers();
    cluster.runFor(seconds(5));
    bringBack(names, 1.5);

    assertNoneHadTooMuch();
  }

  @Test
  void theFirstHasWarmedUpBeforeTheOthers() {
    kill(names);
    bringBack(names.subList(0, 1), 0.5);
    cluster.warmUp = new CompletableFuture<>();
    bringBack(names.subList(1, SERVERS), 0.1);

    assertNoneHadTooMuch();
  }

  @Test
  void serversThatStayAwayAreAwaitedForFiveSeconds() {
    kill(names.subList(1, SERVERS));

    cluster.runFor(seconds(8));

    assertThat(ControlPlane.WATCHED).allMatch(cluster::takesWrites);
  }

  @Test
  void theWaitCountsFromTheFirstReturnThoughAnotherBeganAsTheServersDied() {
    kill(names.subList(1, SERVERS));
    cluster.runFor(seconds(3));
    kill(names.subList(0, 1));
    cluster.runFor(seconds(10));
    bringBack(names, 3);

    assertNoneHadTooMuch();
  }

  @Test
  void anotherShardersMovesGiveTheFirstOnesBackNoMore() {
    kill(names);
    bringBack(names.subList(0, 2), 2);

    for (long i = 0; i < 100; i++) {
      cluster.admin.move(i * (Long.MAX_VALUE / 100), names.getFirst());
      watch(0.1);
    }

    assertThat(most).isBetween(SHARE, SHARE * 3 / 2);
  }

  @Test
  void aFurtherDeathDoesNotProlongTheWait() {
    kill(names.subList(0, 4));
    cluster.runFor(seconds(4));
    bringBack(names.subList(0, 1), 8);
    kill(names.subList(4, SERVERS));

    cluster.runFor(seconds(9));

    assertThat(cluster.status().unsettledRanges()).isZero();
  }

  @Test
  void aNewLeaderDoesNotAwaitServersThatLeftLongAgo() {
    List<String> leaving = names.subList(3, SERVERS);
    leaving.forEach(name -> cluster.await(cluster.owners.get(name).agent.leave()));
    kill(leaving);
    cluster.runFor(seconds(65));

    kill(names.subList(0, 1));
    restartControllers();
    bringBack(names.subList(0, 1), 8);

    assertThat(cluster.status().unsettledRanges()).isZero();
  }

  @Test
  void serversThatTrickleInAreAwaitedForFifteenSecondsInAll() {
    kill(names);
    bringBack(names.subList(0, 4), 4.5);

    assertThat(ControlPlane.WATCHED).allMatch(cluster::takesWrites);
  }

  @Test
  void leasesThatRanOutAfterTheirServersWereBackAreNotAwaitedAtTheNextRestart() {
    kill(names);
    bringBack(names, 0);
    cluster.runFor(seconds(20));
    kill(names);
    restartControllers();
    bringBack(names, 0);

    cluster.runFor(seconds(8));

    assertThat(cluster.status().unsettledRanges()).isZero();
  }

  @Test
  void oneLossAfterAnotherIsNeverAwaited() {
    for (String name : names.subList(1, SERVERS)) {
      kill(List.of(name));
      cluster.runFor(seconds(2.8));

      assertThat(ControlPlane.WATCHED).allMatch(cluster::takesWrites);
    }
  }

  @Test
  void aServerWhoseEntriesCannotBeCopiedInTimeSoonHasLittleMoreThanItsShare(@TempDir Path disk) {
    cluster = new ControlPlane(1, disk, ControllerSettings.defaults().withRanges(1200), 1);
    Owner first = cluster.owners.get("cache-1");
    for (int i = 2; i <= SERVERS; i++) {
      cluster.startOwner("cache-" + i).finishesPrefetches = false;
    }

    cluster.runFor(seconds(5));

    assertThat(cluster.statusOf(first).ranges()).isLessThanOrEqualTo(300);
  }
}
