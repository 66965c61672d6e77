package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.copies.HeapShare;
import dev.rangefence.core.Address;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  private static final Duration LIMIT = ofSeconds(3);
  private static final List<Address> SEEDS = List.of(SimWorld.addressOf("a"));

  private final FakeCluster cluster = new FakeCluster();
  private final SimWorld world = cluster.world;

  private Duration timeToBeReady(CompletableFuture<Void> rehearsal) {
    WarmUp.Plan plan = new WarmUp.Plan(LIMIT, servers -> rehearsal);
    ClientSettings settings =
        new ClientSettings(
            SEEDS,
            ofSeconds(1),
            ofSeconds(1),
            Copies.NONE,
            OptionalLong.empty(),
            HeapShare.ofEmptyHeap(),
            1 << 20,
            0,
            plan,
            true);
    return timeOf(new RoutingClient(settings, cluster.app, cluster.app.loop(), () -> {}).ready());
  }

  private Duration timeOf(CompletableFuture<Void> future) {
    long startNanos = world.nowNanos();
    world.await(future);
    return Duration.ofNanos(world.nowNanos() - startNanos);
  }

  @Test
  void opensALinkToEveryServerAndAsksForNoKey() {
    assertThat(timeToBeReady(completedFuture(null))).isLessThan(ofMillis(100));
    world.runFor(ofMillis(10));

    assertThat(cluster.heard).extracting(FakeCluster.Heard::server).contains("a", "b", "c");
    assertThat(cluster.heard(Request.Read.class)).isEmpty();
  }

  @Test
  void doesNotWaitOutItsLimitForASilentServer() {
    cluster.process("c").pause();

    assertThat(timeToBeReady(completedFuture(null))).isLessThan(LIMIT.dividedBy(2));
  }

  @Test
  void endsASlowRehearsalAtItsLimitAndSucceeds() {
    CompletableFuture<Void> rehearsal = new CompletableFuture<>();

    assertThat(timeToBeReady(rehearsal)).isCloseTo(LIMIT, ofMillis(200));
    assertThat(rehearsal).isDone();
  }

  @Test
  void aRehearsalAtServersWithNoStandInEndsEarlyAndReachesNoData() {
    RangefenceClient scratch =
        RangefenceClient.builder(SEEDS)
            .loop(cluster.app.loop())
            .network(Rehearsal.toStandIns(cluster.app, SEEDS, 0))
            .build();

    assertThat(timeOf(Rehearsal.start(scratch, cluster.app.loop()))).isLessThan(ofMillis(1100));
    assertThat(cluster.heard).isEmpty();
  }
}
