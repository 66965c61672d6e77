package dev.rangefence.simulation;

import static dev.rangefence.simulation.Traffic.client;
import static dev.rangefence.simulation.Traffic.offer;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Below capacity nothing should fail, and above it only the surplus, as a refusal. */
class OverloadTest {
  private static final Bytes VALUE = Bytes.wrap(new byte[100]);

  private final SimWorld world = new SimWorld(1);
  private final FileSystem disk = Jimfs.newFileSystem(Configuration.unix());
  private SimCluster cluster;
  private int keys;

  @BeforeEach
  void start() {
    Simulate.silenceLogs();
    SimCluster.Shape shape =
        new SimCluster.Shape(
            2,
            ControllerSettings.defaults().withRanges(8).withSharder(false),
            CacheSettings.defaults().withLoops(1).withMemoryBytes(64 << 20));
    cluster = new SimCluster(world, disk.getPath("/raft"), new Tally(), shape);
    cluster.raft.withSnapshotEvery(Integer.MAX_VALUE);
    world.runFor(ofSeconds(15));
  }

  @AfterEach
  void end() throws IOException {
    cluster.close();
    disk.close();
  }

  private CompletableFuture<WriteOutcome> write(RangefenceClient client, Duration timeout) {
    return client.write(Key.of("k" + keys++), VALUE, Condition.always(), timeout);
  }

  private static long count(List<CompletableFuture<WriteOutcome>> writes, Class<?> outcome) {
    return writes.stream().map(write -> write.getNow(null)).filter(outcome::isInstance).count();
  }

  @Test
  void aLightWriterLosesLittleBesideAFlood() {
    RangefenceClient flooder = client(cluster, "flooder");
    RangefenceClient light = client(cluster, "light");
    cluster.storage.forEach(name -> world.wires().limit(name, 1000));
    offer(world, 4000, 4, () -> write(flooder, ofSeconds(10)));
    List<CompletableFuture<WriteOutcome>> writes =
        offer(world, 25, 4, () -> write(light, ofMillis(300)));

    world.runFor(ofSeconds(5));

    assertThat(count(writes, WriteOutcome.Committed.class)).isGreaterThan(95);
  }

  @Test
  void noWriteOfAnOverloadIsUnknown() {
    List<RangefenceClient> flooders = List.of(client(cluster, "patient"), client(cluster, "hasty"));
    cluster.storage.forEach(name -> world.wires().limit(name, 1000));
    offer(world, 2000, 4, () -> write(flooders.getFirst(), ofSeconds(10)));
    List<CompletableFuture<WriteOutcome>> writes =
        offer(world, 2000, 4, () -> write(flooders.getLast(), ofMillis(300)));

    world.runFor(ofSeconds(6));

    assertThat(count(writes, WriteOutcome.Unknown.class)).isZero();
  }
}
