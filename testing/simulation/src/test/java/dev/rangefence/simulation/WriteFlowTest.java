package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Reason;
import dev.rangefence.client.WriteOutcome;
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
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real clients and cache servers, over two storage groups that have a capacity. */
class WriteFlowTest {
  private static final int CAPACITY = 4000;
  private static final Duration USUAL = ofSeconds(5);

  private final FileSystem disk = Jimfs.newFileSystem(Configuration.unix());
  private SimWorld world;
  private SimCluster cluster;
  private Bytes value = Bytes.copyOf(new byte[100]);
  private int keys;
  private int open;

  private void start(long seed) {
    Simulate.silenceLogs();
    world = new SimWorld(seed);
    SimCluster.Shape shape =
        new SimCluster.Shape(
            2,
            ControllerSettings.defaults().withRanges(8).withSharder(false),
            CacheSettings.defaults().withLoops(1).withMemoryBytes(64 << 20));
    cluster = new SimCluster(world, disk.getPath("/raft"), new Tally(), shape);
    cluster.raft.withSnapshotEvery(Integer.MAX_VALUE);
    world.runFor(ofSeconds(15));
    cluster.pace.set(0, CAPACITY / 2);
    cluster.pace.set(1, CAPACITY / 2);
  }

  @AfterEach
  void end() throws IOException {
    cluster.close();
    disk.close();
  }

  private RangefenceClient client(String name) {
    SimProcess process = cluster.newProcess(name, Role.CLIENT);
    RangefenceClient client =
        RangefenceClient.builder(List.of(SimWorld.addressOf("cache-1")))
            .loop(process.loop())
            .network(process)
            .build();
    world.await(client.ready());
    return client;
  }

  private void finish() {
    world.runUntil(() -> open == 0, ofSeconds(20));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aPlainLoopThatFitsItsTimeoutIsCommittedWhole(long seed) {
    start(seed);
    Writer loop = new Writer(client("app"), USUAL).burst(4 * CAPACITY);
    finish();

    assertThat(loop.failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"app", "cache-1", "nobody"})
  void aSpikeAndAPauseFailNothing(String paused) {
    start(3);
    Writer app = new Writer(client("app"), ofSeconds(10));
    cluster.newProcess("nobody", Role.CLIENT);
    app.offer(CAPACITY / 2, ofSeconds(1));
    cluster.process(paused).pause();
    app.offer(CAPACITY / 2, ofMillis(1500));
    cluster.process(paused).resume();
    app.offer(3 * CAPACITY / 2, ofSeconds(2));
    finish();

    assertThat(app.failures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1.5, 2000", "4, 2000", "4, 300"})
  void ofALastingOverloadOnlyTheSurplusFailsAndItIsRefused(double times, int timeoutMillis) {
    start(4);
    RangefenceClient client = client("app");
    Writer flood = new Writer(client, ofMillis(timeoutMillis));
    Writer light = new Writer(client("light"), ofMillis(300));
    flood.offer((int) (times * CAPACITY), ofSeconds(2));
    int before = flood.millis.size();
    light.schedule(100, ofSeconds(3));
    flood.offer((int) (times * CAPACITY), ofSeconds(3));

    assertThat(flood.millis.size() - before).isGreaterThan(3 * CAPACITY * 9 / 10);
    finish();
    assertThat(flood.failures).isNotEmpty().allMatch(WriteFlowTest::isShed);
    assertThat(light.failures).isEmpty();
    assertThat(light.slowestMillis()).isLessThan(150);

    world.runFor(ofSeconds(1));
    Writer after = new Writer(client, ofMillis(300)).burst(CAPACITY / 10);
    finish();
    assertThat(after.failures).isEmpty();
  }

  /** In bytes, the light link writes more than an equal share of what storage takes. */
  @Test
  void aLightLinkKeepsItsLatencyBesideHundredsThatFlood() {
    start(10);
    cluster.pace.set(0, 500);
    cluster.pace.set(1, 500);
    Writer light = new Writer(client("light"), USUAL);
    value = Bytes.copyOf(new byte[20_000]);
    List<Writer> crowd =
        SimCluster.names("app", 300).stream().map(name -> new Writer(client(name), USUAL)).toList();
    crowd.forEach(writer -> writer.burst(24));
    light.offer(50, ofSeconds(4));
    finish();

    assertThat(light.failures).isEmpty();
    assertThat(light.slowestMillis()).isLessThan(400);
    assertThat(crowd.stream().mapToInt(writer -> writer.millis.size()).sum()).isGreaterThan(3000);
    assertThat(crowd.stream().flatMap(writer -> writer.failures.stream()))
        .isNotEmpty()
        .allMatch(WriteFlowTest::isShed);
  }

  private static boolean isShed(WriteOutcome end) {
    return end instanceof WriteOutcome.Refused(Reason why, _) && why == Reason.OVERLOADED;
  }

  @ParameterizedTest
  @CsvSource({"1, true", "20, true", "200, true", "1, false", "20, false", "200, false"})
  void aSlowLinkCostsTimeAndNoWrites(int perSecond, boolean towardsTheServer) {
    start(11);
    Writer app = new Writer(client("app"), USUAL);
    app.offer(perSecond, ofSeconds(2));
    world
        .wires()
        .delay(
            towardsTheServer ? "app" : "cache-1",
            towardsTheServer ? "cache-1" : "app",
            ofMillis(600),
            ofMillis(600));
    app.offer(perSecond, ofSeconds(40));
    finish();

    assertThat(app.failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 20_000})
  void aSurgeIsCommittedAtStoragesPaceOrRefusedAndNoneIsUnknown(int perSecond) {
    start(5);
    cluster.pace.set(0, perSecond / 2);
    cluster.pace.set(1, perSecond / 2);
    Writer surge = new Writer(client("app"), ofMillis(300)).burst(10_000);
    world.runFor(ofMillis(400));

    assertThat(open).isZero();
    assertThat(surge.failures).allMatch(WriteOutcome.Refused.class::isInstance);
    assertThat(surge.millis).hasSizeGreaterThan(perSecond / 10);
  }

  /** With the large values, the slow group's surplus is more than the client's memory. */
  @ParameterizedTest
  @ValueSource(ints = {100, 100_000})
  void aSlowGroupShedsNothingOfTheOther(int valueBytes) {
    start(6);
    cluster.pace.set(1, 20);
    RangefenceClient client = client("app");
    Bytes small = value;
    Writer healthy = new Writer(client, USUAL, group -> group == 0);
    value = Values.make(Key.of("noise"), 2, valueBytes);
    Writer slow = new Writer(client, USUAL, group -> group == 1);
    value = small;
    slow.schedule(CAPACITY, ofSeconds(4));
    world.runFor(ofMillis(500));
    healthy.offer(CAPACITY / 4, ofSeconds(3));
    finish();

    assertThat(slow.failures).hasSizeGreaterThan(3 * CAPACITY);
    assertThat(healthy.failures).isEmpty();
    assertThat(healthy.slowestMillis()).isLessThan(50);
  }

  @Test
  void aFewLargeWritesThatAreStuckAtOneGroupHoldUpNoneOfTheOther() {
    start(8);
    cluster.pace.set(1, 2);
    RangefenceClient client = client("app");
    Writer healthy = new Writer(client, USUAL, group -> group == 0);
    value = Values.make(Key.of("noise"), 2, 1_000_000);
    new Writer(client, USUAL, group -> group == 1).burst(16);
    world.runFor(ofMillis(300));
    healthy.offer(CAPACITY / 4, ofSeconds(2));
    finish();

    assertThat(healthy.failures).isEmpty();
    assertThat(healthy.slowestMillis()).isLessThan(50);
  }

  /**
   * The owner can take about 1,000 writes a second, so the surplus would queue on its link. It
   * spends half of that on refusals. With no pace on the link, under 100 writes commit in all.
   */
  @ParameterizedTest
  @CsvSource({"300, 300", "2000, 30", "5000, 0"})
  void aStarvedServerGoesOnCommittingAndFewOutcomesAreUnknown(int timeoutMillis, int mostUnknown) {
    start(9);
    cluster.caches.forEach(name -> world.wires().limit(name, 4000));
    Writer flood = new Writer(client("app"), ofMillis(timeoutMillis));
    flood.offer(8000, ofSeconds(6));

    assertThat(flood.millis).hasSizeGreaterThan(2000);
    finish();
    assertThat(flood.failures.stream().filter(WriteOutcome.Unknown.class::isInstance).count())
        .isLessThanOrEqualTo(mostUnknown);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 600})
  void distantStorageCostsTimeAndNoWrites(int latencyMillis) {
    start(7);
    cluster.pace.setLatency(ofMillis(latencyMillis));
    Writer app = new Writer(client("app"), ofSeconds(10));
    app.offer(CAPACITY / 2, ofSeconds(12));
    finish();

    assertThat(app.failures).isEmpty();
  }

  /** Writes new keys of some groups, whatever becomes of its earlier writes. */
  private final class Writer {
    final List<Long> millis = new ArrayList<>();
    final List<WriteOutcome> failures = new ArrayList<>();
    private final RangefenceClient client;
    private final Duration timeout;
    private final IntPredicate groups;
    private final Bytes written = value;

    Writer(RangefenceClient client, Duration timeout) {
      this(client, timeout, _ -> true);
    }

    Writer(RangefenceClient client, Duration timeout, IntPredicate groups) {
      this.client = client;
      this.timeout = timeout;
      this.groups = groups;
    }

    Writer burst(int writes) {
      for (int i = 0; i < writes; i++) {
        write();
      }
      return this;
    }

    void schedule(int perSecond, Duration time) {
      for (long i = time.toMillis() * perSecond / 1000; i > 0; i--) {
        world.after(world.random().nextLong(time.toNanos()), this::write);
      }
    }

    void offer(int perSecond, Duration time) {
      schedule(perSecond, time);
      world.runFor(time);
    }

    long slowestMillis() {
      return millis.stream().mapToLong(Long::longValue).max().orElseThrow();
    }

    private void write() {
      Key key = Key.of("k" + keys++);
      while (!groups.test(StoragePace.groupOf(key.position()))) {
        key = Key.of("k" + keys++);
      }
      long startNanos = world.nowNanos();
      open++;
      client
          .write(key, written, Condition.always(), timeout)
          .thenAccept(outcome -> {
            open--;
            if (outcome instanceof WriteOutcome.Committed) {
              millis.add((world.nowNanos() - startNanos) / 1_000_000);
            } else {
              failures.add(outcome);
            }
          });
    }
  }
}
