package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import dev.rangefence.verify.history.Values;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Flow control, with the real clients and servers. The keys lie in one narrow part of the key
 * space, and few fit in the cache. Storage handles a limited number of messages a second. The seed
 * draws that number, the clients and the troubles.
 */
class ReadSurgesTest {
  private static final Duration TIMEOUT = ofSeconds(5);
  private static final Bytes VALUE = Values.make(Key.of("noise"), 2, 2000);
  private static final List<Key> KEYS =
      IntStream.iterate(0, number -> number + 1)
          .mapToObj(number -> Key.of("k" + number))
          .filter(key -> key.position() >>> 58 == 0)
          .limit(8000)
          .toList();

  private final FileSystem disk = Jimfs.newFileSystem(Configuration.unix());
  private final List<SimProcess> apps = new ArrayList<>();
  private final List<RangefenceClient> clients = new ArrayList<>();
  private final List<Long> answerMillis = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();
  private SimWorld world;
  private RandomGenerator random;
  private SimCluster cluster;
  private int messagesPerSecond;
  private int keysPerRead;
  private int keysRead;

  /** Reads a second, as measured. */
  private double capacity;

  private void start(long seed, boolean sharder) {
    Simulate.silenceLogs();
    world = new SimWorld(seed);
    random = world.random();
    cluster =
        new SimCluster(
            world,
            disk.getPath("/raft"),
            new Tally(),
            new SimCluster.Shape(
                3,
                ControllerSettings.defaults().withRanges(48).withSharder(sharder),
                CacheSettings.defaults().withLoops(1).withMemoryBytes(1 << 20)));
    world.runFor(ofSeconds(20));
    for (String name : SimCluster.names("client", random.nextInt(1, 9))) {
      SimProcess app = cluster.newProcess(name, Role.CLIENT);
      apps.add(app);
      clients.add(
          RangefenceClient.builder(List.of(SimWorld.addressOf(any(cluster.caches))))
              .loop(app.loop())
              .network(app)
              .copies(Copies.NONE)
              .readTimeout(TIMEOUT)
              .readMemoryBytes(256 << 20)
              .build());
    }
    for (int first = 0; first < KEYS.size(); first += 500) {
      KEYS.subList(first, first + 500).stream()
          .map(key -> any(clients).putAsync(key, VALUE))
          .toList()
          .forEach(world::await);
    }
    keysPerRead = random.nextInt(1, 9);
    messagesPerSecond = random.nextInt(1200, 2000);
    limitStorage(messagesPerSecond);
    measureCapacity();
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
    disk.close();
  }

  private void limitStorage(int perSecond) {
    cluster.storage.forEach(name -> world.wires().limit(name, perSecond));
  }

  private void measureCapacity() {
    long endNanos = world.nowNanos() + ofSeconds(3).toNanos();
    for (int caller = 0; caller < 128 / keysPerRead; caller++) {
      readUntil(endNanos);
    }
    world.runFor(ofSeconds(1));
    answerMillis.clear();
    world.runFor(ofSeconds(2));
    capacity = answerMillis.size() / 2.0;
    world.runFor(ofSeconds(1));
    assertThat(capacity * keysPerRead).as("keys a second").isBetween(200.0, 2000.0);
  }

  private void readUntil(long endNanos) {
    if (world.nowNanos() < endNanos) {
      read().thenRun(() -> readUntil(endNanos));
    }
  }

  private <T> T any(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  /** As in a real application, a read that falls due during a pause is made after it. */
  private CompletableFuture<?> read() {
    int client = random.nextInt(clients.size());
    List<Key> wanted =
        Stream.generate(() -> KEYS.get(keysRead++ % KEYS.size())).limit(keysPerRead).toList();
    long dueNanos = world.nowNanos();
    return CompletableFuture.completedFuture(wanted)
        .thenComposeAsync(clients.get(client)::getAllAsync, apps.get(client).loop())
        .whenComplete((_, failure) -> {
          if (failure == null) {
            answerMillis.add((world.nowNanos() - dueNanos) / 1_000_000);
          } else {
            failures.add(failure);
          }
        });
  }

  private void offer(double timesCapacity, Duration time) {
    double meanGapNanos = 1e9 / (timesCapacity * capacity);
    for (long at = 0; at < time.toNanos(); at += (long) (random.nextExponential() * meanGapNanos)) {
      world.after(at, this::read);
    }
    world.runFor(time);
  }

  /** No trouble leaves more work than fits in a timeout, so there was room for every read. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void nothingFailsWhileThereIsRoomForIt(long seed) {
    start(seed, true);
    for (int trouble = 0; trouble < 5; trouble++) {
      double load = random.nextDouble(0.4, 0.7);
      Duration pause = ofMillis(random.nextInt(500, 3000));
      offer(load, ofSeconds(1));
      switch (trouble) {
        case 0 -> offer(3 * load, ofSeconds(2));
        case 1 -> pause(apps, load, pause);
        case 2 -> pause(List.of(cluster.process(any(cluster.caches))), load, pause);
        case 3 -> {
          limitStorage(messagesPerSecond / 4);
          offer(load, pause);
          limitStorage(messagesPerSecond);
        }
        default -> {
          cluster.caches.forEach(cluster::start);
          offer(load, pause);
        }
      }
      offer(load, ofSeconds(10));

      assertThat(failures).as("failures in trouble %d", trouble).isEmpty();
    }
  }

  private void pause(List<SimProcess> processes, double load, Duration time) {
    processes.forEach(SimProcess::pause);
    offer(load, time);
    processes.forEach(SimProcess::resume);
  }

  /** Ranges stay put, since their hand-overs would take some of the capacity that was measured. */
  @ParameterizedTest
  @CsvSource({"1,1.5", "2,4", "3,1.5", "4,4"})
  void aLastingOverloadCostsOnlyItsSurplusAndLeavesNoTrace(long seed, double timesCapacity) {
    start(seed, false);
    offer(timesCapacity, ofSeconds(12));
    answerMillis.clear();
    offer(timesCapacity, ofSeconds(12));
    assertThat(answerMillis.size() / 12.0).as("goodput").isGreaterThan(0.9 * capacity);

    offer(0.5, TIMEOUT.plusSeconds(1));
    answerMillis.clear();
    failures.clear();
    offer(0.5, ofSeconds(2));
    assertThat(failures).isEmpty();
    assertThat(answerMillis).isNotEmpty().allMatch(millis -> millis < 100);
  }
}
