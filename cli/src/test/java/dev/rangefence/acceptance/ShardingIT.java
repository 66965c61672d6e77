package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Load goes from a real client, through a server's samples, to a sharder's decisions. */
class ShardingIT {
  /** Keys with one tag have one position, so a single query makes that position hot. */
  private static final List<Key> HOT =
      IntStream.range(0, 500).mapToObj(i -> Key.of("{hot}" + i)).toList();

  private static final long POSITION = HOT.getFirst().position();

  @Test
  void aSharderOfOnesOwnSeesTheLoadAndTheBuiltInOneIsolatesAHotKey() {
    ClusterSpec spec =
        ClusterSpec.defaults()
            .withCount(Role.CONTROLLER, 1)
            .withCount(Role.STORAGE, 1)
            .withCount(Role.CACHE, 2)
            .withCount(Role.GATEWAY, 0)
            .withSetting(Role.CONTROLLER, "sharder", "off");
    try (LocalCluster cluster = LocalCluster.temporary(spec);
        RangefenceClient client = cluster.clientBuilder().copies(Copies.NONE).build()) {
      AdminClient admin = cluster.admin();

      readUntil(client, () -> busiest(admin).load() > 1000);
      RangeInfo busiest = busiest(admin);
      assertThat(busiest.interval().contains(POSITION)).isTrue();
      String other =
          admin.status().join().servers().stream()
              .map(ClusterStatus.Server::name)
              .filter(name -> !name.equals(busiest.owner()))
              .findAny()
              .orElseThrow();
      long middle = busiest.interval().middle() + 1;
      admin.split(middle).join();
      assertThat(admin.move(middle, other).join().owner()).isEqualTo(other);
      assertThat(admin.locate(middle - 1).join().owner()).isEqualTo(busiest.owner());
      assertThat(admin.status().join().ranges()).isEqualTo(1025);

      admin.setSharder(true).join();
      readUntil(
          client, () -> admin.locate(POSITION).join().interval().equals(Interval.at(POSITION)));
    }
  }

  private static RangeInfo busiest(AdminClient admin) {
    return Collections.max(admin.ranges().join(), Comparator.comparingDouble(RangeInfo::load));
  }

  private static void readUntil(RangefenceClient client, BooleanSupplier done) {
    BooleanSupplier round =
        () -> {
          for (int i = 0; i < 10; i++) {
            assertThat(client.getAllAsync(HOT).join()).hasSameSizeAs(HOT);
          }
          return done.getAsBoolean();
        };
    assertThat(Waiting.until(Duration.ofMinutes(1), round)).isTrue();
  }
}
