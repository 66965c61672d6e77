package dev.rangefence.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With no server, a read of a fronted key soon leaves its caller to ask SQL. */
class BlackoutTest {
  private static final Key FRONTED = Key.of("sql/acl/1");
  private static final List<String> SERVERS = List.of("a", "b", "c");

  private final FakeCluster cluster = new FakeCluster();
  private final SimWorld world = cluster.world;
  private final RangefenceClient client = cluster.client(builder -> builder.copies(Copies.NONE));

  private void crashAll() {
    SERVERS.stream().map(cluster::process).forEach(SimProcess::crash);
  }

  private Duration timeToFail(RangefenceClient reader) {
    long startNanos = world.nowNanos();
    Throwable thrown = world.await(reader.getAsync(FRONTED).handle((value, error) -> error));
    assertThat(thrown instanceof ReadException ? thrown : thrown.getCause())
        .isInstanceOfSatisfying(
            ReadException.class, it -> assertThat(it.reason()).isEqualTo(Reason.UNAVAILABLE));
    return Duration.ofNanos(world.nowNanos() - startNanos);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsFailAtOnceAfterTheFirstSecondAndReturnWithAServer(boolean silent) {
    if (silent) {
      SERVERS.forEach(name -> cluster.process(name).pause());
    } else {
      crashAll();
    }
    assertThat(timeToFail(client)).isBetween(Duration.ofSeconds(1), Duration.ofMillis(2500));
    for (int n = 0; n < 300; n++) {
      world.runFor(Duration.ofMillis(100));
      assertThat(timeToFail(client)).as("read %d", n).isLessThan(Duration.ofMillis(5));
    }

    crashAll();
    SERVERS.forEach(cluster::start);
    for (int n = 0; n < 30; n++) {
      world.runFor(Duration.ofMillis(100));
      client.getAsync(FRONTED).exceptionally(error -> null).isDone();
    }
    assertThat(world.await(client.getAsync(FRONTED)).found()).isFalse();
  }

  @Test
  void aClientThatHasNeverReachedAServerFailsAsSoon() {
    crashAll();
    RangefenceClient late =
        RangefenceClient.builder(List.of(SimWorld.addressOf("a")))
            .loop(cluster.app.loop())
            .network(cluster.app)
            .build();
    assertThat(timeToFail(late)).isBetween(Duration.ofSeconds(1), Duration.ofMillis(1500));
    assertThat(timeToFail(late)).isLessThan(Duration.ofMillis(5));
  }

  @Test
  void aReadLongAfterAnOutageIsNotFailedForIt() {
    crashAll();
    timeToFail(client);
    world.runFor(Duration.ofSeconds(5));
    SERVERS.forEach(cluster::start);
    world.runFor(Duration.ofSeconds(60));
    assertThat(world.await(client.getAsync(FRONTED)).found()).isFalse();
  }

  @Test
  void anOrdinaryKeyWaitsForAServer() {
    crashAll();
    CompletableFuture<Versioned> read = client.getAsync(Key.of("own/1"));
    timeToFail(client);
    world.runFor(Duration.ofSeconds(1));
    SERVERS.forEach(cluster::start);
    assertThat(world.await(read).found()).isFalse();
  }
}
