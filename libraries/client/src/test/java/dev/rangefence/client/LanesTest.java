package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LanesTest {
  private static final Key KEY = Key.of("acl");

  private final FakeCluster cluster = new FakeCluster();
  private final SimWorld world = cluster.world;
  private final List<Loop> loops = List.of(cluster.app.newLoop(), cluster.app.newLoop());
  private final Shared shared =
      Shared.of(
          new ClientSettings(
              List.of(SimWorld.addressOf("a")),
              ofSeconds(5),
              ofSeconds(5),
              Copies.BOTH,
              1 << 20,
              SlabSource.NONE,
              64 << 20),
          cluster.app,
          LoopOwner.APPLICATION,
          false,
          List.of());
  private final RoutingClient client = RoutingClient.open(shared, loops.subList(0, 1));

  @BeforeEach
  void openASecondLane() {
    cluster.set(KEY, "granted");
    world.await(client.ready());
    shared.lanes().add(() -> client.newLane(loops.get(1)));
    shared.lanes().use(2);
    world.runFor(ofMillis(100));
  }

  private void awaitTurnOf(int lane) {
    while (!shared.lanes().forRead(loops.get(0).clock().nanos()).loop().equals(loops.get(lane))) {
      world.runFor(Duration.ofNanos(10_000));
    }
  }

  private Versioned readIn(int lane) {
    awaitTurnOf(lane);
    return world.await(client.getAsync(KEY));
  }

  private int laneThatCompletes(CompletableFuture<?> call) {
    return world.await(call.thenApply(done -> loops.get(0).inLoop() ? 0 : 1));
  }

  @Test
  void readsTakeBothLoopsAndWritesTheFirst() {
    for (int lane = 0; lane < 2; lane++) {
      awaitTurnOf(lane);
      assertThat(laneThatCompletes(client.getAsync(Key.of("new-" + lane)))).isEqualTo(lane);
      awaitTurnOf(lane);
      assertThat(laneThatCompletes(client.putAsync(KEY, Bytes.utf8("any")))).isZero();
    }
    assertThat(client.stats().queries()).isEqualTo(2);
  }

  @Test
  void oneCopyServesBothLanesUntilItsRecall() {
    readIn(0);
    readIn(1);
    readIn(0);
    readIn(1);
    assertThat(client.stats())
        .extracting(
            ClientStats::copies,
            ClientStats::sentWhole,
            ClientStats::revalidated,
            ClientStats::local)
        .containsExactly(1L, 1L, 1L, 2L);

    cluster.recall(KEY);
    world.runFor(ofMillis(10));
    cluster.set(KEY, "revoked");
    assertThat(readIn(0)).isEqualTo(cluster.get(KEY));
  }

  @Test
  void aLaneThatIsOutOfUseLetsItsLeasesLapse() {
    readIn(1);
    readIn(1);
    shared.lanes().use(1);
    for (int i = 0; i < 100; i++) {
      readIn(0);
      world.runFor(ofMillis(20));
    }

    assertThat(client.stats().revalidated()).as("once in each lane").isEqualTo(2);
    assertThat(cluster.heard(Request.Ping.class)).isNotEmpty();
  }

  @Test
  void aLaneThatIsBehindLeavesFurtherReadsToTheFirst() {
    awaitTurnOf(1);
    List<Key> keys = IntStream.range(0, 1000).mapToObj(i -> Key.of("key-" + i)).toList();
    List<CompletableFuture<Boolean>> inFirst = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      inFirst.add(client.getAllAsync(keys).thenApply(answers -> loops.get(0).inLoop()));
    }

    assertThat(world.await(inFirst.get(0))).isFalse();
    assertThat(world.await(inFirst.get(29))).isTrue();
  }

  @Test
  void noLoopOfTheClientMayBlock() {
    CompletableFuture<Throwable> thrown = new CompletableFuture<>();
    loops.get(1).execute(() -> thrown.complete(catchThrowable(client::requireMayBlock)));

    assertThat(world.await(thrown)).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void closingEndsTheReadsOfEveryLaneAndOpensNoMore() {
    awaitTurnOf(1);
    CompletableFuture<Versioned> open = client.getAsync(KEY);
    client.close();
    shared.lanes().add(() -> client.newLane(loops.get(1)));

    assertThat(open).isCompletedExceptionally();
    assertThat(shared.lanes().all()).hasSize(2);
  }
}
