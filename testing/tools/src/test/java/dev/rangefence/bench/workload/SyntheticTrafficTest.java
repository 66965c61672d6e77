package dev.rangefence.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.rangefence.bench.workload.Operation.Change;
import dev.rangefence.bench.workload.Operation.Read;
import dev.rangefence.core.Key;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The samples are large enough that each tolerance is many standard deviations wide. */
class SyntheticTrafficTest {
  private static SyntheticTraffic traffic(String name, Share share) {
    return new SyntheticTraffic(Workload.named(name).orElseThrow(), 7, 1, share);
  }

  private static List<Operation> sample(Traffic traffic, double queriesPerSecond) {
    return Stream.generate(traffic.operations(0, queriesPerSecond, 0)::next)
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

  private static long tags(Traffic traffic, IntStream keys) {
    return keys.mapToLong(key -> Key.wrap(traffic.name(key)).position()).distinct().count();
  }
}
