package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.testkit.SimProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random moves, splits, merges and fresh tokens among random faults. {@link ControlPlane} checks
 * safety throughout; once the faults end, every range must work again within 30 s.
 */
class TurmoilTest {
  @TempDir Path folder;
  private ControlPlane cluster;
  private RandomGenerator random;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void ownershipStaysExclusiveAndRecovers(long seed) {
    cluster = new ControlPlane(seed, folder, ControllerSettings.defaults().withRanges(8), 3);
    random = cluster.world.random();
    for (int step = 0; step < 600; step++) {
      request();
      if (random.nextInt(15) == 0) {
        fault();
      }
      cluster.runFor(Duration.ofMillis(random.nextInt(10) == 0 ? 800 : random.nextInt(5)));
    }

    heal();
    cluster.runFor(Duration.ofSeconds(2));
    cluster.settle(Duration.ofSeconds(28));
    // Stands in for the writes that would tell owners of lost guards.
    Token floor = cluster.await(cluster.admin.takeFloor());
    cluster.owners.values().forEach(owner -> owner.agent.guardsLost(Interval.ALL, floor));
    cluster.runFor(Duration.ofSeconds(10));
    cluster.settle(Duration.ofSeconds(10));

    for (long position : ControlPlane.WATCHED) {
      Owner owner = cluster.ownerAt(position);
      Version version = owner.agent.nextVersion(owner.agent.tenureAt(position), position);
      assertThat(version.token()).isEqualTo(cluster.storage.guard(position));
      assertThat(cluster.await(cluster.admin.locate(position)).owner()).isEqualTo(owner.name());
      assertThat(owner.agent.map().epoch())
          .isGreaterThanOrEqualTo(owner.agent.tenureAt(position).firstEpoch());
    }
  }

  private void request() {
    AdminClient admin = cluster.admin.withTimeout(Duration.ofSeconds(2));
    long position = pick(ControlPlane.WATCHED);
    Owner owner = pick(List.copyOf(cluster.owners.values()));
    switch (random.nextInt(8)) {
      case 0 -> admin.split(position);
      case 1, 2 -> admin.merge(position);
      case 3 -> owner.agent.guardRefused(position, cluster.storage.guard(position));
      default -> admin.move(position, owner.name());
    }
  }

  private void fault() {
    String controller = pick(List.copyOf(cluster.controllers.keySet()));
    Owner owner = pick(List.copyOf(cluster.owners.values()));
    switch (random.nextInt(14)) {
      case 0 -> cluster.startOwner(owner.name());
      case 1 -> owner.process.pause();
      case 2 -> owner.process.suspend();
      case 3 -> cluster.controllers.get(controller).pause();
      case 4 -> {
        cluster.crashController(controller);
        cluster.startController(controller);
      }
      case 5 -> cluster.raft.isolate(controller);
      case 6 -> cluster.world.wires().hold(owner.name(), "controller-*");
      case 7 -> cluster.world.wires().hold("controller-*", owner.name());
      case 8 -> cluster.world.wires().reset(owner.name(), "controller-*");
      case 9 -> cluster.wires.get(owner.name()).cut = true;
      case 10 -> cluster.storage.dropGuards();
      default -> heal();
    }
  }

  private void heal() {
    cluster.world.wires().heal();
    cluster.world.processes().forEach(SimProcess::resume);
    cluster.controllers.keySet().forEach(cluster.raft::reconnect);
    cluster.wires.values().forEach(wire -> wire.cut = false);
  }

  private <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
