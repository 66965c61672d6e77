package dev.rangefence.client.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Copies;
import dev.rangefence.client.ValueReader;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.time.Clock;
import dev.rangefence.net.internal.SystemClock;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  private final HeapShare share = HeapShare.ofEmptyHeap();
  private final SlabPool pool = share.slabs();
  private final CopyTable table =
      tableOf((long) ROOM_FOR * CopyShard.sizeBytes(keys[KEYS - 1].length(), VALUE.length()));

  CopyTableTest() {
    Arrays.setAll(zipf, rank -> Math.pow(rank + 1, -0.99));
    Arrays.parallelPrefix(zipf, Double::sum);
  }

  private CopyTable tableOf(long bytes) {
    return new CopyTable(Copies.BOTH, new Room(share, OptionalLong.of(bytes)));
  }

  private static Versioned value(int bytes, long version) {
    return new Versioned(Bytes.wrap(new byte[bytes]), new Version(version));
  }

  /** Its bytes and its length both depend on the version. */
  private static Versioned telling(long version) {
    return new Versioned(
        Bytes.utf8((version + ",").repeat((int) (version % 7) * (version % 2 == 0 ? 1 : 200))),
        new Version(version));
  }

  private static int guess(CopyTable table, Key key) {
    int[] guesses = new int[1];
    table.guess(new int[] {key.hashCode()}, 1, guesses, new int[CopyCells.MAX_LINES]);
    return guesses[0];
  }

  static void learn(CopyTable table, Key key, Versioned answer, LeaseTerm granted) {
    boolean held = table.find(key) >= 0;
    float earlierReads = held ? 0 : table.countMiss(key.hashCode());
    if (held || table.mayAdmit(answer.length(), earlierReads)) {
      table.learn(
          key,
          answer.version().value(),
          answer.value(),
          earlierReads,
          0,
          new Source(1, 1),
          granted,
          new Copy());
    }
  }

  /** The share of reads that find a copy, as a fraction of what holding the top keys would give. */
  private double shareOfIdeal(int reads, int hottest) {
    int held = 0;
    for (int i = 0; i < reads; i++) {
      int rank = -Arrays.binarySearch(zipf, draws.nextDouble() * zipf[KEYS - 1]) - 1;
      Key key = keys[(hottest + rank) % KEYS];
      held += table.find(key) < 0 ? 0 : 1;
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

    assertThat(Arrays.copyOf(keys, ROOM_FOR / 4)).allMatch(key -> table.find(key) >= 0);
  }

  @Example
  void whereCopiesDoNotPayFewAreMadeAndHotKeysStillGetIn() {
    int made = 0;
    for (int i = 0; i < 200_000; i++) {
      Key key = keys[draws.nextInt(KEYS / 4)];
      boolean held = table.find(key) >= 0;
      learn(table, key, VALUE, null);
      made += i >= 100_000 && !held && table.find(key) >= 0 ? 1 : 0;
    }
    assertThat(made).isLessThan(3000);

    shareOfIdeal(20_000, KEYS / 2);
    assertThat(shareOfIdeal(50_000, KEYS / 2)).isGreaterThan(0.9);
  }

  @Property(tries = 50)
  void theLimitHoldsAndTheAccountIsExact(
      @ForAll @IntRange(max = 300_000) int limitBytes, @ForAll Random random) {
    CopyTable small = tableOf(limitBytes);
    for (int i = 0; i < 3000; i++) {
      int bytes = random.nextInt(1 << random.nextInt(15));
      learn(small, keys[random.nextInt(1 + random.nextInt(500))], value(bytes, 1 + i), null);
      assertThat(small.usedBytes()).isBetween(0L, (long) limitBytes);
    }

    long heldBytes = 0;
    Copy copy = new Copy();
    for (Key key : keys) {
      if (small.toRevalidate(key, small.find(key), 1, copy)) {
        heldBytes += CopyShard.sizeBytes(key.length(), copy.offer().length());
      }
    }
    assertThat(heldBytes).isEqualTo(small.usedBytes());
  }

  /** Sizes shift from phase to phase, so that cells are reused and both arrays grow and shrink. */
  @Property(tries = 10)
  void aHitIsTheKeysLatestLeasedAnswer(
      @ForAll @IntRange(min = 20_000, max = 9_000_000) int limitBytes, @ForAll Random random) {
    CopyTable churned = tableOf(limitBytes);
    List<LeaseTerm> terms =
        Stream.generate(() -> new LeaseTerm(1, 1)).limit(20).collect(Collectors.toList());
    Map<Key, Versioned> answers = new HashMap<>();
    Map<Key, LeaseTerm> leases = new HashMap<>();
    Copy copy = new Copy();
    int hits = 0;
    for (int i = 0; i < 30_000; i++) {
      Key key = keys[random.nextInt(1 + random.nextInt(3000))];
      int term = random.nextInt(terms.size());
      if (churned.findLeased(key, guess(churned, key), 0, 0, random.nextBoolean(), copy)) {
        hits++;
        assertThat(leases.get(key).hasEnded()).isFalse();
        assertThat(view(copy)).isEqualTo(answers.get(key).value().asBuffer());
        assertThat(new Versioned(copy.keep(), new Version(copy.version)))
            .isEqualTo(answers.get(key));
      }
      if (random.nextInt(500) == 0) {
        terms.set(term, new LeaseTerm(1, 1)).end();
      } else if (random.nextInt(4) == 0) {
        churned.recall(key.hashCode());
        leases.remove(key);
      } else {
        byte[] bytes = new byte[random.nextInt(1 << (4 + 3 * (i / 5000 % 4)))];
        random.nextBytes(bytes);
        answers.put(key, new Versioned(Bytes.wrap(bytes), new Version(1 + i)));
        leases.put(key, terms.get(term));
        learn(churned, key, answers.get(key), terms.get(term));
      }
    }
    assertThat(hits).isPositive();
  }

  private static ByteBuffer view(Copy copy) {
    List<ByteBuffer> shown = new ArrayList<>();
    ValueReader reader =
        new ValueReader() {
          @Override
          public void found(int index, Version version, ByteBuffer value) {
            shown.add(value.duplicate());
          }

          @Override
          public void missing(int index) {}
        };
    copy.showTo(reader, 0);
    return shown.get(0);
  }

  private static Versioned large(long version, int bytes) {
    byte[] value = new byte[bytes];
    Arrays.fill(value, (byte) version);
    return new Versioned(Bytes.wrap(value), new Version(version));
  }

  @Example
  void aLargeCopyKeepsNoArrayAliveAndItsReadersShareOneBetweenCollections() {
    Versioned answer = large(1, 20_000);
    learn(table, keys[0], answer, new LeaseTerm(1, 1));
    WeakReference<Bytes> given = new WeakReference<>(answer.value());
    answer = large(1, 20_000);
    // A collection may come between two reads, but not between each two.
    assertThat(
            IntStream.range(0, 3)
                .mapToObj(i -> System.identityHashCode(hit(table, keys[0])))
                .distinct())
        .hasSizeLessThan(3);
    WeakReference<Bytes> shared = new WeakReference<>(hit(table, keys[0]));

    ManagementFactory.getMemoryMXBean().gc();

    assertThat(given.get()).isNull();
    assertThat(shared.get()).isNull();
    assertThat(hit(table, keys[0])).isEqualTo(answer.value());
  }

  private static Bytes hit(CopyTable table, Key key) {
    Copy copy = new Copy();
    return table.findLeased(key, guess(table, key), 0, 0, false, copy) ? copy.keep() : null;
  }

  @Example
  void aTableWhoseSlabsWereTakenBackMissesAndThenFillsAgain() {
    LeaseTerm term = new LeaseTerm(1, 1);
    learn(table, keys[0], large(1, 20_000), term);
    Copy copy = new Copy();
    table.toRevalidate(keys[0], table.find(keys[0]), 1, copy);
    Payload offered = copy.offer();

    pool.giveBack();

    assertThat(hit(table, keys[0])).isNull();
    assertThat(table.confirmed(keys[0], offered, copy)).isNull();
    learn(table, keys[1], large(2, 20_000), term);
    assertThat(table.size()).isOne();
    assertThat(hit(table, keys[1])).isEqualTo(large(2, 20_000).value());
  }

  @Example
  void spaceThatCopiesAndClosedTablesLeaveIsUsedAgain() {
    Slabs slabs = pool.join();
    for (int round = 0; round < 10; round++) {
      CopyTable passing = tableOf(3 << 20);
      for (int version = 1; version < 2000; version++) {
        learn(passing, keys[draws.nextInt(300)], large(version, draws.nextInt(40_000)), null);
      }
      passing.dropAll();
    }

    assertThat(slabs.heapBytes()).isBetween(3L << 20, 4L << 20);
  }

  @Property(tries = 10)
  void aConfirmedOfferYieldsItsOwnValueOrNone(@ForAll Random random) {
    record Offer(Key key, long version, Payload value) {}
    CopyTable churned = tableOf(200_000);
    Queue<Offer> offers = new ArrayDeque<>();
    Copy copy = new Copy();
    int yielded = 0;
    int gone = 0;
    for (long version = 1; version < 3000; version++) {
      Key key = keys[random.nextInt(1 + random.nextInt(60))];
      learn(churned, key, large(version, 4000 + random.nextInt(2000)), null);
      if (churned.toRevalidate(key, churned.find(key), 1, copy)) {
        offers.add(new Offer(key, version, copy.offer()));
      }
      if (offers.size() > 10) {
        Offer offer = offers.remove();
        Payload value = churned.confirmed(offer.key(), offer.value(), copy);
        if (value == null) {
          gone++;
        } else {
          yielded++;
          assertThat(value).isEqualTo(large(offer.version(), offer.value().length()).value());
        }
      }
    }
    assertThat(yielded).isPositive();
    assertThat(gone).isPositive();
  }

  /**
   * One thread plays the loop: it recalls, lets the write commit, takes in a late unleased answer
   * with the old version, and then a new grant. A reader may miss, but never sees an old version,
   * or another version's bytes.
   */
  @Example
  void aReaderOnAnotherThreadNeverSeesARecalledVersion() {
    Key one = keys[0];
    LeaseTerm endless = new LeaseTerm(CLOCK.nanos() + (1L << 60), Long.MAX_VALUE);
    AtomicLong committed = new AtomicLong(1);
    learn(table, one, telling(1), endless);
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              for (int hits = 0; hits < 200_000; ) {
                long atLeast = committed.get();
                Copy answer = new Copy();
                if (table.findLeased(
                    one, guess(table, one), CLOCK.nanos(), CLOCK.wallMillis(), false, answer)) {
                  assertThat(answer.version).isGreaterThanOrEqualTo(atLeast);
                  assertThat(answer.keep()).isEqualTo(telling(answer.version).value());
                  hits++;
                }
              }
            },
            task -> new Thread(task).start());
    while (!reader.isDone()) {
      table.recall(one.hashCode());
      long version = committed.incrementAndGet();
      learn(table, one, telling(version), endless);
      learn(table, one, telling(version - 1), null);
      learn(table, one, telling(version), endless);
    }
    reader.join();
  }
}
