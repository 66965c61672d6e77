package dev.rangefence.client.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Copies;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The room of clients that were given no limit. */
class HeapShareTest {
  private static final long HEAP_BYTES = 512 << 20;

  private final FakeHeap heap = new FakeHeap();
  private final HeapShare share = new HeapShare(heap);
  private final SplittableRandom draws = new SplittableRandom(1);
  private final CopyTable table = newTable();
  private int valueBytes = 20_000;

  private CopyTable newTable() {
    return new CopyTable(Copies.BOTH, new Room(share, OptionalLong.empty()));
  }

  private void read(CopyTable reader, int keys, int times) {
    Versioned value = new Versioned(Bytes.wrap(new byte[valueBytes]), new Version(1));
    for (int i = 0; i < times; i++) {
      CopyTableTest.learn(reader, Key.of("k" + draws.nextInt(keys)), value, null);
    }
  }

  @Test
  void itGrowsToAQuarterOfTheHeapForKeysThatRecur() {
    read(table, 8000, 60_000);

    assertThat(table.usedBytes()).isBetween(HEAP_BYTES * 24 / 100, HEAP_BYTES / 4);
    assertThat(share.slabs().join().heapBytes()).isLessThanOrEqualTo(HEAP_BYTES / 4 + (1 << 20));
  }

  @Test
  void keysThatAreReadOnceGetHardlyMoreThanTheFirstRoom() {
    read(table, Integer.MAX_VALUE, 1_000_000);

    assertThat(table.usedBytes()).isBetween(60L << 20, 70L << 20);
  }

  /** No key recurs within the few thousand misses that suit the first room. */
  @Test
  void itSoonGrowsForKeysThatRecurSeldom() {
    CopyTable large = largeTable();
    read(large, 100_000, 150_000);

    assertThat(large.usedBytes()).isGreaterThan(2 * HeapShare.FIRST_BYTES);
  }

  @Test
  void keysThatRecurOnlyByChanceGetHardlyMoreThanTheFirstRoom() {
    CopyTable large = largeTable();
    read(large, 3_000_000, 1_000_000);

    assertThat(large.usedBytes()).isBetween(60L << 20, 70L << 20);
  }

  private static CopyTable largeTable() {
    return new CopyTable(Copies.BOTH, new Room(HeapShare.ofEmptyHeap(), OptionalLong.empty()));
  }

  @Test
  void itGrowsNoFurtherWhileTheApplicationUsesHalfOfTheHeap() {
    heap.usedBytes = HEAP_BYTES / 2;
    read(table, 8000, 60_000);

    assertThat(table.usedBytes()).isBetween(60L << 20, 64L << 20);
  }

  @Test
  void itGivesTheSlabsBackWhenTheHeapStaysCrowded() {
    read(table, 8000, 60_000);
    Slabs grown = share.slabs().join();
    heap.usedBytes = HEAP_BYTES * 9 / 10;
    read(table, 8000, 10_000);
    assertThat(grown.areLost()).as("before a collection, it may all be garbage").isFalse();

    heap.collects = true;
    read(table, 8000, 30_000);

    assertThat(grown.areLost()).isTrue();
    assertThat(table.usedBytes()).isBetween(60L << 20, 64L << 20);
  }

  @Test
  void manyClientsGetLikePartsOfOneShareThoughOneCameFirst() {
    read(table, 8000, 60_000);
    List<CopyTable> all =
        Stream.concat(Stream.of(table), Stream.generate(this::newTable).limit(49)).toList();
    for (int turn = 0; turn < 100; turn++) {
      all.forEach(each -> read(each, 1000, 100));
      assertThat(all.stream().mapToLong(CopyTable::usedBytes).sum())
          .isLessThanOrEqualTo(HEAP_BYTES * 3 / 10);
    }

    assertThat(all).allSatisfy(each -> assertThat(each.usedBytes()).isBetween(2L << 20, 4L << 20));

    all.stream().skip(1).forEach(CopyTable::dropAll);
    read(table, 8000, 60_000);
    assertThat(table.usedBytes()).isGreaterThan(HEAP_BYTES * 24 / 100);
  }

  @Test
  void aHotKeyGetsInThoughSmallValuesHaveFilledTheCells() {
    valueBytes = 1000;
    read(table, 110_000, 1_200_000);
    Key hot = Key.of("hot");
    for (int i = 0; i < 20; i++) {
      CopyTableTest.learn(table, hot, new Versioned(Bytes.utf8("v"), new Version(1)), null);
    }

    assertThat(table.size()).isBetween(90_000L, 100_000L);
    assertThat(table.find(hot)).isNotNegative();
  }

  private static final class FakeHeap implements Heap {
    long usedBytes;
    boolean collects;

    @Override
    public long maxBytes() {
      return HEAP_BYTES;
    }

    @Override
    public long usedBytes() {
      return usedBytes;
    }

    @Override
    public boolean wasCollected() {
      return collects;
    }
  }
}
