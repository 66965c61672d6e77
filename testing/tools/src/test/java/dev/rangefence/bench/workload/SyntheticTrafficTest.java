package dev.rangefence.bench.workload;

import static java.util.stream.Collectors.averagingInt;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.rangefence.bench.workload.Operation.Change;
import dev.rangefence.bench.workload.Operation.Read;
import dev.rangefence.core.Key;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The samples are large enough that each tolerance is many standard deviations wide. */
class SyntheticTrafficTest {
  private static SyntheticTraffic traffic(String name, Share share) {
    return new SyntheticTraffic(Workload.named(name).orElseThrow(), 7, 1, share);
  }

  private static List<Operation> sample(Traffic traffic, double queriesPerSecond) {
    return Stream.generate(traffic.operations(0, queriesPerSecond, 0, 0)::next)
        .limit(300_000)
        .toList();
  }

  private static <T> List<T> only(Class<T> type, List<Operation> operations) {
    return operations.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private static double seconds(List<Operation> operations) {
    return operations.stream().mapToLong(Operation::gapNanos).sum() / 1e9;
  }

  @Test
  void theCatalogHasItsStatedRatesAndShares() {
    Traffic traffic = traffic("catalog", Share.ALL);
    List<Operation> operations = sample(traffic, 1000);
    List<Read> reads = only(Read.class, operations);
    int[] keys = reads.stream().flatMapToInt(read -> Arrays.stream(read.keys())).toArray();
    double writes = only(Change.class, operations).size();

    assertThat(reads.size() / seconds(operations)).isCloseTo(1000, withinPercentage(2));
    assertThat((double) keys.length / reads.size()).isCloseTo(8, withinPercentage(2));
    assertThat(writes / (writes + keys.length)).isCloseTo(0.01, withinPercentage(6));
    assertThat((double) Arrays.stream(keys).filter(key -> key >= traffic.writableKeys()).count())
        .isCloseTo(keys.length / 10.0, withinPercentage(3));
    assertThat(only(Change.class, operations).stream().map(Change::kind).distinct())
        .containsExactlyInAnyOrder(Operation.Kind.values());
  }

  @Test
  void theHottestKeysAreAsLargeAsTheRest() {
    SyntheticTraffic traffic = traffic("catalog", Share.ALL);
    double hottest =
        IntStream.rangeClosed(1, 1000)
            .map(rank -> traffic.loadedBytes(traffic.keyRead(rank, 0)))
            .average()
            .orElseThrow();

    assertThat(traffic.totalBytes() / 200_000.0).isCloseTo(20_000, withinPercentage(1));
    assertThat(hottest).isCloseTo(20_000, withinPercentage(5));
    assertThat(traffic.keyRead(1, 60_000)).isNotEqualTo(traffic.keyRead(1, 0));
  }

  @Test
  void theHotKeyGetsAHundredReadsForEachOfItsWrites() {
    SyntheticTraffic traffic = traffic("hot-key", Share.ALL);
    List<Operation> operations = sample(traffic, 50_000);
    long reads = only(Read.class, operations).stream().filter(Read::hotKey).count();
    long writes =
        only(Change.class, operations).stream()
            .filter(change -> change.key() == traffic.hotKey())
            .count();

    assertThat(reads / seconds(operations)).isCloseTo(40_000, withinPercentage(2));
    assertThat(writes / seconds(operations)).isCloseTo(400, withinPercentage(15));
  }

  @Test
  void eachCrowdedKeyIsQuietForASecondAndThenRewrittenUntilTheNextComes() {
    SyntheticTraffic traffic = traffic("one-key", Share.ALL);
    List<Operation> operations = sample(traffic, 16_000);
    double second = 0;
    long crowded = 0;
    for (Operation operation : operations) {
      second += operation.gapNanos() / 1e9;
      int key = traffic.surgeKey((int) (second / 5));
      if (operation instanceof Change change) {
        assertThat(change.key()).isEqualTo(key);
        assertThat(second % 5).isGreaterThan(0.999);
      } else if (operation instanceof Read read && Arrays.equals(read.keys(), new int[] {key})) {
        crowded++;
      }
    }

    assertThat(crowded / second).isCloseTo(0.95 * 16_000, withinPercentage(2));
    assertThat(only(Change.class, operations).size() / second).isCloseTo(312, withinPercentage(10));
  }

  @Test
  void unevenClientsAddUpToTheLoadAndSeldomReadAGiantValue() {
    Workload uneven = Workload.named("uneven").orElseThrow();
    var traffic = new SyntheticTraffic(uneven, 7, 150, Share.ALL);
    List<Operation> ofTheBusiest = sample(traffic, 1000);
    List<Read> reads = only(Read.class, ofTheBusiest);

    assertThat(IntStream.range(0, 150).mapToDouble(client -> uneven.shareOf(client, 150)).sum())
        .isCloseTo(1, withinPercentage(0.001));
    assertThat(reads.size() / seconds(ofTheBusiest)).isCloseTo(179, withinPercentage(2));
    assertThat(reads)
        .filteredOn(
            read -> read.keys()[0] > traffic.hotKey() && read.keys()[0] < traffic.writableKeys())
        .hasSizeBetween(400, 700)
        .allMatch(read -> traffic.loadedBytes(read.keys()[0]) >= 1_000_000);
  }

  @Test
  void aGeneratorWritesOnlyItsOwnKeysAndDeletesNoPermanentOne() {
    var share = new Share(1, 3);
    Traffic traffic = traffic("permissions", share);

    assertThat(only(Change.class, sample(traffic, 1000)))
        .isNotEmpty()
        .allMatch(change -> share.writes(change.key()))
        .noneMatch(
            change -> change.kind() == Operation.Kind.DELETE && traffic.permanent(change.key()));
  }

  @Test
  void theCrowdReadsFewKeysOfVeryDifferentSizes() {
    Traffic traffic = traffic("crowd", Share.ALL);

    assertThat(
            only(Read.class, sample(traffic, 1000)).stream()
                .map(read -> read.keys().length)
                .distinct())
        .containsExactlyInAnyOrder(1, 2, 3);
    var sizes = IntStream.range(0, 10_000).map(traffic::loadedBytes).summaryStatistics();
    assertThat(sizes.getMin()).isBetween(100, 110);
    assertThat(sizes.getMax()).isBetween(49_000, 50_000);
  }

  @Test
  void aTablesKeysAreWrittenTogetherAndReadWithSharedOnes() {
    Traffic traffic = new TableTraffic(Workload.named("tables").orElseThrow(), 7, 1, Share.ALL);
    List<Operation> operations = sample(traffic, 1000);

    assertThat(only(Operation.Changes.class, operations))
        .isNotEmpty()
        .allMatch(batch -> tags(traffic, batch.changes().stream().mapToInt(Change::key)) == 1);
    assertThat(only(Read.class, operations))
        .allMatch(read ->
            tags(traffic, Arrays.stream(read.keys()).limit(2)) == 1
                && tags(traffic, Arrays.stream(read.keys())) >= 2);
  }

  /** The operations by the tenth of a second in which they are due. */
  private static Collection<List<Operation>> tenths(List<Operation> operations) {
    AtomicLong nanos = new AtomicLong();
    return operations.stream()
        .collect(
            groupingBy(
                operation -> nanos.addAndGet(operation.gapNanos()) / 100_000_000,
                TreeMap::new,
                toList()))
        .values();
  }

  private static int mostRead(List<Operation> operations) {
    Map<Integer, Long> reads =
        only(Read.class, operations).stream()
            .flatMap(read -> Arrays.stream(read.keys()).boxed())
            .collect(groupingBy(key -> key, counting()));
    return Collections.max(reads.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  @Test
  void inAFlashANewKeyOfAnySizeIsTheHottestAboutEverySecondAndSomeAreRewritten() {
    SyntheticTraffic traffic = traffic("flash", Share.ALL);
    List<Operation> operations = sample(traffic, 5000);
    List<Integer> hottest =
        tenths(operations).stream()
            .map(SyntheticTrafficTest::mostRead)
            .filter(key -> key > traffic.hotKey())
            .distinct()
            .toList();
    Set<Integer> written =
        only(Change.class, operations).stream().map(Change::key).collect(toSet());

    assertThat(hottest.size() / seconds(operations)).isBetween(0.65, 1.5);
    var sizes = hottest.stream().mapToInt(traffic::loadedBytes).summaryStatistics();
    assertThat(sizes.getMin()).isBetween(1_000, 3_000);
    assertThat(sizes.getMax()).isBetween(70_000, 200_000);
    assertThat(hottest).anyMatch(written::contains).anyMatch(key -> !written.contains(key));
  }

  @Test
  void everyQueryReadsPermissionsThatAreRewrittenOnlyInSpells() {
    SyntheticTraffic traffic = traffic("revoke", Share.ALL);
    List<Operation> operations = sample(traffic, 10_000);
    Map<Boolean, Double> writesByWhetherInASpell =
        tenths(operations).stream()
            .map(tenth -> only(Change.class, tenth))
            .collect(
                groupingBy(
                    writes -> writes.stream().anyMatch(write -> write.key() > traffic.hotKey()),
                    averagingInt(List::size)));

    assertThat(only(Read.class, operations))
        .allMatch(
            read -> read.keys()[0] > traffic.hotKey() && read.keys()[0] < traffic.writableKeys());
    assertThat(writesByWhetherInASpell.get(true) / writesByWhetherInASpell.get(false))
        .isBetween(2.5, 6.5);
  }

  @Test
  void aBurstMultipliesTheLoadForASecondOrTwoInTen() {
    Iterator<Operation> steady =
        Stream.<Operation>generate(() -> new Read(1_000_000, new int[1], false)).iterator();
    List<Operation> operations =
        Stream.generate(new Bursts(7).hurry(steady, 250)::next).limit(150_000).toList();
    List<Integer> counts = tenths(operations).stream().limit(1000).map(List::size).toList();

    assertThat(counts).allMatch(count -> count >= 99 && count <= 301);
    assertThat(counts.stream().filter(count -> count >= 199).count()).isBetween(90L, 200L);
    assertThat(counts.stream().filter(count -> count <= 101).count()).isGreaterThan(780);
  }

  private static long tags(Traffic traffic, IntStream keys) {
    return keys.mapToLong(key -> Key.wrap(traffic.name(key)).position()).distinct().count();
  }
}
