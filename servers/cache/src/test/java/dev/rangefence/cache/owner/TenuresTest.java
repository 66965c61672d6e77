package dev.rangefence.cache.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cache.memory.Slices;
import dev.rangefence.cache.owner.Tenure.Phase;
import dev.rangefence.core.Interval;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TenuresTest {
  /** The starts, middles and ends of a few slices. */
  private static final List<Long> POSITIONS =
      IntStream.range(0, 4)
          .mapToObj(Slices::bounds)
          .flatMap(slice -> Stream.of(slice.first(), slice.first() + 100, slice.last()))
          .toList();

  @Test
  void theQuickLookupNamesATenureExactlyWhereItServes() {
    Random random = new Random(1);
    Tenures tenures = new Tenures();
    int named = 0;
    for (int step = 0; step < 5000; step++) {
      long one = POSITIONS.get(random.nextInt(POSITIONS.size()));
      long other = POSITIONS.get(random.nextInt(POSITIONS.size()));
      Interval interval = new Interval(Math.min(one, other), Math.max(one, other));
      switch (random.nextInt(6)) {
        case 0 -> tenures.begin(interval, 1, () -> 1);
        case 1 -> tenures.guarded(interval, 0);
        case 2 -> tenures.advance(interval, Phase.SERVING, Phase.RELEASING);
        case 3 -> tenures.suspend(interval);
        case 4 -> tenures.resume(interval);
        default -> tenures.end(interval);
      }
      for (long position : POSITIONS) {
        Tenure tenure = tenures.at(position);
        boolean serves =
            tenure != null
                && tenure.phaseAt(position) == Phase.SERVING
                && !tenure.isSuspended(position);
        named += serves ? 1 : 0;
        assertThat(tenures.servingIdAt(position)).isEqualTo(serves ? tenure.id() : 0);
      }
    }
    assertThat(named).isGreaterThan(100);
  }
}
