package dev.rangefence.protocol.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Interval;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.internal.IntervalMap.Span;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class PositionTableTest {
  @Test
  void aSharedTableTakesOverOnlyBucketsThatAreEqualInCutsAndValues() {
    List<String> first = List.of("a");
    PositionTable<List<String>> inUse = shared(7, first);

    assertThat(shared(7, List.of("a")).get(7)).isSameAs(first);
    assertThat(shared(7, List.of("b")).get(7)).containsExactly("b");
    assertThat(shared(8, List.of("a")).get(7)).isNull();
    assertThat(inUse.get(7)).isSameAs(first);
  }

  private static <V> PositionTable<V> shared(long position, V value) {
    PositionTable.Editor<V> editor = PositionTable.<V>empty().edit();
    editor.put(Interval.at(position), value);
    return editor.finishShared();
  }

  @Property(tries = 500)
  void agreesWithAPlainIntervalMap(
      @ForAll("changes") List<Span<Integer>> changes, @ForAll("intervals") Interval window) {
    IntervalMap<Integer> model = new IntervalMap<>();
    PositionTable<Integer> table = PositionTable.empty();
    for (Span<Integer> change : changes) {
      PositionTable<Integer> before = table;
      List<Span<Integer>> spansBefore = model.spans();
      if (change.value() == 0) {
        model.remove(change.interval());
      } else {
        model.put(change.interval(), change.value());
      }
      table = table.with(change.interval(), change.value() == 0 ? null : change.value());

      assertThat(spans(table, window)).isEqualTo(model.spans(window));
      assertThat(table.get(window.first())).isEqualTo(model.get(window.first()));
      assertThat(spans(before, Interval.ALL)).isEqualTo(spansBefore);
    }
  }

  private static List<Span<Integer>> spans(PositionTable<Integer> table, Interval window) {
    List<Span<Integer>> spans = new ArrayList<>();
    table.forEach(window, (run, value) -> spans.add(new Span<>(run, value)));
    return spans;
  }

  /** The ends crowd around the edges of a few buckets, where the mistakes would be. */
  @Provide
  Arbitrary<Interval> intervals() {
    Arbitrary<Long> ends =
        Combinators.combine(
                Arbitraries.of(Long.MIN_VALUE, -(1L << 54), 0L, 1L << 54),
                Arbitraries.integers().between(-5, 5))
            .as((edge, offset) -> edge + offset);
    return Combinators.combine(ends, ends)
        .as((x, y) -> new Interval(Math.min(x, y), Math.max(x, y)));
  }

  @Provide
  Arbitrary<List<Span<Integer>>> changes() {
    return Combinators.combine(intervals(), Arbitraries.integers().between(0, 3))
        .as(Span<Integer>::new)
        .list()
        .ofMaxSize(25);
  }
}
