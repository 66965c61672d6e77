package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Many reads of one key, which begin while its value is on its way. */
class CrowdsTest {
  private static final Key HOT = Key.of("hot");
  private static final int LENGTH = 80_000;

  private final FakeCluster cluster = new FakeCluster();
  private final SimWorld world = cluster.world;

  private void set(char letter, int length) {
    cluster.set(HOT, String.valueOf(letter).repeat(length));
    world.runFor(ofMillis(10));
  }

  /** Reads for 100 ms, in which the owner's replies are held. */
  private List<CompletableFuture<Versioned>> gather(RangefenceClient client) {
    world.wires().hold("a", "app");
    List<CompletableFuture<Versioned>> reads = new ArrayList<>();
    while (reads.size() < 100) {
      reads.add(client.getAsync(HOT));
      world.runFor(ofMillis(1));
    }
    return reads;
  }

  private List<Versioned> release(List<CompletableFuture<Versioned>> reads) {
    world.wires().heal();
    return reads.stream().map(world::await).toList();
  }

  @ParameterizedTest
  @CsvSource({
    "NONE,80000",
    "REVALIDATE,80000",
    "LEASE,80000",
    "BOTH,80000",
    "NONE,2000000",
    "BOTH,2000000"
  })
  void aNewKeyCrossesTheNetworkOnceAndNoBackupIsAsked(Copies copies, int length) {
    RangefenceClient client = cluster.client(builder -> builder.copies(copies));
    set('a', length);

    assertThat(release(gather(client))).containsOnly(cluster.get(HOT));
    assertThat(client.stats().valueBytesReceived()).isEqualTo(length);
    assertThat(cluster.heard(Request.Read.class)).hasSize(2).noneMatch(Request.Read::backup);
  }

  @Test
  void soDoesTheNewValueOfAKeyThatHasACopy() {
    RangefenceClient client = cluster.client(builder -> builder);
    set('a', LENGTH);
    world.await(client.getAsync(HOT));
    set('b', LENGTH);

    assertThat(release(gather(client))).containsOnly(cluster.get(HOT));
    assertThat(client.stats().valueBytesReceived()).isEqualTo(2 * LENGTH);
  }

  @Test
  void aLeaseAnswersTheFollowersWithNoFurtherMessage() {
    RangefenceClient client = cluster.client(builder -> builder);
    cluster.offersLeases = true;
    set('a', LENGTH);

    assertThat(release(gather(client))).containsOnly(cluster.get(HOT));
    assertThat(cluster.heard(Request.Read.class)).hasSize(1);
    assertThat(client.stats().local()).isEqualTo(99);
  }

  @ParameterizedTest
  @EnumSource(Copies.class)
  void aFollowerSeesAWriteThatTheAnswerOnItsWayHasMissed(Copies copies) {
    RangefenceClient client = cluster.client(builder -> builder.copies(copies));
    set('a', LENGTH);
    world.wires().hold("a", "app");
    CompletableFuture<Versioned> first = client.getAsync(HOT);
    world.runFor(ofMillis(5));
    set('b', LENGTH);
    CompletableFuture<Versioned> follower = client.getAsync(HOT);
    world.runFor(ofMillis(1));

    assertThat(release(List.of(first, follower)))
        .map(answer -> answer.value().toUtf8().charAt(0))
        .containsExactly('a', 'b');
  }

  @Test
  void norDoesItTakeAnAnswerWhoseLeaseHasRunOutOnTheWay() {
    RangefenceClient client = cluster.client(builder -> builder);
    world.runFor(ofSeconds(1));
    cluster.offersLeases = true;
    cluster.leaseTime = ofMillis(10);
    set('a', LENGTH);
    world.wires().hold("a", "app");
    CompletableFuture<Versioned> first = client.getAsync(HOT);
    world.runFor(ofMillis(12));
    cluster.set(HOT, "new");
    CompletableFuture<Versioned> follower = client.getAsync(HOT);
    world.runFor(ofMillis(1));

    assertThat(release(List.of(first, follower))).endsWith(cluster.get(HOT));
  }

  /** Snapshots that confirm the key leave no fetch to follow, so new ones keep overlapping. */
  @ParameterizedTest
  @EnumSource(Copies.class)
  void noReadOfARewrittenKeyIsPassedFromFetchToFetch(Copies copies) {
    RangefenceClient client = cluster.client(builder -> builder.copies(copies));
    Key hot = Key.of(FakeStorage.MISS + "-hot");
    Key other = Key.of(FakeStorage.MISS + "-other");
    Duration roundTrip = ofMillis(30);
    cluster.storage = new FakeStorage(1_000_000);
    cluster.storage.delay = roundTrip;
    cluster.leaseTime = Duration.ZERO;
    List<Long> tookNanos = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      cluster.set(hot, String.valueOf(i).repeat(5000));
      cluster.set(other, "v" + i);
      long startNanos = world.nowNanos();
      client.getAsync(hot).thenRun(() -> tookNanos.add(world.nowNanos() - startNanos));
      client.getAllAsync(List.of(hot, other), ofMillis(100));
      world.runFor(ofMillis(1));
    }
    world.runFor(ofSeconds(1));

    assertThat(client.stats().secondRounds()).isGreaterThan(100);
    assertThat(tookNanos).hasSize(1000);
    assertThat(Duration.ofNanos(Collections.max(tookNanos))).isLessThan(roundTrip.multipliedBy(3));
  }

  @Test
  void followersLeaveAPausedOwnerWithin250MsAndCostItsBackupOneTransfer() {
    RangefenceClient client = cluster.client(builder -> builder);
    set('a', LENGTH);
    List<CompletableFuture<Versioned>> reads = gather(client);
    world.runFor(ofMillis(150));

    assertThat(reads).allMatch(read -> cluster.get(HOT).equals(read.getNow(null)));
    assertThat(client.stats().valueBytesReceived()).isEqualTo(LENGTH);
  }

  @Test
  void followersOutliveAReadWhoseAnswerNeverComes() {
    RangefenceClient client = cluster.client(builder -> builder);
    set('a', LENGTH);
    cluster.refusing.put("a", Refusal.UNAVAILABLE);
    cluster.refusing.put("b", Refusal.UNAVAILABLE);
    cluster.refusing.put("c", Refusal.UNAVAILABLE);
    cluster.refusalsTake = ofSeconds(60);
    client.getAllAsync(List.of(HOT), ofMillis(50));
    world.runFor(ofMillis(5));
    CompletableFuture<Versioned> follower = client.getAsync(HOT);
    cluster.refusing.remove("a");

    assertThat(world.await(follower)).isEqualTo(cluster.get(HOT));
  }
}
