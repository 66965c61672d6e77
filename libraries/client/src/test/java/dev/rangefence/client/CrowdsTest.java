package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Many reads of one key in one client, while its value is on its way. */
class CrowdsTest {
  private static final Key KEY = Key.of("hot");
  private static final int BYTES = 20_000;

  private final FakeCluster cluster = new FakeCluster();
  private final SimWorld world = cluster.world;
  private RangefenceClient client;

  private void beginAFetchWhoseAnswerIsHeld(Copies copies) {
    client = cluster.client(builder -> builder.copies(copies));
    cluster.set(KEY, "o".repeat(BYTES));
    world.await(client.getAsync(Key.of("another")));
    cluster.heard.clear();
    world.wires().hold("a", "app");
    readInTurns(1);
  }

  private List<CompletableFuture<Versioned>> readInTurns(int times) {
    List<CompletableFuture<Versioned>> reads = new ArrayList<>();
    for (int i = 0; i < times; i++) {
      reads.add(client.getAsync(KEY));
      world.runFor(ofMillis(1));
    }
    return reads;
  }

  private void assertAllGetTheLatest(List<CompletableFuture<Versioned>> reads) {
    reads.forEach(read -> assertThat(world.await(read)).isEqualTo(cluster.get(KEY)));
  }

  private int keysAsked() {
    return cluster.heard(Request.Read.class).mapToInt(read -> read.asks().size()).sum();
  }

  @Test
  void theValueTravelsOnceAndAllFollowersConfirmItTogether() {
    beginAFetchWhoseAnswerIsHeld(Copies.BOTH);
    List<CompletableFuture<Versioned>> followers = readInTurns(10);
    world.wires().heal();

    assertAllGetTheLatest(followers);
    assertThat(keysAsked()).isEqualTo(2);
    assertThat(client.stats().valueBytesReceived()).isEqualTo(BYTES);
  }

  @Test
  void anAnswerWithALeaseServesItsFollowers() {
    cluster.offersLeases = true;
    beginAFetchWhoseAnswerIsHeld(Copies.BOTH);
    List<CompletableFuture<Versioned>> followers = readInTurns(10);
    world.wires().heal();

    assertAllGetTheLatest(followers);
    assertThat(keysAsked()).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"REVALIDATE", "LEASE", "BOTH"})
  void aFollowerSeesAWriteThatCameBetweenTheAnswerAndItsOwnStart(Copies copies) {
    beginAFetchWhoseAnswerIsHeld(copies);
    cluster.set(KEY, "n".repeat(BYTES));
    List<CompletableFuture<Versioned>> followers = readInTurns(10);
    world.wires().heal();

    assertAllGetTheLatest(followers);
    assertThat(keysAsked()).isEqualTo(2);
  }

  @Test
  void aLeaseThatRanOutOnItsWayServesNoFollower() {
    cluster.offersLeases = true;
    cluster.leaseTime = ofMillis(5);
    client = cluster.client(builder -> builder.copies(Copies.BOTH));
    world.runFor(FakeCluster.LEASE.multipliedBy(2));
    world.wires().hold("a", "app");
    readInTurns(10);
    cluster.set(KEY, "new");
    List<CompletableFuture<Versioned>> followers = readInTurns(1);
    world.wires().heal();

    assertAllGetTheLatest(followers);
  }

  @Test
  void followersOutliveTheLinkOfTheirFetch() {
    beginAFetchWhoseAnswerIsHeld(Copies.BOTH);
    List<CompletableFuture<Versioned>> followers = readInTurns(10);
    world.wires().reset("app", "a");
    world.wires().heal();

    assertAllGetTheLatest(followers);
  }

  @Test
  void noReadIsPassedOnFromFetchToFetch() {
    beginAFetchWhoseAnswerIsHeld(Copies.REVALIDATE);
    cluster.set(KEY, "worth following".repeat(5000));
    world.wires().heal();
    world.wires().delay("a", "app", ofMillis(8));
    List<CompletableFuture<Versioned>> reads = new ArrayList<>();
    for (int millis = 0; millis < 500; millis++) {
      reads.addAll(readInTurns(1));
      assertThat(reads.subList(0, Math.max(0, millis - 20))).allMatch(CompletableFuture::isDone);
    }
  }
}
