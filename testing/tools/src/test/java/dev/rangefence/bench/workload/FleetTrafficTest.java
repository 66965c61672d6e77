package dev.rangefence.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.rangefence.bench.workload.Operation.Change;
import dev.rangefence.bench.workload.Operation.Read;
import dev.rangefence.bench.workload.Workload.Shape;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FleetTrafficTest {
  private static final int OBJECTS = 300_000;

  private static FleetTraffic traffic(Shape part) {
    return new FleetTraffic(Workload.ofFleet(part, OBJECTS), 1);
  }

  private static List<Operation> some(Iterator<Operation> operations) {
    return Stream.generate(operations::next).limit(100_000).toList();
  }

  @Test
  void theMostReadKeysHaveTheirShareAmong300MillionAndThePoolGoesOnFromTheLast() {
    FleetTraffic traffic = traffic(Shape.APP_SERVER);
    int[] read =
        some(traffic.operations(0, 4100, 0, 0)).stream()
            .filter(Read.class::isInstance)
            .flatMapToInt(query -> Arrays.stream(((Read) query).keys()))
            .map(key -> key % OBJECTS)
            .toArray();
    int head = traffic.head();

    // By Zipf 0.99 the first 3,000 ranks weigh 8.9, and all 300 million 22.1.
    assertThat(between(read, 0, 3000) / read.length).isCloseTo(0.403, within(0.01));
    assertThat(between(read, head, head + 20_000) / 20_000)
        .isCloseTo(between(read, head - 2000, head) / 2000, withinPercentage(15));
  }

  private static double between(int[] keys, int from, int to) {
    return (double) Arrays.stream(keys).filter(key -> key >= from && key < to).count();
  }

  @Test
  void theRestOfTheFleetOnlyWritesAndInASpellMostlyTheEightMostReadKeys() {
    FleetTraffic traffic = traffic(Shape.REST_OF_FLEET);

    assertThat(hottestWritesPerSecond(traffic.operations(0, 4100, 0, 0))).isLessThan(5);
    assertThat(hottestWritesPerSecond(traffic.inSpell(0, 4100)))
        .isCloseTo(1200, withinPercentage(5));
  }

  private static double hottestWritesPerSecond(Iterator<Operation> operations) {
    List<Operation> all = some(operations);
    double seconds = all.stream().mapToLong(Operation::gapNanos).sum() / 1e9;
    return all.stream().map(Change.class::cast).filter(write -> write.key() < 8).count() / seconds;
  }
}
