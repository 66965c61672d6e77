package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimWorld;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Server a owns every key, and is slow for too short a time to be taken for silent. */
class SecondReadsTest {
  private static final Key X = Key.of("x");

  private final FakeCluster cluster = new FakeCluster();
  private final SimWorld world = cluster.world;
  private final RangefenceClient client = cluster.client(builder -> builder.copies(Copies.NONE));

  @BeforeEach
  void warmUp() {
    cluster.set(X, "ex");
    world.runFor(ofMillis(10));
    world.await(client.getAsync(X));
  }

  @Test
  void theDeputyAnswersForASlowOwnerAndThenAtOnceUntilThatCatchesUp() {
    cluster.process("a").pause();
    CompletableFuture<Versioned> first = client.getAsync(X);
    world.runUntil(first::isDone, ofMillis(55));
    CompletableFuture<Versioned> second = client.getAsync(X);
    world.runUntil(second::isDone, ofMillis(3));
    assertThat(first.join()).isEqualTo(second.join()).isEqualTo(cluster.get(X));

    cluster.process("a").resume();
    world.runFor(ofMillis(3));
    world.await(client.getAsync(X));
    assertThat(keysAtDeputies()).isEqualTo(2);
  }

  @Test
  void aQuickOwnerIsAskedAlone() {
    world.wires().delay("app", "a", ofMillis(5));
    for (int i = 0; i < 500; i++) {
      world.await(client.getAsync(X));
    }
    assertThat(keysAtDeputies()).isZero();
  }

  @Test
  void anOwnerThatStaysSlowCostsItsDeputiesOneKeyInTwenty() {
    int reads = 20_000;
    readThroughStutters(reads);
    assertThat(keysAtDeputies()).isBetween(reads / 25, 256 + reads / 20);
  }

  private void readThroughStutters(int reads) {
    for (int i = 0; i < reads; i++) {
      if (i % 1000 == 0) {
        cluster.process("a").resume();
        world.runFor(ofMillis(2));
        cluster.process("a").pause();
      }
      client.getAsync(Key.of("key-" + i));
      world.runFor(ofMillis(1).dividedBy(10));
    }
  }

  @Test
  void deputiesThatDoNotAnswerFirstAreAskedForOneKeyIn200() {
    cluster.refusing.put("b", Refusal.UNAVAILABLE);
    cluster.refusing.put("c", Refusal.UNAVAILABLE);
    readThroughStutters(20_000);
    assertThat(keysAtDeputies()).isBetween(256, 256 + 20_000 / 200);
  }

  @Test
  void anOwnerIsComplainedOfOnlyOnceItHasBeenSilentForASecond() {
    for (int stall = 0; stall < 5; stall++) {
      readWithOwnerPaused(900);
      cluster.process("a").resume();
      world.runFor(ofMillis(5));
    }
    assertThat(keysAtDeputies()).isGreaterThan(50);
    assertThat(cluster.heard(Request.Complaint.class)).isEmpty();

    readWithOwnerPaused(4000);
    assertThat(cluster.heard(Request.Complaint.class).mapToInt(Request.Complaint::keys).sum())
        .isBetween(250, 400);
  }

  /** A barred server has no keys, so nothing tells a client that it works again. */
  @Test
  void anOutageThatNobodyHasMetForLongCountsForNothing() {
    readWithOwnerPaused(2000);
    world.runFor(ofSeconds(30));
    long complaints = cluster.heard(Request.Complaint.class).count();

    readWithOwnerPaused(500);

    assertThat(complaints).isPositive();
    assertThat(cluster.heard(Request.Complaint.class).count()).isEqualTo(complaints);
  }

  private void readWithOwnerPaused(int millis) {
    cluster.process("a").pause();
    for (int i = 0; i < millis / 10; i++) {
      client.getAsync(X);
      world.runFor(ofMillis(10));
    }
  }

  @Test
  void aDeputiesRefusalDoesNotFailWhatTheOwnerThenAnswers() {
    cluster.refusing.put("b", Refusal.STORAGE_ERROR);
    cluster.refusing.put("c", Refusal.STORAGE_ERROR);
    cluster.process("a").pause();
    CompletableFuture<Versioned> read = client.getAsync(X);
    world.runFor(ofMillis(100));
    cluster.process("a").resume();

    assertThat(world.await(read)).isEqualTo(cluster.get(X));
    assertThat(keysAtDeputies()).isEqualTo(1);
  }

  private int keysAtDeputies() {
    return cluster
        .heard(Request.Read.class)
        .filter(Request.Read::deputy)
        .mapToInt(read -> read.asks().size())
        .sum();
  }
}
