package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.Condition;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.store.history.Gate;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients of a cluster on a database see while the controllers are silent (H7, H8). */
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
  void aWriteIsRefusedWithItsCauseAndItsKeyKeepsItsValue() {
    cluster.controllers.forEach(cluster::kill);
    world.runFor(ofMillis(50));

    assertThat(write(DOOR, REVOKED))
        .isInstanceOf(WriteOutcome.Refused.class)
        .asString()
        .contains(Gate.UNRECORDED);

    cluster.startWhatIsDown();
    world.runFor(ofSeconds(5));
    assertThat(read(DOOR)).isEqualTo(GRANTED);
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
    cluster.startWhatIsDown();
    world.runFor(ofSeconds(10));
    assertThat(read(DOOR)).isEqualTo(GRANTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hitsLastForTheTermThenEveryReadFailsWithItsCauseUntilTheyAreBack(boolean killed) {
    pauseControllers();
    if (killed) {
      cluster.controllers.forEach(cluster::kill);
    }
    world.runFor(ofSeconds(1));
    long hits = cluster.total(Count.HITS);
    assertThat(read(DOOR)).isEqualTo(GRANTED);
    assertThat(cluster.total(Count.HITS)).isEqualTo(hits + 1);

    world.runFor(ofSeconds(2));
    assertThatThrownBy(() -> read(DOOR)).hasMessageContaining(Gate.UNRECORDED);
    assertThatThrownBy(() -> read(Key.of("cold"))).hasMessageContaining(Gate.UNRECORDED);

    cluster.startWhatIsDown();
    cluster.controllers.forEach(name -> cluster.process(name).resume());
    world.runFor(ofSeconds(5));
    assertThat(read(DOOR)).isEqualTo(GRANTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1930, 1650})
  void aRefusedWriteIsNotSentAgainSoLateThatAShortStallLeavesItUnknown(int stallFromMillis) {
    pauseControllers();
    world.runFor(ofSeconds(3));
    List<CompletableFuture<WriteOutcome>> writes =
        IntStream.range(0, 100)
            .mapToObj(
                i -> client.write(Key.of("key-" + i), REVOKED, Condition.always(), ofSeconds(2)))
            .toList();
    world.runFor(ofMillis(stallFromMillis));

    cluster.caches.forEach(name -> cluster.process(name).pause());

    assertThat(writes)
        .map(each -> (Object) world.await(each))
        .hasOnlyElementsOfType(WriteOutcome.Refused.class);
  }

  @Test
  void anIdleServerRefusesAWriteASecondAfterTheyFellSilent() {
    pauseControllers();
    world.runFor(ofSeconds(1));

    assertThat(write(DOOR, REVOKED)).isInstanceOf(WriteOutcome.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 130, 260, 390})
  void writesAreRefusedWithinHalfASecondOfTheirSilenceAndTakenOnceTheyAreBack(int idleMillis) {
    world.runFor(ofMillis(idleMillis));
    pauseControllers();
    world.runFor(ofMillis(400));

    assertThat(write(DOOR, REVOKED)).isInstanceOf(WriteOutcome.Refused.class);

    cluster.controllers.forEach(name -> cluster.process(name).resume());
    world.runFor(ofSeconds(5));
    assertThat(read(DOOR)).isEqualTo(GRANTED);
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
