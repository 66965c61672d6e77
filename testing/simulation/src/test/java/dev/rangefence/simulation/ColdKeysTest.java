package dev.rangefence.simulation;

import static dev.rangefence.simulation.Traffic.client;
import static dev.rangefence.simulation.Traffic.offer;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Readers turn to keys that are not cached, faster than storage can read them. Storage must spend
 * its time on fills that are kept, others must be served meanwhile, and the overload must end with
 * its cause.
 */
class ColdKeysTest {
  private static final int WARM_KEYS = 200;
  private static final int COLD_KEYS = 30_000;
  private static final int KEYS_PER_QUERY = 10;
  private static final int FLOOD_SECONDS = 10;
  private static final Bytes VALUE = Bytes.wrap(new byte[500]);

  /** What storage is short of. Only with its cores can it see its own queue. */
  enum Scarce {
    CORES,
    BANDWIDTH
  }

  private final FileSystem disk = Jimfs.newFileSystem(Configuration.unix());
  private SimWorld world;
  private SimCluster cluster;

  @AfterEach
  void end() throws IOException {
    cluster.close();
    disk.close();
  }

  @ParameterizedTest(name = "{0} servers of {1} loops, {2} times what storage''s {3} can do")
  @CsvSource({
    "9, 1, 2, CORES",
    "9, 8, 2, CORES",
    "9, 8, 10, CORES",
    "36, 8, 4, CORES",
    "9, 8, 4, BANDWIDTH"
  })
  void storageWorksForTheCacheAndRecovers(int servers, int loops, int times, Scarce scarce) {
    start(servers, loops);
    List<RangefenceClient> crowd =
        SimCluster.names("crowd", 8).stream().map(name -> client(cluster, name)).toList();
    RangefenceClient light = client(cluster, "light");
    world.await(
        light.getAllAsync(IntStream.range(0, WARM_KEYS).mapToObj(ColdKeysTest::key).toList()));
    starve(scarce);
    int capacity = storageCapacity();
    Supplier<CompletableFuture<?>> query =
        () ->
            crowd
                .get(world.random().nextInt(crowd.size()))
                .getAllAsync(Stream.generate(this::coldKey).limit(KEYS_PER_QUERY).toList());
    Supplier<CompletableFuture<?>> hit =
        () -> light.getAsync(key(world.random().nextInt(WARM_KEYS)));
    Supplier<CompletableFuture<?>> write =
        () -> light.putAsync(Key.of("w" + world.random().nextInt(1000)), VALUE);

    long entriesBefore = entries();
    offer(world, times * capacity / KEYS_PER_QUERY, FLOOD_SECONDS, query);
    List<CompletableFuture<?>> hits = offer(world, 100, FLOOD_SECONDS + 10, hit);
    List<CompletableFuture<?>> writes = offer(world, 10, FLOOD_SECONDS + 10, write);
    world.runFor(ofSeconds(FLOOD_SECONDS));
    long fillsKept = entries() - entriesBefore;
    long backupReads = count(Count.BACKUP_READS);
    int ordinaryRate = capacity / 4 / KEYS_PER_QUERY;
    offer(world, ordinaryRate, 10, query);
    world.runFor(ofSeconds(10));
    List<CompletableFuture<?>> afterwards = offer(world, ordinaryRate, 2, query);
    world.runFor(ofMillis(2500));

    assertThat(fillsKept).as("fills kept").isGreaterThan(7L * capacity * FLOOD_SECONDS / 10);
    assertThat(unanswered(hits)).as("hits that failed").isZero();
    assertThat(unanswered(writes)).as("writes that failed").isZero();
    assertThat(backupReads).as("reads at backups").isLessThan(fillsKept / 100);
    assertThat(unanswered(afterwards)).as("queries that are late 10 s after the flood").isZero();
  }

  /** Ends with all keys in storage, none in the cache, and the ranges spread evenly. */
  private void start(int servers, int loops) {
    Simulate.silenceLogs();
    world = new SimWorld(servers * 100L + loops);
    SimCluster.Shape shape =
        new SimCluster.Shape(
            servers,
            ControllerSettings.defaults().withRanges(2 * servers).withSharder(false),
            CacheSettings.defaults().withLoops(loops).withMemoryBytes(32 << 20));
    cluster = new SimCluster(world, disk.getPath("/raft"), new Tally(), shape);
    cluster.raft.withSnapshotEvery(Integer.MAX_VALUE);
    world.runFor(ofSeconds(15));
    RangefenceClient loader = client(cluster, "loader");
    for (int first = 0; first < WARM_KEYS + COLD_KEYS; first += 200) {
      world.await(
          CompletableFuture.allOf(
              IntStream.range(first, first + 200)
                  .mapToObj(number -> loader.putAsync(key(number), VALUE))
                  .toArray(CompletableFuture[]::new)));
    }
    cluster.caches.forEach(cluster::start);
    world.runFor(ofSeconds(10));
    Traffic.spreadRanges(cluster);
  }

  private void starve(Scarce scarce) {
    for (String server : cluster.caches) {
      cluster.process(server).core().charge(ofNanos(20_000), ofNanos(10));
    }
    for (String node : cluster.storage) {
      switch (scarce) {
        case CORES -> cluster.process(node).core().charge(ofNanos(100_000), ofNanos(10));
        case BANDWIDTH -> world.wires().limitBandwidth(node, 300_000);
      }
    }
    cluster.rowNanos = scarce == Scarce.CORES ? 1_000_000 : 0;
  }

  /** How many keys storage reads in a second, for a caller that keeps it just busy. */
  private int storageCapacity() {
    AtomicInteger done = new AtomicInteger();
    long endNanos = world.nowNanos() + ofSeconds(2).toNanos();
    cluster.observer.run(() -> IntStream.range(0, 128).forEach(_ -> readUntil(endNanos, done)));
    world.runFor(ofSeconds(3));
    return done.get() / 2;
  }

  private void readUntil(long endNanos, AtomicInteger done) {
    cluster
        .observerStore
        .read(coldKey())
        .whenComplete((stored, _) -> {
          if (world.nowNanos() < endNanos) {
            done.addAndGet(stored == null ? 0 : 1);
            readUntil(endNanos, done);
          }
        });
  }

  private static Key key(int number) {
    return Key.of("k" + number);
  }

  private Key coldKey() {
    return key(WARM_KEYS + world.random().nextInt(COLD_KEYS));
  }

  private static long unanswered(List<CompletableFuture<?>> calls) {
    return calls.stream().filter(call -> !call.isDone() || call.isCompletedExceptionally()).count();
  }

  private long entries() {
    return cluster.caches.stream()
        .mapToLong(name -> cluster.cache(name).cache().shared().entries().count())
        .sum();
  }

  private long count(Count count) {
    return cluster.caches.stream()
        .mapToLong(name -> cluster.cache(name).cache().count(count))
        .sum();
  }
}
