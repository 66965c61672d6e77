package dev.rangefence.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Clock;
import dev.rangefence.net.internal.SystemClock;
import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class CopyTableTest {
  private static final int KEYS = 40_000;
  private static final int ROOM_FOR = KEYS / 200;
  private static final Clock CLOCK = SystemClock.INSTANCE;
  private static final Versioned VALUE = value(20_000, 1);

  private final Key[] keys =
      IntStream.range(0, KEYS).mapToObj(i -> Key.of("key-" + i)).toArray(Key[]::new);
  private final double[] zipf = new double[KEYS];
  private final SplittableRandom draws = new SplittableRandom(1);
  private final CopyTable table =
      new CopyTable(Copies.BOTH, (long) ROOM_FOR * Copy.sizeBytes(keys[KEYS - 1], VALUE.length()));

  CopyTableTest() {
    Arrays.setAll(zipf, rank -> Math.pow(rank + 1, -0.99));
    Arrays.parallelPrefix(zipf, Double::sum);
  }

  private static Versioned value(int bytes, long version) {
    return new Versioned(Bytes.wrap(new byte[bytes]), new Version(version));
  }

  private static void learn(CopyTable table, Key key, Versioned answer, LeaseTerm granted) {
    boolean held = table.find(key) != null;
    float earlierReads = held ? 0 : table.countMiss(key.hashCode());
    if (held || table.mayAdmit(answer.length(), earlierReads)) {
      table.learn(
          key,
          answer.version().value(),
          answer.value(),
          earlierReads,
          0,
          new Source(1, 1),
          granted);
    }
  }

  /** The share of reads that find a copy, as a fraction of what holding the top keys would give. */
  private double shareOfIdeal(int reads, int hottest) {
    int held = 0;
    for (int i = 0; i < reads; i++) {
      int rank = -Arrays.binarySearch(zipf, draws.nextDouble() * zipf[KEYS - 1]) - 1;
      Key key = keys[(hottest + rank) % KEYS];
      held += table.find(key) == null ? 0 : 1;
      learn(table, key, VALUE, null);
    }
    return (double) held / reads / (zipf[ROOM_FOR - 1] / zipf[KEYS - 1]);
  }

  /** Keeping the most recently read keys would reach about three quarters. */
  @Example
  void itHoldsNearlyTheBestKeysAndFindsThemAgainAfterAShift() {
    shareOfIdeal(20_000, 0);
    // Long enough for the counts to be rescaled several times.
    assertThat(shareOfIdeal(1_000_000, 0)).isGreaterThan(0.96);

    shareOfIdeal(10_000, KEYS / 2);
    assertThat(shareOfIdeal(50_000, KEYS / 2)).isGreaterThan(0.95);
  }

  @Example
  void readingManyKeysOnceDoesNotPushOutTheHotOnes() {
    shareOfIdeal(20_000, 0);
    for (int i = 0; i < 10 * ROOM_FOR; i++) {
      learn(table, Key.of("once-" + i), VALUE, null);
    }

    assertThat(Arrays.copyOf(keys, ROOM_FOR / 4)).allMatch(key -> table.find(key) != null);
  }

  @Example
  void whereCopiesDoNotPayFewAreMadeAndHotKeysStillGetIn() {
    int made = 0;
    for (int i = 0; i < 200_000; i++) {
      Key key = keys[draws.nextInt(KEYS / 4)];
      boolean held = table.find(key) != null;
      learn(table, key, VALUE, null);
      made += i >= 100_000 && !held && table.find(key) != null ? 1 : 0;
    }
    assertThat(made).isLessThan(3000);

    shareOfIdeal(20_000, KEYS / 2);
    assertThat(shareOfIdeal(50_000, KEYS / 2)).isGreaterThan(0.9);
  }

  @Property(tries = 50)
  void theLimitHoldsAndTheAccountIsExact(
      @ForAll @IntRange(max = 300_000) int limitBytes, @ForAll Random random) {
    CopyTable small = new CopyTable(Copies.BOTH, limitBytes);
    for (int i = 0; i < 3000; i++) {
      int bytes = random.nextInt(1 << random.nextInt(15));
      learn(small, keys[random.nextInt(1 + random.nextInt(500))], value(bytes, 1 + i), null);
      assertThat(small.usedBytes()).isBetween(0L, (long) limitBytes);
    }

    assertThat(
            Arrays.stream(keys).map(small::find).mapToLong(c -> c == null ? 0 : c.sizeBytes).sum())
        .isEqualTo(small.usedBytes());
  }

  /**
   * One thread plays the loop: it recalls, lets the write commit, takes in a late unleased answer
   * with the old version, and then a new grant. A reader may miss, but never sees an old version.
   */
  @Example
  void aReaderOnAnotherThreadNeverSeesARecalledVersion() {
    Key one = keys[0];
    LeaseTerm endless = new LeaseTerm(CLOCK.nanos() + (1L << 60), Long.MAX_VALUE);
    AtomicLong committed = new AtomicLong(1);
    learn(table, one, value(1, 1), endless);
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              for (int hits = 0; hits < 200_000; ) {
                long atLeast = committed.get();
                Copy answer = table.findLeased(one, CLOCK.nanos(), CLOCK.wallMillis());
                if (answer != null) {
                  assertThat(answer.version()).isGreaterThanOrEqualTo(atLeast);
                  hits++;
                }
              }
            },
            task -> new Thread(task).start());
    while (!reader.isDone()) {
      table.recall(one.hashCode());
      long version = committed.incrementAndGet();
      learn(table, one, value(1, version), endless);
      learn(table, one, value(1, version - 1), null);
      learn(table, one, value(1, version), endless);
    }
    reader.join();
  }
}
