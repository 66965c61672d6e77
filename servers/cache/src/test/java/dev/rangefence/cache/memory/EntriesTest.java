package dev.rangefence.cache.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.BeforeTry;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EntriesTest {
  private static final int LIMIT = 4 << 20;

  private Entries entries;
  private Partition partition;

  @BeforeEach
  @BeforeTry
  void startEmpty() {
    entries = new Entries(LIMIT, LIMIT / 3, List.<Executor>of(Runnable::run));
    partition = entries.partition(0);
  }

  @Property(tries = 20)
  void aKeyHasItsLatestValueOrNoneAndTheLimitHolds(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Map<Key, Bytes> model = new HashMap<>();
    for (int step = 0; step < 10_000; step++) {
      Key key = Key.of((random.nextBoolean() ? "{one slice}" : "") + random.nextInt(1000));
      int choice = random.nextInt(10);
      if (choice < 4) {
        byte[] value = new byte[random.nextInt(1 << random.nextInt(19))];
        random.nextBytes(value);
        model.put(key, Bytes.wrap(value));
        partition.put(key, new Version(step + 1L), model.get(key), 0, 1, 0);
      } else if (choice == 4) {
        model.remove(key);
        partition.remove(key);
      }
      Entry entry = entries.find(key);
      if (entry != null) {
        entry.countUse();
        assertThat(entry.copyValue()).isEqualTo(model.get(key));
      }
      assertThat(entries.bytes()).isLessThan(LIMIT + LIMIT / 100);
    }
    assertThat(entries.count())
        .isPositive()
        .isEqualTo(model.keySet().stream().filter(key -> entries.find(key) != null).count());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 20_000})
  void keysThatAreReadOutlastTenTimesTheMemoryOfKeysThatAreNot(int valueBytes) {
    int fit = LIMIT / Math.max(256, valueBytes);
    int hot = fit / 4;
    int hotMisses = 0;
    for (int i = 0; i < 10 * fit; i++) {
      put("once-" + i, valueBytes);
      Entry entry = entries.find(Key.of("hot-" + i % hot));
      if (entry == null) {
        put("hot-" + i % hot, valueBytes);
        hotMisses++;
      } else {
        entry.countUse();
      }
    }
    assertThat(hotMisses).as("each is missed about once").isLessThan(hot * 3 / 2);
    assertThat(entries.bytes()).isLessThan(LIMIT + LIMIT / 100);
    assertThat(entries.count()).isGreaterThan(fit * 2L / 3);
  }

  @Test
  void theSmallestEntriesFillTheMemoryToo() {
    for (int i = 0; i < LIMIT / 32; i++) {
      put("key " + i, 20);
    }
    assertThat(entries.bytes()).isBetween(LIMIT * 85L / 100, (long) LIMIT);
  }

  @Test
  void overwritingDataThatFitsEvictsNothing() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 50_000; i++) {
      put("k" + random.nextInt(2500), 1000);
    }
    assertThat(entries.evictions()).isZero();
    assertThat(entries.count()).isEqualTo(2500);
  }

  @Test
  void holesAreFilledBeforeMoreMemoryIsTaken() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 50_000; i++) {
      put("k" + random.nextInt(1 + random.nextInt(1000)), 1000);
    }
    assertThat(entries.bytes()).isLessThan(LIMIT / 2);
  }

  @Test
  void aPinnedReaderKeepsItsValueAndCostsOnlyNewEntries() {
    partition.put(Key.of("k"), new Version(1), Bytes.utf8("mine"), 0, 1, 0);
    int pin = entries.pin();
    Entry held = entries.find(Key.of("k"));
    partition.remove(Key.of("k"));

    IntStream.range(0, 20_000).forEach(i -> put("flood-" + i, 1000));
    assertThat(held.copyValue()).isEqualTo(Bytes.utf8("mine"));
    assertThat(entries.bytes()).isLessThan(LIMIT + LIMIT / 100);

    entries.unpin(pin);
    put("after", 1000);
    assertThat(entries.find(Key.of("after"))).isNotNull();
  }

  @Property(tries = 20)
  void aScanShowsExactlyTheEntriesOfItsInterval(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] ends = random.longs(2).sorted().toArray();
    Interval interval = new Interval(ends[0], ends[1]);
    Set<Key> expected = new HashSet<>();
    for (int i = 0; i < 5000; i++) {
      put("k" + i, 1);
      if (interval.contains(Key.of("k" + i).position())) {
        expected.add(Key.of("k" + i));
      }
    }
    for (long cursor = Entries.SCAN_START; cursor != Entries.SCAN_OVER; ) {
      cursor =
          entries.scan(
              interval,
              cursor,
              entry -> {
                assertThat(expected.remove(entry.copyKey())).isTrue();
                return random.nextInt(2000) != 0;
              });
    }
    assertThat(expected).isEmpty();
  }

  @Test
  void oneTagCanTakeAllTheMemoryAndGivesItBack() {
    Queue<Runnable> tasks = new ArrayDeque<>();
    entries = new Entries(8L * LIMIT, LIMIT, Collections.<Executor>nCopies(8, tasks::add));
    int fit = 8 * LIMIT / 1100;

    for (String prefix : List.of("spread-", "{one}", "spread again-", "{two}")) {
      SplittableRandom random = new SplittableRandom(1);
      int lateMisses = 0;
      for (int i = 0; i < 30 * fit; i++) {
        Key key = Key.of(prefix + random.nextInt(fit * 3 / 4));
        Entry entry = entries.find(key);
        if (entry == null) {
          partition = entries.partition(entries.partitionOf(key.position()));
          put(key.toUtf8(), 1000);
          lateMisses += i >= 29 * fit ? 1 : 0;
        } else {
          entry.countUse();
        }
        while (i % 50 == 0 && !tasks.isEmpty()) {
          tasks.remove().run();
        }
        assertThat(entries.bytes()).isLessThan(8L * (LIMIT + LIMIT / 100));
      }
      assertThat(lateMisses).as("misses on %s once it is warm", prefix).isLessThan(fit / 100);
    }
  }

  private void put(String key, int valueBytes) {
    partition.put(Key.of(key), new Version(1), Bytes.wrap(new byte[valueBytes]), 0, 1, 0);
  }

  /** These agree in the bits of their hashes that the index keeps. */
  @Test
  void onlyAFewKeysWithOneHashAreCached() {
    List<Key> keys =
        Stream.of(
                "002687370",
                "026986473",
                "027380400",
                "055971001",
                "115659465",
                "122094633",
                "140457946",
                "145571261",
                "153197046",
                "154690222")
            .map(name -> Key.of("{t}" + name))
            .toList();
    keys.forEach(key -> partition.put(key, new Version(1), key.bytes(), 0, 1, 0));

    assertThat(keys)
        .filteredOn(key -> entries.find(key) != null)
        .hasSize(8)
        .allMatch(key -> entries.find(key).copyValue().equals(key.bytes()));
  }
}
