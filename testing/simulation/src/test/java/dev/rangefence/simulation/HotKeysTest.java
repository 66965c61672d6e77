package dev.rangefence.simulation;

import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Reply.KeyRates;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HotKeysTest {
  private static final int SEEDS = 10;
  private static final Key LEASED = Key.of("{hot}:leased");
  private static final Key WRITTEN = Key.of("{hot}:written");

  /** The rate of reads is estimated from few samples, so one run says little about its error. */
  @Test
  void anOwnerKnowsTheRatesOfWritesAndOfReadsThatCopiesAnswer() throws IOException {
    double meanError = 0;
    double meanSquaredError = 0;
    for (int seed = 1; seed <= SEEDS; seed++) {
      double error = estimateOfReadsFromCopies(seed) / 50_000.0 - 1;
      assertThat(error).as("seed " + seed).isBetween(-0.6, 0.6);
      meanError += error / SEEDS;
      meanSquaredError += error * error / SEEDS;
    }
    assertThat(meanError).isBetween(-0.2, 0.2);
    assertThat(Math.sqrt(meanSquaredError)).isLessThan(0.35);
  }

  @Test
  @ExpectedToFail(
      value = "a client sends ten samples a second, so about one estimate in ten is further off",
      withExceptions = AssertionError.class)
  void everyEstimateOfReadsThatCopiesAnswerIsWithin35Percent() throws IOException {
    for (int seed = 1; seed <= 10 * SEEDS; seed++) {
      assertThat(estimateOfReadsFromCopies(seed)).isCloseTo(50_000, withinPercentage(35));
    }
  }

  /** Also checks the run's other rates. */
  private static long estimateOfReadsFromCopies(long seed) throws IOException {
    Simulate.silenceLogs();
    try (FileSystem disk = Jimfs.newFileSystem(Configuration.unix())) {
      SimCluster cluster = new SimCluster(new SimWorld(seed), disk.getPath("/raft"), new Tally());
      try {
        List<KeyRates> rates = ratesAfterALoad(cluster);
        assertThat(rates)
            .satisfiesExactlyInAnyOrder(
                leased -> {
                  assertThat(leased.key()).isEqualTo(LEASED);
                  assertThat(leased.reads()).isCloseTo(leased.fromCopies(), withinPercentage(1));
                  assertThat(leased.writes()).isZero();
                },
                written -> {
                  assertThat(written.key()).isEqualTo(WRITTEN);
                  assertThat(written.writes()).isCloseTo(20, withinPercentage(10));
                  assertThat(written.reads()).isZero();
                });
        return rates.stream().mapToLong(KeyRates::fromCopies).sum();
      } finally {
        cluster.close();
      }
    }
  }

  private static List<KeyRates> ratesAfterALoad(SimCluster cluster) {
    SimWorld world = cluster.world;
    world.runFor(ofSeconds(15));
    SimProcess app = cluster.newProcess("app", Role.CLIENT);
    RangefenceClient client = SharedCopiesTest.builderFor(app).loop(app.loop()).build();
    world.await(client.putAsync(LEASED, Bytes.utf8("granted")));
    for (int read = 0; read < 400_000; read++) {
      client.getAsync(LEASED);
      if (read % 2_500 == 0) {
        client.putAsync(WRITTEN, Bytes.utf8("again"));
      }
      world.runFor(ofNanos(20_000));
    }
    Address owner = client.locate(LEASED).orElseThrow().address();
    Caller<CacheMessage> caller = new Caller<>(app, CacheMessage.PROTOCOL, app.loop());
    return ((Reply.HotKeys) world.await(caller.call(owner, new Request.Hot(), ofSeconds(1))))
        .keys();
  }
}
