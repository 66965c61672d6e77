package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.protocol.map.RangeMap;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fleet whose servers each see few enough reads that their samples are noisy. */
class SettlingTest {
  private static final int SERVERS = 30;
  private static final int RANGES = 640 * SERVERS;
  private static final int KEYS = 100_000;
  private static final int READS_PER_SERVER_SECOND = 1500;
  private static final int SAMPLE_ONE_IN = 64;

  /** So many of the most read keys are leased, and hardly reach a server. */
  private static final int LEASED = 30;

  @TempDir Path folder;
  private ControlPlane cluster;
  private RandomGenerator random;
  private long[] positions;
  private final double[] shareUpTo = new double[KEYS];

  @BeforeEach
  void start() {
    cluster =
        new ControlPlane(1, folder, ControllerSettings.defaults().withRanges(RANGES), SERVERS);
    random = cluster.world.random();
    positions = random.longs(KEYS).toArray();
    Arrays.setAll(shareUpTo, rank -> 1.0 / (rank + LEASED));
    Arrays.parallelPrefix(shareUpTo, Double::sum);
    double total = shareUpTo[KEYS - 1];
    Arrays.setAll(shareUpTo, rank -> shareUpTo[rank] / total);
  }

  @Test
  void aPopularityThatDriftsIsNotChased() {
    for (int second = 0; second < 300; second++) {
      System.arraycopy(positions, 0, positions, 2, KEYS - 2);
      positions[0] = random.nextLong();
      positions[1] = random.nextLong();
      // Each client fetches a key that enters at the top, before it has a lease.
      offer(1, positions[0], READS_PER_SERVER_SECOND);
    }

    assertThat(cluster.status().moves()).isLessThan(100);
    assertThat(trueLoads().getMax()).isLessThan(1.4);
  }

  @Test
  void keysThatAreHotForSecondsAreNotChased() {
    offer(180, 0, 0);
    long settled = cluster.status().moves();

    for (int surge = 0; surge < 20; surge++) {
      offer(6, random.nextLong(), 3 * READS_PER_SERVER_SECOND);
    }

    assertThat(cluster.status().moves() - settled).isLessThan(60);
  }

  @Test
  void aServerThatWasEmptiedForAHotKeyIsRefilledOnceThatHasCooled() {
    offer(180, random.nextLong(), 2 * READS_PER_SERVER_SECOND);
    assertThat(trueLoads().getMin()).isLessThan(0.5);

    offer(120, 0, 0);

    assertThat(trueLoads().getMin()).isGreaterThan(0.7);
  }

  private void offer(int seconds, long hot, int hotReadsPerSecond) {
    for (int tick = 0; tick < 2 * seconds; tick++) {
      for (int i = 0; i < SERVERS * READS_PER_SERVER_SECOND / SAMPLE_ONE_IN / 2; i++) {
        sample(positions[-1 - Arrays.binarySearch(shareUpTo, random.nextDouble())]);
      }
      for (int i = 0; i < hotReadsPerSecond / SAMPLE_ONE_IN / 2; i++) {
        sample(hot);
      }
      cluster.world.runFor(Duration.ofMillis(500));
    }
  }

  private void sample(long position) {
    Owner owner = cluster.ownerAt(position);
    if (owner != null) {
      owner.agent.recordLoad(position, SAMPLE_ONE_IN);
    }
  }

  /** Each server's steady load as a share of the mean, from the keys' rates and not the samples. */
  private DoubleSummaryStatistics trueLoads() {
    RangeMap map = cluster.owners.get("cache-1").agent.map();
    Map<String, Double> loads = new TreeMap<>();
    cluster.status().servers().stream()
        .map(ClusterStatus.Server::name)
        .forEach(name -> loads.put(name, 0.0));
    for (int rank = 0; rank < KEYS; rank++) {
      double share = shareUpTo[rank] - (rank == 0 ? 0 : shareUpTo[rank - 1]);
      loads.merge(map.ownerAt(positions[rank]).name(), share * SERVERS, Double::sum);
    }
    return loads.values().stream().mapToDouble(load -> load).summaryStatistics();
  }
}
