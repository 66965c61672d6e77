package dev.rangefence.core.internal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Interval;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

class IntervalMapTest {
  /** Every end of an interval below is one of these, the two extremes among them. */
  private static final List<Long> POSITIONS =
      LongStream.range(0, 8)
          .flatMap(i -> LongStream.of(Long.MIN_VALUE + i, i - 4, Long.MAX_VALUE - i))
          .boxed()
          .toList();

  /** Value 0 stands for a removal. */
  record Change(Interval interval, int value) {}

  @Property
  void itAgreesWithAMapOfSinglePositions(
      @ForAll("changes") List<Change> changes, @ForAll("intervals") Interval window) {
    IntervalMap<Integer> map = new IntervalMap<>();
    Map<Long, Integer> model = new HashMap<>();
    for (Change change : changes) {
      if (change.value() == 0) {
        map.remove(change.interval());
      } else {
        map.put(change.interval(), change.value());
      }
      POSITIONS.stream()
          .filter(change.interval()::contains)
          .forEach(p -> model.put(p, change.value() == 0 ? null : change.value()));
    }
    for (long p : POSITIONS) {
      assertThat(map.get(p)).isEqualTo(model.get(p));
      assertThat(map.gaps(window).stream().anyMatch(gap -> gap.contains(p)))
          .isEqualTo(window.contains(p) && model.get(p) == null);
      assertThat(map.spans(window).stream().anyMatch(span -> span.interval().contains(p)))
          .isEqualTo(window.contains(p) && model.get(p) != null);
    }
    List<IntervalMap.Span<Integer>> spans = map.spans();
    for (int i = 1; i < spans.size(); i++) {
      IntervalMap.Span<Integer> left = spans.get(i - 1);
      IntervalMap.Span<Integer> right = spans.get(i);
      assertThat(left.interval().last()).isLessThan(right.interval().first());
      assertThat(left.interval().precedes(right.interval()) && left.value().equals(right.value()))
          .as("equal neighbours are one span")
          .isFalse();
    }
  }

  @Property
  void divisionLeavesNoGapAndNoOverlap(@ForAll @IntRange(min = 1, max = 300) int parts) {
    IntervalMap<Boolean> map = new IntervalMap<>();
    double shares = 0;
    for (Interval part : Interval.ALL.divide(parts)) {
      assertThat(map.spans(part)).isEmpty();
      map.put(part, true);
      shares += part.share();
    }
    assertThat(map.spans()).containsExactly(new IntervalMap.Span<>(Interval.ALL, true));
    assertThat(shares).isBetween(0.999, 1.001);
  }

  @Provide
  Arbitrary<Interval> intervals() {
    return Combinators.combine(Arbitraries.of(POSITIONS), Arbitraries.of(POSITIONS))
        .as((a, b) -> new Interval(Math.min(a, b), Math.max(a, b)));
  }

  @Provide
  Arbitrary<List<Change>> changes() {
    return Combinators.combine(intervals(), Arbitraries.integers().between(0, 3))
        .as(Change::new)
        .list()
        .ofMaxSize(20);
  }
}
