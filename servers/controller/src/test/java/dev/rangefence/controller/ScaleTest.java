package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.control.lease.LeaseMessage.MapChanged;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.protocol.map.MapUpdate;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScaleTest {
  private static final int RANGES = 20_000;
  private static final int NEWCOMERS = 100;

  @TempDir Path folder;

  @Test
  void aServerWithThousandsOfRangesThatIsCutOffFromStorageIsEmptiedInTime() {
    ControlPlane cluster =
        new ControlPlane(1, folder, ControllerSettings.defaults().withRanges(RANGES), 3);
    long position = ControlPlane.WATCHED.getFirst();
    Owner unfit = cluster.ownerAt(position);
    cluster.world.wires().delay("controller-*", "cache-*", Duration.ofMillis(50));

    cluster.wires.get(unfit.name()).cut = true;
    unfit.agent.storageFailed(position);

    cluster.runFor(Duration.ofSeconds(12));

    assertThat(cluster.statusOf(unfit).ranges()).isZero();
    assertThat(cluster.status().unsettledRanges()).isZero();
  }

  @Test
  void afterGuardsAreLostARangeWithAWriteGoesFirstAndAllOthersFollow() {
    ControllerSettings settings = ControllerSettings.defaults().withRanges(RANGES);
    ControlPlane cluster = new ControlPlane(1, folder, settings.withSharder(false), 3);
    Owner owner = cluster.ownerAt(Long.MAX_VALUE);
    List<Long> positions =
        Interval.ALL.divide(RANGES).stream().map(Interval::first).filter(owner::serves).toList();
    cluster.storage.dropGuards();
    Token floor = cluster.await(cluster.admin.takeFloor());
    Predicate<Long> guarded = position -> cluster.storage.guard(position).isAbove(floor);

    owner.agent.guardsLost(Interval.ALL, floor);

    cluster.runUntil(() -> owner.writes(positions.getLast()), Duration.ofMillis(100));
    assertThat(positions.stream().filter(guarded).count()).isLessThan(200);
    cluster.runFor(Duration.ofSeconds(12));
    assertThat(positions).hasSizeGreaterThan(RANGES / 4).allMatch(guarded);
  }

  @Test
  void newcomersGetTheMapFromEachOtherRatherThanAllFromTheLeader() {
    ControllerSettings settings = ControllerSettings.defaults().withRanges(RANGES);
    ControlPlane cluster = new ControlPlane(1, folder, settings.withSharder(false), 3);
    assertThat(cluster.await(cluster.admin.ranges()))
        .extracting(RangeInfo::interval)
        .isEqualTo(Interval.ALL.divide(RANGES));
    AtomicLong changesSent = new AtomicLong();
    cluster
        .world
        .wires()
        .holdAt(
            "controller-*",
            "new-*",
            message -> {
              if (message instanceof MapChanged(MapUpdate update)) {
                changesSent.addAndGet(update.size());
              }
              return false;
            });

    List<Owner> newcomers =
        IntStream.range(0, NEWCOMERS).mapToObj(i -> cluster.startOwner("new-" + i)).toList();
    cluster.runFor(Duration.ofSeconds(3));

    MapUpdate whole = cluster.owners.get("cache-1").agent.map().whole();
    assertThat(whole.joined()).hasSize(NEWCOMERS + 3);
    assertThat(newcomers).allMatch(owner -> owner.agent.map().whole().equals(whole));
    assertThat(changesSent.get()).isPositive().isLessThan((long) RANGES * NEWCOMERS / 4);
  }
}
