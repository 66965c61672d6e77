package dev.rangefence.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole clients, before a server whose storage can answer 500 reads of four misses a second. */
class ReadOverloadTest {
  private static final int KEYS = 4;
  private static final int CAPACITY = 500;

  private final FakeCluster cluster = new FakeCluster();
  private final SimWorld world = cluster.world;
  private final FakeStorage storage = new FakeStorage(KEYS * CAPACITY);
  private final RangefenceClient client = newClient();
  private int keys;

  ReadOverloadTest() {
    cluster.storage = storage;
  }

  private RangefenceClient newClient() {
    return cluster.client(builder -> builder.copies(Copies.NONE).readMemoryBytes(256 << 20));
  }

  /** Reads of new keys, and how those have ended so far. */
  private final class Load {
    final RangefenceClient from;
    final String kind;
    final List<Long> answerMillis = new ArrayList<>();
    final List<Reason> failures = new ArrayList<>();
    Duration timeout = ofSeconds(5);

    Load(RangefenceClient from, String kind) {
      this.from = from;
      this.kind = kind;
    }

    CompletableFuture<?> read() {
      long startNanos = world.nowNanos();
      return from.getAllAsync(
              Stream.generate(() -> Key.of(kind + keys++)).limit(KEYS).toList(), timeout)
          .whenComplete((answers, failure) -> {
            if (failure == null) {
              answerMillis.add((world.nowNanos() - startNanos) / 1_000_000);
            } else {
              failures.add(((ReadException) Causes.unwrap(failure)).reason());
            }
          });
    }

    void readAgainAndAgain() {
      read().whenComplete((answers, failure) -> readAgainAndAgain());
    }

    void start(double timesCapacity, int seconds) {
      long perSecond = (long) (timesCapacity * CAPACITY);
      for (long i = 0; i < seconds * perSecond; i++) {
        world.after(i * 1_000_000_000 / perSecond, this::read);
      }
    }

    void offer(double timesCapacity, int seconds) {
      start(timesCapacity, seconds);
      world.runFor(ofSeconds(seconds));
    }

    void forget() {
      answerMillis.clear();
      failures.clear();
    }

    long millisAt(int percent) {
      return answerMillis.stream().sorted().toList().get((answerMillis.size() - 1) * percent / 100);
    }
  }

  @Test
  void aBurstWaitsItsTurn() {
    Load misses = new Load(client, FakeStorage.MISS);
    for (int i = 0; i < 4 * CAPACITY; i++) {
      misses.read();
    }
    world.runFor(ofSeconds(5));

    assertThat(misses.answerMillis).hasSize(4 * CAPACITY);
  }

  @Test
  void aSpikeOfThreeTimesTheLoadCostsTimeAndNoRead() {
    Load misses = new Load(client, FakeStorage.MISS);
    misses.offer(0.7, 1);
    misses.offer(2.1, 2);
    misses.offer(0.7, 10);

    assertThat(misses.failures).isEmpty();
  }

  @Test
  void aServerThatStartsColdCostsTimeAndNoRead() {
    Load misses = new Load(client, FakeStorage.MISS);
    storage.keysPerSecond /= 10;
    misses.offer(0.5, 3);
    storage.keysPerSecond *= 10;
    misses.offer(0.5, 6);

    assertThat(misses.failures).isEmpty();
    assertThat(misses.answerMillis.get(misses.answerMillis.size() - 1)).isLessThan(10);
  }

  @Test
  void answersThatAreSlowWithoutAQueueCostNoRead() {
    Load misses = new Load(client, FakeStorage.MISS);
    misses.offer(0.5, 1);
    storage.delay = ofMillis(400);
    misses.offer(0.5, 20);

    assertThat(misses.failures).isEmpty();
  }

  @Test
  void aReadWithAShortTimeoutGetsNoOtherRefused() {
    Load misses = new Load(client, FakeStorage.MISS);
    for (int i = 0; i < CAPACITY; i++) {
      misses.timeout = i == CAPACITY / 2 ? ofMillis(1) : ofSeconds(5);
      misses.read();
    }
    misses.offer(0.5, 6);

    assertThat(misses.failures).hasSize(1);
  }

  /** The smaller the surplus, the longer it passes for a spike, whose reads wait their turn. */
  @ParameterizedTest
  @CsvSource({"1.5, 16", "2, 11", "4, 6"})
  void aLastingOverloadCostsOnlyTheSurplusAndLeavesNoTrace(
      double timesCapacity, int quickFromSecond) {
    Load misses = new Load(client, FakeStorage.MISS);
    misses.offer(timesCapacity, 6);
    for (int second = 6; second <= 16; second += 5) {
      misses.forget();
      misses.offer(timesCapacity, 5);

      assertThat(misses.answerMillis).hasSizeGreaterThan(5 * CAPACITY * 95 / 100);
      assertThat(misses.millisAt(99)).isLessThan(4000);
      assertThat(misses.failures).allMatch(Reason.OVERLOADED::equals);
      if (second >= quickFromSecond) {
        assertThat(misses.millisAt(100)).isLessThan(200);
        assertThat(misses.failures).isNotEmpty();
      }
    }

    misses.offer(0.5, 6);
    Load later = new Load(client, FakeStorage.MISS);
    later.offer(0.9, 2);
    assertThat(later.failures).isEmpty();
    assertThat(later.millisAt(100)).isLessThan(10);
  }

  @Test
  void aCallerWhoWouldRatherFailEarlyIsRefusedWithinATickOfItsTimeout() {
    new Load(client, FakeStorage.MISS).start(4, 8);
    world.runFor(ofSeconds(6));
    Load hasty = new Load(client, FakeStorage.MISS);
    hasty.timeout = ofMillis(4);
    for (int reads = 1; reads <= 40; reads++) {
      hasty.read();
      world.runFor(ofMillis(25));
      assertThat(hasty.failures.size() + hasty.answerMillis.size()).isEqualTo(reads);
    }

    assertThat(hasty.failures).isNotEmpty().containsOnly(Reason.OVERLOADED);
  }

  @Test
  void callersWhoTryAgainAtOnceDoNotKeepAnOverloadGoing() {
    new Load(client, FakeStorage.MISS).offer(4, 6);
    Load callers = new Load(client, FakeStorage.MISS);
    for (int caller = 0; caller < 100; caller++) {
      callers.readAgainAndAgain();
    }
    world.runFor(ofSeconds(6));
    callers.forget();
    world.runFor(ofSeconds(2));

    assertThat(callers.answerMillis).hasSizeGreaterThan(2 * CAPACITY * 95 / 100);
    assertThat(callers.failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {FakeStorage.MISS, FakeStorage.SHED})
  void theSameClientsHitsGoOnBesideAFloodOf(String kind) {
    Load hits = new Load(client, "hit");
    new Load(client, kind).start(4, 8);
    hits.offer(0.1, 8);

    assertThat(hits.answerMillis).hasSize(8 * CAPACITY / 10);
    assertThat(hits.millisAt(100)).isLessThan(10);
  }

  @Test
  void oneStorageGroupThatShedsAllHoldsUpNoOtherGroupsMisses() {
    Load misses = new Load(client, FakeStorage.MISS);
    new Load(client, FakeStorage.SHED).start(1, 8);
    misses.offer(0.5, 8);

    assertThat(misses.failures).isEmpty();
    assertThat(misses.millisAt(100)).isLessThan(10);
  }

  @Test
  void aLargeFloodStaysInTheClientOnlyWhileNextToNoReadIsAHit() {
    Load misses = new Load(client, FakeStorage.MISS);
    misses.offer(8, 1);
    cluster.heard.clear();
    misses.offer(8, 1);
    assertThat(cluster.heard(Request.Read.class).mapToInt(read -> read.asks().size()).sum())
        .isLessThan(8 * CAPACITY * KEYS / 3);

    Load hits = new Load(client, "hit");
    misses.start(7, 2);
    hits.offer(1, 1);
    Load later = new Load(client, "hit");
    later.offer(1, 1);
    assertThat(later.answerMillis).hasSize(CAPACITY);
  }

  @Test
  void aLightClientFailsNoReadBesideAGreedyOne() {
    Load light = new Load(newClient(), FakeStorage.MISS);
    new Load(client, FakeStorage.MISS).start(4, 10);
    light.offer(0.05, 10);

    assertThat(light.failures).isEmpty();
    assertThat(light.millisAt(99)).isLessThan(500);
  }

  @Test
  void aFullQueueRefusesItsOldestAndSaysWhoseItIs() {
    RangefenceClient small = cluster.client(builder -> builder.readMemoryBytes(1));
    List<CompletableFuture<?>> reads = new ArrayList<>();
    while (reads.stream().noneMatch(CompletableFuture::isDone)) {
      for (int i = 0; i < 100; i++) {
        reads.add(small.getAsync(Key.of(FakeStorage.SHED + "k".repeat(4000) + keys++)));
      }
      world.runFor(ofMillis(10));
    }

    assertThat(reads.get(reads.size() - 1)).isNotDone();
    assertThat(reads.stream().filter(CompletableFuture::isDone).findFirst().orElseThrow())
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("this client's queue is full: a:7000");
  }
}
