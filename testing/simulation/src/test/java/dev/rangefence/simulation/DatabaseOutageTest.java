package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.Condition;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.store.history.Gate;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients of a cluster on a database see while the controllers are silent (H8). */
class DatabaseOutageTest {
  private static final Key DOOR = Key.of("door");
  private static final Bytes GRANTED = Bytes.utf8("granted");
  private static final Bytes REVOKED = Bytes.utf8("revoked");

  private final SimWorld world = new SimWorld(1);
  private DatabaseCluster cluster;
  private RangefenceClient client;

  @BeforeEach
  void grant(@TempDir Path disk) {
    Simulate.silenceLogs();
    cluster = new DatabaseCluster(world, disk);
    client = cluster.newClient("client", Copies.NONE);
    world.runFor(ofSeconds(10));
    assertThat(write(DOOR, GRANTED)).isInstanceOf(WriteOutcome.Committed.class);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aWriteIsRefusedWithItsCauseAndItsKeyStaysAHit() {
    cluster.controllers.forEach(cluster::kill);
    world.runFor(ofMillis(50));

    assertThat(write(DOOR, REVOKED))
        .isInstanceOf(WriteOutcome.Refused.class)
        .asString()
        .contains(Gate.UNRECORDED);
    long hits = cluster.total(Count.HITS);
    assertThat(read(DOOR)).isEqualTo(GRANTED);
    assertThat(cluster.total(Count.HITS)).isEqualTo(hits + 1);

    cluster.startWhatIsDown();
    world.runFor(ofSeconds(5));
    assertThat(write(DOOR, REVOKED)).isInstanceOf(WriteOutcome.Committed.class);
  }

  @Test
  void aWriteInFlightIsShownToNobodyUntilTheyAreBack() {
    pauseControllers();

    assertThat(write(DOOR, REVOKED)).isInstanceOf(WriteOutcome.Unknown.class);
    assertThatThrownBy(() -> read(DOOR)).hasMessageContaining(Gate.UNRECORDED);

    cluster.controllers.forEach(name -> cluster.process(name).resume());
    world.runFor(ofSeconds(5));
    assertThat(read(DOOR)).isEqualTo(REVOKED);
  }

  @Test
  void aWriteThatWaitedForItsChecksWhileTheyFellSilentIsRefusedToo() {
    cluster.caches.forEach(cluster::kill);
    cluster.startWhatIsDown();
    world.runFor(ofSeconds(20));
    long lookups = cluster.total(Count.STORAGE_READS);
    var write = client.write(DOOR, REVOKED, Condition.ifPresent(), client.writeTimeout());
    world.runUntil(() -> cluster.total(Count.STORAGE_READS) > lookups, ofSeconds(2));
    cluster.database.extraNanos = ofMillis(100).toNanos();
    cluster.controllers.forEach(cluster::kill);

    assertThat(world.await(write)).isInstanceOf(WriteOutcome.Refused.class);
    assertThat(read(DOOR)).isEqualTo(GRANTED);
  }

  @Test
  void theReadersOfSuchKeysCostNoOtherKeyItsMiss() {
    List<Key> cold = IntStream.range(0, 10).mapToObj(i -> Key.of("cold-" + i)).toList();
    cold.forEach(key -> write(key, GRANTED));
    cluster.caches.forEach(cluster::kill);
    cluster.startWhatIsDown();
    world.runFor(ofSeconds(20));
    pauseControllers();
    List<Key> stuck = IntStream.range(0, 12).mapToObj(i -> Key.of("stuck-" + i)).toList();
    stuck.forEach(key -> client.write(key, REVOKED, Condition.always(), client.writeTimeout()));

    List<CompletableFuture<Versioned>> misses = new ArrayList<>();
    for (Key key : cold) {
      for (int reads = 0; reads < 800; reads++) {
        client.getAsync(stuck.get(reads % stuck.size()));
        world.runFor(ofMillis(1));
      }
      misses.add(client.getAsync(key));
    }
    world.runFor(ofSeconds(2));

    assertThat(misses).allMatch(miss -> miss.state() == Future.State.SUCCESS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void besideWritesInFlightEveryOtherKeyStaysAHitForAMinute(boolean killed) {
    // So many that each server has one.
    List<Key> stuck = IntStream.range(0, 48).mapToObj(i -> Key.of("stuck-" + i)).toList();
    List<Key> others = IntStream.range(0, 50).mapToObj(i -> Key.of("other-" + i)).toList();
    others.forEach(key -> write(key, GRANTED));
    pauseControllers();
    stuck.forEach(key -> client.write(key, REVOKED, Condition.always(), client.writeTimeout()));
    world.runFor(ofMillis(50));
    if (killed) {
      cluster.controllers.forEach(cluster::kill);
    }
    world.runFor(ofSeconds(1));

    for (int second = 0; second < 60; second++) {
      stuck.forEach(client::getAsync);
      others.forEach(key -> client.write(key, REVOKED, Condition.always(), client.writeTimeout()));
      world.runFor(ofSeconds(1));
      long hits = cluster.total(Count.HITS);
      assertThat(others).map(this::read).containsOnly(GRANTED);
      assertThat(cluster.total(Count.HITS) - hits).as("second %d", second).isEqualTo(others.size());
    }
    assertThatThrownBy(() -> read(stuck.getFirst())).hasMessageContaining(Gate.UNRECORDED);
  }

  @Test
  void anIdleServerRefusesAWriteASecondAfterTheyFellSilent() {
    pauseControllers();
    world.runFor(ofSeconds(1));

    assertThat(write(DOOR, REVOKED)).isInstanceOf(WriteOutcome.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 130, 260, 390})
  void andWithinHalfASecondWheneverThatIsAndItTakesWritesOnceTheyAreBack(int idleMillis) {
    world.runFor(ofMillis(idleMillis));
    pauseControllers();
    world.runFor(ofMillis(400));

    assertThat(write(DOOR, REVOKED)).isInstanceOf(WriteOutcome.Refused.class);
    assertThat(read(DOOR)).isEqualTo(GRANTED);

    cluster.controllers.forEach(name -> cluster.process(name).resume());
    world.runFor(ofSeconds(5));
    assertThat(write(DOOR, REVOKED)).isInstanceOf(WriteOutcome.Committed.class);
  }

  private void pauseControllers() {
    cluster.controllers.forEach(name -> cluster.process(name).pause());
  }

  private WriteOutcome write(Key key, Bytes value) {
    return world.await(client.write(key, value, Condition.always(), client.writeTimeout()));
  }

  private Bytes read(Key key) {
    return world.await(client.getAsync(key)).value();
  }
}
