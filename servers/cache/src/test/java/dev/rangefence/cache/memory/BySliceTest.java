package dev.rangefence.cache.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Interval;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BySliceTest {
  private final BySlice<Interval> table = new BySlice<>();

  @Test
  void aLookupSeesItsNeighboursAloneHoweverManyThereAre() {
    List<Interval> ranges = Interval.ALL.divide(3000);
    ranges.forEach(range -> table.add(range, range));

    for (Interval range : ranges) {
      assertThat(table.near(range.first())).contains(range).hasSizeLessThanOrEqualTo(2);
      assertThat(table.near(range.last())).contains(range);
    }
    ranges.forEach(range -> table.remove(range, range));
    assertThat(ranges).allMatch(range -> table.near(range.first()).isEmpty());
  }
}
